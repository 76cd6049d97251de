//! One client's connection.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures_util::FutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::TlsAcceptor;

use super::budget::{Access, Connection, Connections};
use super::dating::SentAfter;
use super::socket::Socket;
use super::{Api, Context};
use crate::agent::PastDate;
use crate::os::courtesy;
use crate::transport::unauthenticated::Admission;

/// Bounds a request's head, and so what a client without the token can make us hold.
const BUFFER_BYTES: usize = 32 << 10;
const LONGEST_WAIT_FOR_READERS: Duration = Duration::from_secs(4);

/// A request's way back to its connection.
#[derive(Clone)]
pub(super) struct ConnectionHandle {
    admission: Arc<Admission>,
    demoted: Arc<Notify>,
    pub connection: Arc<Connection>,
}

impl ConnectionHandle {
    pub(super) fn admit(&self, among: &Connections, access: Access) {
        if !self.is_admitted() {
            self.admission.admit();
            among.enter(&self.connection, access);
        }
    }

    pub(super) fn is_admitted(&self) -> bool {
        self.admission.is_admitted()
    }

    /// Moves the connection for good, with its copying and encryption, to threads that give way to the run.
    pub(super) fn demote(&self) {
        self.demoted.notify_one();
    }
}

pub(crate) struct Server {
    router: Router,
    tls: Option<TlsAcceptor>,
    api: Arc<Api>,
}

impl Server {
    pub(crate) fn new(context: Context) -> anyhow::Result<Self> {
        let tls = (!context.local).then(|| context.credentials.api_server().into());
        let api = Arc::new(Api::new(context)?);
        Ok(Self { router: super::router(api.clone()), tls, api })
    }

    pub(crate) fn archive(&self) -> Arc<dyn crate::agent::Archive> {
        self.api.clone()
    }

    pub(crate) async fn drain_before_exit(&self, limit: Duration) {
        self.api.drain_before_exit(limit).await;
    }

    /// Gives readers a moment to get their last rows. A local run's agents all end together, so there each also
    /// waits for the others' readers, who may need its parts.
    pub(crate) async fn let_streams_end(&self) {
        let Api { context, open_streams, .. } = &*self.api;
        let others = if context.local { context.identity.hosts.clone() } else { Vec::new() };
        let has_readers = |body: bytes::Bytes| {
            let agent: serde_json::Value = serde_json::from_slice(&body).ok()?;
            (agent["open_streams"] != 0).then_some(())
        };
        let wait = async {
            while open_streams.get() > 0
                || self.api.fetch_from_any(others.clone(), "/agent", has_readers).await.is_some()
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(LONGEST_WAIT_FOR_READERS, wait).await.ok();
    }

    pub(crate) async fn look_for_leftovers(self: Arc<Self>) {
        tokio::join!(self.api.look_for_leftovers(), self.api.watch_other_folders());
    }

    pub(crate) async fn attend_to_drains(self: Arc<Self>) {
        tokio::join!(self.api.poll_voters(), self.api.review_foreign_runs_while_draining());
    }

    pub(crate) async fn serve(&self, socket: TcpStream, admission: Arc<Admission>) -> io::Result<()> {
        let connection = Connection::new();
        let socket = Socket::new(socket, admission.clone(), connection.clone())?;
        let handle = ConnectionHandle { admission, demoted: Arc::default(), connection };
        // A client sends nothing until the handshake has been answered.
        let last_spoke = PastDate::default();
        last_spoke.advance(self.api.context.agent.date.get());
        match &self.tls {
            Some(tls) => self.serve_http(tls.accept(socket).await?, handle, last_spoke).await,
            None => self.serve_http(socket, handle, last_spoke).await,
        }
    }

    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        handle: ConnectionHandle,
        last_spoke: PastDate,
    ) -> io::Result<()> {
        let (demoted, watched) = (handle.demoted.clone(), handle.connection.clone());
        let router = TowerToHyperService::new(self.router.clone());
        let date = self.api.context.agent.date.clone();
        let service = service_fn(move |mut request: hyper::Request<_>| {
            request.extensions_mut().insert(handle.clone());
            request.extensions_mut().insert(SentAfter(last_spoke.get()));
            let (last_spoke, date) = (last_spoke.clone(), date.clone());
            router.call(request).inspect(move |_| last_spoke.advance(date.get()))
        });
        let mut http = hyper::server::conn::http1::Builder::new();
        let serving = http.max_buf_size(BUFFER_BYTES).serve_connection(TokioIo::new(stream), service);
        let mut connection = Box::pin(async move {
            tokio::select! {
                ended = serving => ended,
                () = watched.until_cut() => Ok(()),
            }
        });
        tokio::select! {
            biased;
            () = demoted.notified() => {
                let open_streams = self.api.open_streams.clone();
                open_streams.inc();
                self.api.context.background.spawn(async move {
                    courtesy::give_way_between_polls(connection).await.ok();
                    open_streams.dec();
                });
            }
            ended = &mut connection => ended.map_err(io::Error::other)?,
        }
        Ok(())
    }
}
