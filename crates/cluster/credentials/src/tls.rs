//! The rustls settings for each kind of connection.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WantsClientCert, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::{TLS12, TLS13};
use rustls::{
    ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme,
    SupportedProtocolVersion,
};

use crate::Error;
use crate::certificates::Identity;

pub(crate) const NODE_NAME: &str = "node.tidewarp.invalid";

/// The name that every node's certificate carries, to pass to rustls when dialling one.
pub fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("the constant is a valid name")
}

pub(crate) fn node_client(authority: &str, node: &Identity) -> Result<ClientConfig, Error> {
    let (chain, key) = decode(node)?;
    let mut config = client_builder(authority)?.with_client_auth_cert(chain, key)?;
    config.resumption = Resumption::disabled();
    Ok(config)
}

pub(crate) fn api_client(authority: &str) -> Result<ClientConfig, Error> {
    Ok(client_builder(authority)?.with_no_client_auth())
}

pub(crate) fn node_server(authority: &str, node: &Identity) -> Result<ServerConfig, Error> {
    server(node, only_nodes(authority)?, &[&TLS13])
}

pub(crate) fn etcd_peer_server(authority: &str, node: &Identity) -> Result<ServerConfig, Error> {
    server(node, only_nodes(authority)?, &[&TLS13, &TLS12])
}

fn only_nodes(authority: &str) -> Result<Arc<dyn ClientCertVerifier>, Error> {
    Ok(WebPkiClientVerifier::builder_with_provider(roots(authority)?, provider()).build()?)
}

pub(crate) fn api_server(node: &Identity) -> Result<ServerConfig, Error> {
    server(node, WebPkiClientVerifier::no_client_auth(), &[&TLS13])
}

fn server(
    node: &Identity,
    clients: Arc<dyn ClientCertVerifier>,
    versions: &[&'static SupportedProtocolVersion],
) -> Result<ServerConfig, Error> {
    let (chain, key) = decode(node)?;
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(versions)?
        .with_client_cert_verifier(clients)
        .with_single_cert(chain, key)?;
    // Links are long-lived, so tickets would be a packet and some memory spent on nothing.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.ignore_client_order = true;
    Ok(config)
}

fn client_builder(authority: &str) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, Error> {
    let verifier = WebPkiServerVerifier::builder_with_provider(roots(authority)?, provider()).build()?;
    Ok(ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyNode(verifier))))
}

/// The ciphers of every connection. The fastest come first; rustls would lead with P-384.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with cargo alone")]
pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(provider)
}

fn roots(authority: &str) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    Ok(Arc::new(roots))
}

fn decode(node: &Identity) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Error> {
    let certificate = CertificateDer::from_pem_slice(node.certificate.as_bytes())?;
    Ok((vec![certificate], PrivateKeyDer::from_pem_slice(node.key.as_bytes())?))
}

/// The ordinary verification, but against [`NODE_NAME`] instead of the name that was dialled.
/// All nodes hold the same keys, so a host's name would prove nothing more, and this way a node
/// can be reached by any address, alias or tunnel.
#[derive(Debug)]
struct AnyNode(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for AnyNode {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialled: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.verify_server_cert(certificate, intermediates, &node_name(), ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
