//! Turns the operator's URLs and files into endpoints.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use http::Uri;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};

use super::Endpoint;
use crate::{Error, Result};

const USUAL_PORT: u16 = 2379;

/// PEM files for reaching an etcd over `https`.
#[derive(Clone, Debug, Default)]
pub struct EtcdTls {
    pub authority: Option<PathBuf>,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl EtcdTls {
    pub(crate) fn endpoint(&self, url: &str) -> Result<Endpoint> {
        let malformed = || Error::Settings(format!("`{url}` is not an etcd URL, such as https://HOST:2379"));
        let uri: Uri = url.parse().map_err(|_| malformed())?;
        let tls = match uri.scheme_str() {
            Some("https") => Some(self.load()?),
            Some("http") if self.authority.is_none() && self.certificate.is_none() => None,
            Some("http") => {
                return Err(Error::Settings(format!("TLS files were given, but `{url}` is not https")));
            }
            _ => return Err(malformed()),
        };
        let host = uri.host().ok_or_else(malformed)?;
        Ok(Endpoint { address: format!("{host}:{}", uri.port_u16().unwrap_or(USUAL_PORT)), tls, name: None })
    }

    fn load(&self) -> Result<Arc<ClientConfig>> {
        let missing = |what| Error::Settings(format!("reaching etcd over https needs {what}"));
        let authority = self.authority.as_ref().ok_or_else(|| missing("its authority's certificate"))?;
        let mut roots = RootCertStore::empty();
        for certificate in certificates(authority)? {
            roots.add(certificate).map_err(|cause| unusable(authority, cause))?;
        }
        let builder = ClientConfig::builder_with_provider(tidewarp_credentials::provider())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_root_certificates(roots);
        Ok(Arc::new(match (&self.certificate, &self.key) {
            (None, None) => builder.with_no_client_auth(),
            (Some(certificate), Some(key)) => {
                let secret = PrivateKeyDer::from_pem_file(key).map_err(|cause| unusable(key, cause))?;
                builder
                    .with_client_auth_cert(certificates(certificate)?, secret)
                    .map_err(|cause| unusable(key, cause))?
            }
            _ => return Err(missing("both a certificate and its key, or neither")),
        }))
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|cause| unusable(path, cause))
}

fn unusable(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::Settings(format!("{}: {cause}", path.display()))
}
