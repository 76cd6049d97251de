//! What a node holds, and the smaller part that a client holds.

use std::path::Path;
use std::sync::Arc;

use rustls::{ClientConfig, ServerConfig};

use crate::certificates::{self, Identity};
use crate::folder::{self, AUTHORITY_FILE, AUTHORITY_KEY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKEN_FILE};
use crate::{Error, Token, tls};

/// Everything that a node of the cluster holds.
#[derive(Clone)]
pub struct Credentials {
    authority: Identity,
    node: Identity,
    token: Token,
    node_client: Arc<ClientConfig>,
    node_server: Arc<ServerConfig>,
    api_server: Arc<ServerConfig>,
}

impl Credentials {
    /// Makes a cluster's credentials folder.
    pub fn create(folder: &Path, hosts: &[impl AsRef<str>]) -> Result<Self, Error> {
        let credentials = Self::generate(hosts)?;
        credentials.save(folder)?;
        Ok(credentials)
    }

    /// New credentials, in memory only. `hosts` are names or addresses, with or without a port.
    /// Tidewarp's own connections ignore them; etcd and curl check them.
    pub fn generate(hosts: &[impl AsRef<str>]) -> Result<Self, Error> {
        let authority = certificates::new_authority()?;
        let node = certificates::issue(&authority, hosts)?;
        Self::assemble(authority, node, Token::random())
    }

    /// The same cluster's credentials, with a certificate for `hosts`. An agent does this when it
    /// starts, so that the folder can be made before a scheduler has chosen the machines.
    pub fn for_hosts(&self, hosts: &[impl AsRef<str>]) -> Result<Self, Error> {
        Self::assemble(
            self.authority.clone(),
            certificates::issue(&self.authority, hosts)?,
            self.token.clone(),
        )
    }

    /// All that a member of etcd needs, as PEM: the authority's certificate, its own, and its key.
    pub fn for_etcd(&self) -> Result<[String; 3], Error> {
        let Identity { certificate, key } = self.node.clone();
        // etcd also checks the dates of the authority. Earlier builds began those in 1975.
        Ok([certificates::restate(&self.authority)?, certificate, key])
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let read = |name| folder::read(path, name);
        let authority = Identity { certificate: read(AUTHORITY_FILE)?, key: read(AUTHORITY_KEY_FILE)? };
        let node = Identity { certificate: read(CERTIFICATE_FILE)?, key: read(KEY_FILE)? };
        Self::assemble(authority, node, Token::parse(&read(TOKEN_FILE)?)?)
    }

    /// Refuses a folder that already holds credentials.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        folder::write(
            path,
            &[
                (AUTHORITY_FILE, &self.authority.certificate),
                (AUTHORITY_KEY_FILE, &self.authority.key),
                (CERTIFICATE_FILE, &self.node.certificate),
                (KEY_FILE, &self.node.key),
                (TOKEN_FILE, &format!("{}\n", self.token.reveal())),
            ],
        )
    }

    /// Makes a folder for clients who may only read.
    pub fn save_for_readers(&self, path: &Path) -> Result<(), Error> {
        let token = format!("{}\n", self.token.for_readers().reveal());
        folder::write(path, &[(AUTHORITY_FILE, &self.authority.certificate), (TOKEN_FILE, &token)])
    }

    fn assemble(authority: Identity, node: Identity, token: Token) -> Result<Self, Error> {
        Ok(Self {
            node_client: Arc::new(tls::node_client(&authority.certificate, &node)?),
            node_server: Arc::new(tls::node_server(&authority.certificate, &node)?),
            api_server: Arc::new(tls::api_server(&node)?),
            authority,
            node,
            token,
        })
    }

    /// For dialling another node.
    pub fn node_client(&self) -> Arc<ClientConfig> {
        self.node_client.clone()
    }

    /// For accepting other nodes, and nobody else.
    pub fn node_server(&self) -> Arc<ServerConfig> {
        self.node_server.clone()
    }

    /// The same for members of etcd, which may speak nothing newer than TLS 1.2.
    pub fn etcd_peer_server(&self) -> Result<Arc<ServerConfig>, Error> {
        tls::etcd_peer_server(&self.authority.certificate, &self.node).map(Arc::new)
    }

    /// For the API, whose clients show the token instead of a certificate.
    pub fn api_server(&self) -> Arc<ServerConfig> {
        self.api_server.clone()
    }

    /// What only a node of this cluster can make of these words. It is as long as [`Token::random`].
    pub fn sign(&self, words: &[u8]) -> Token {
        Token::signature(self.authority.key.trim(), words)
    }

    pub fn token(&self) -> &Token {
        &self.token
    }

    pub fn client(&self) -> Result<ClientCredentials, Error> {
        ClientCredentials::new(&self.authority.certificate, self.token.clone())
    }
}

/// What a client of the API holds. It does not let anyone pose as a node.
#[derive(Clone)]
pub struct ClientCredentials {
    token: Token,
    api_client: Arc<ClientConfig>,
}

impl ClientCredentials {
    pub fn new(authority_pem: &str, token: Token) -> Result<Self, Error> {
        Ok(Self { token, api_client: Arc::new(tls::api_client(authority_pem)?) })
    }

    /// Reads `ca.crt` and `token` only.
    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::new(&folder::read(path, AUTHORITY_FILE)?, Token::parse(&folder::read(path, TOKEN_FILE)?)?)
    }

    /// Accepts any node of this cluster, whatever name it was dialled by.
    pub fn api_client(&self) -> Arc<ClientConfig> {
        self.api_client.clone()
    }

    pub fn token(&self) -> &Token {
        &self.token
    }
}
