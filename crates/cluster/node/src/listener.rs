//! The agent's one port. A connection's first byte tells another agent's lane, or its relay, from a client of the API.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use crate::agent::{Lane, Links};
use crate::http::Server;
use crate::transport::doors::Doors;
use crate::transport::net;
use crate::transport::unauthenticated::{Admission, Unauthenticated};

pub(crate) async fn accept_all(listener: TcpListener, links: Arc<Links>, doors: Doors, server: Arc<Server>) {
    let mut unauthenticated = Unauthenticated::new();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let (admission, links, server) = (unauthenticated.enter(), links.clone(), server.clone());
                let doors = doors.clone();
                tokio::spawn(async move {
                    admission.supervise(route(socket, &admission, &links, &doors, &server)).await
                });
                // A connection that has lost its place is closed only when its task next runs.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn route(
    mut socket: TcpStream,
    admission: &Arc<Admission>,
    links: &Arc<Links>,
    doors: &Doors,
    server: &Server,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut first = [0];
    socket.peek(&mut first).await?;
    match Lane::announced_by(first[0]) {
        Some(lane) => {
            net::retransmit_soon(&socket);
            net::discard_on_close(&socket);
            net::probe_while_idle(&socket)?;
            socket.read_u8().await?;
            links.accept(lane, socket, admission.clone()).await
        }
        None if first == [Doors::FIRST_BYTE] => doors.show_in(socket).await,
        None => server.serve(socket, admission.clone()).await,
    }
}
