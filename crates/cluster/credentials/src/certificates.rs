//! Makes the authority and the certificates that it signs.
//!
//! Keys are ECDSA P-256, which browsers take and which costs a tenth of rcgen's default, P-384.
//! Certificates never expire, so neither a wrong clock nor an anniversary can stop a run; to
//! revoke them, make a new folder.

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use rustls::pki_types::ServerName;

use crate::Error;
use crate::tls::NODE_NAME;

/// A certificate and its private key, both as PEM.
#[derive(Clone)]
pub(crate) struct Identity {
    pub certificate: String,
    pub key: String,
}

pub(crate) fn new_authority() -> Result<Identity, Error> {
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok(Identity { certificate: authority_params().self_signed(&key)?.pem(), key: key.serialize_pem() })
}

/// Follows the authority's certificate with a new one for the same name and key.
pub(crate) fn restate(authority: &Identity) -> Result<String, Error> {
    let again = authority_params().self_signed(&KeyPair::from_pem(&authority.key)?)?.pem();
    Ok(format!("{}\n{again}", authority.certificate))
}

/// A certificate for both ends of a connection, valid for `hosts` and for loopback.
pub(crate) fn issue(authority: &Identity, hosts: &[impl AsRef<str>]) -> Result<Identity, Error> {
    let mut names = Vec::from([NODE_NAME, "localhost", "127.0.0.1", "::1"].map(String::from));
    for host in hosts {
        let name = without_port(host.as_ref());
        ServerName::try_from(name.trim_start_matches("*.")).map_err(|_| Error::Host(host.as_ref().into()))?;
        if !names.iter().any(|known| known == name) {
            names.push(name.to_owned());
        }
    }
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = common_name(NODE_NAME);
    params.not_before = authority_params().not_before;
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];

    let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&authority.key)?);
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok(Identity { certificate: params.signed_by(&key, &issuer)?.pem(), key: key.serialize_pem() })
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = common_name("Tidewarp cluster authority");
    // A machine that has lost the time starts its clock in 1970.
    params.not_before = date_time_ymd(1970, 1, 1);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn common_name(text: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, text);
    name
}

/// Takes `name`, `name:port`, `[v6]:port` or a bare IPv6 address.
fn without_port(host: &str) -> &str {
    if let Some((address, _)) = host.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
        return address;
    }
    match host.split_once(':') {
        Some((name, port)) if port.parse::<u16>().is_ok() => name,
        _ => host,
    }
}
