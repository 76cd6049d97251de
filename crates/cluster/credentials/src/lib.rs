//! A cluster's credentials, and the TLS settings made from them.
//!
//! One folder, made once and copied to every machine, holds a private certificate authority, the
//! certificate that all nodes share, and the API's token. Nodes prove to each other that they hold
//! the folder ([`Credentials`]). A client needs only `ca.crt` and `token` ([`ClientCredentials`]).
//!
//! ```
//! use tidewarp_credentials::Credentials;
//!
//! let credentials = Credentials::generate(&["alpha", "192.0.2.7"])?;
//! let dialler = rustls::ClientConnection::new(credentials.node_client(), tidewarp_credentials::node_name())?;
//! let listener = rustls::ServerConnection::new(credentials.node_server())?;
//! assert!(credentials.token().accepts(credentials.token().reveal().as_bytes()));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod certificates;
mod credentials;
mod folder;
mod tls;
mod token;

use std::path::PathBuf;

pub use credentials::{ClientCredentials, Credentials};
pub use folder::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKEN_FILE};
pub use tls::{node_name, provider};
pub use token::Token;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: std::io::Error },
    #[error("{} already holds credentials, which are never overwritten", .0.display())]
    Exists(PathBuf),
    #[error("`{0}` is neither a host name nor an address")]
    Host(String),
    #[error("a token must be at least {} visible characters long", token::SHORTEST)]
    WeakToken,
    #[error("unusable key or certificate: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("unusable key or certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("unusable key or certificate: {0}")]
    Tls(#[from] rustls::Error),
    #[error("unusable certificate authority: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}
