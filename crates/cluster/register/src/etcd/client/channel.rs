//! Unary gRPC calls over one connection, and so to one etcd process.

use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use http::{HeaderMap, Uri};
use prost::Message;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::messages::{Entry, Range, Request};
use crate::{Error, Result};

/// More than etcd lets a value be.
const LARGEST_RESPONSE: u32 = 4 << 20;
/// A compression flag and a length.
const FRAME_HEADER: usize = 5;

#[derive(Clone)]
pub struct Endpoint {
    /// `host:port`, with an IPv6 address in brackets.
    pub address: String,
    pub tls: Option<Arc<ClientConfig>>,
    /// The name to ask for in the handshake, if it is not the host's.
    pub name: Option<ServerName<'static>>,
}

impl Endpoint {
    pub async fn reuse_or_connect(&self, open: Option<Channel>) -> Result<Channel> {
        if let Some(channel) = open { Ok(channel) } else { self.connect().await }
    }

    /// As the member's metrics tell it.
    pub async fn quota_bytes(&self) -> Option<f64> {
        let mut http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        match &self.tls {
            Some(tls) => http = http.use_preconfigured_tls(ClientConfig::clone(tls)),
            // The library builds TLS settings even if it never uses them, and panics without a provider.
            None => _ = Arc::unwrap_or_clone(tidewarp_credentials::provider()).install_default(),
        }
        let url = format!("{}://{}/metrics", if self.tls.is_some() { "https" } else { "http" }, self.address);
        let request =
            http.tls_certs_only([]).build().ok()?.get(url).timeout(std::time::Duration::from_secs(10));
        let metrics = request.send().await.ok()?.text().await.ok()?;
        let quota = metrics.lines().find_map(|line| line.strip_prefix("etcd_server_quota_backend_bytes "))?;
        // A negative quota turns the limit off.
        quota
            .parse()
            .ok()
            .filter(|&bytes| bytes != 0.0)
            .map(|bytes| if bytes < 0.0 { f64::INFINITY } else { bytes })
    }

    pub async fn connect(&self) -> Result<Channel> {
        let socket = TcpStream::connect(&self.address).await.map_err(Error::unreachable)?;
        socket.set_nodelay(true).map_err(Error::unreachable)?;
        let Some(tls) = &self.tls else {
            return Channel::open(socket, format!("http://{}", self.address)).await;
        };
        let host = self.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let name =
            self.name.clone().map_or_else(|| host.to_owned().try_into(), Ok).map_err(Error::unreachable)?;
        let connector = TlsConnector::from(tls.clone());
        let stream = connector
            .with_alpn(vec![b"h2".into()])
            .connect(name, socket)
            .await
            .map_err(Error::unreachable)?;
        Channel::open(stream, format!("https://{}", self.address)).await
    }
}

#[derive(Clone)]
pub struct Channel {
    sender: SendRequest<Bytes>,
    origin: Arc<str>,
}

impl Channel {
    async fn open(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        origin: String,
    ) -> Result<Self> {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(LARGEST_RESPONSE).initial_connection_window_size(LARGEST_RESPONSE);
        let (sender, connection) = builder.handshake(stream).await.map_err(Error::unreachable)?;
        tokio::spawn(connection);
        Ok(Self { sender, origin: origin.into() })
    }

    /// Succeeds only if a quorum answers this member after the call began.
    pub async fn get(&self, key: Bytes) -> Result<Option<Entry>> {
        Ok(self.call(Range { key }).await?.entry)
    }

    pub async fn call<R: Request>(&self, request: R) -> Result<R::Response> {
        let mut frame = BytesMut::with_capacity(FRAME_HEADER + request.encoded_len());
        frame.put_u8(0);
        frame.put_u32(request.encoded_len() as u32);
        request.encode(&mut frame).expect("the buffer grows");
        let uri = Uri::try_from(format!("{}{}", self.origin, R::METHOD)).map_err(Error::unreachable)?;

        let (status, body) = self.exchange(uri, frame.freeze()).await.map_err(Error::unreachable)?;
        let field = |name| status.get(name).and_then(|value| value.to_str().ok());
        if field("grpc-status") != Some("0") || body.len() < FRAME_HEADER {
            return Err(Error::unreachable(field("grpc-message").unwrap_or("the answer is not etcd's")));
        }
        R::Response::decode(body.slice(FRAME_HEADER..)).map_err(Error::unreachable)
    }

    async fn exchange(&self, uri: Uri, frame: Bytes) -> Result<(HeaderMap, Bytes), h2::Error> {
        let head =
            http::Request::post(uri).header("content-type", "application/grpc").header("te", "trailers");
        let head = head.body(()).expect("the headers are valid");
        let (response, mut upload) = self.sender.clone().ready().await?.send_request(head, false)?;
        upload.send_data(frame, true)?;

        let (head, mut download) = response.await?.into_parts();
        let mut body = BytesMut::new();
        while let Some(chunk) = download.data().await.transpose()? {
            download.flow_control().release_capacity(chunk.len())?;
            body.put(chunk);
            if body.len() > LARGEST_RESPONSE as usize {
                return Err(h2::Reason::ENHANCE_YOUR_CALM.into());
            }
        }
        // A refusal has no body, and carries its status among the headers.
        Ok((download.trailers().await?.unwrap_or(head.headers), body.freeze()))
    }
}
