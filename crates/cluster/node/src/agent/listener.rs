//! The agent's one port. A connection's first byte tells another agent's lane from a client of the API.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::links::{Lane, Links};
use super::unauthenticated::{Guest, Unauthenticated};
use crate::api::Server;

pub(super) async fn keep(listener: TcpListener, links: Arc<Links>, server: Arc<Server>) {
    let mut unauthenticated = Unauthenticated::default();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let (guest, links, server) = (unauthenticated.enter(), links.clone(), server.clone());
                tokio::spawn(async move { guest.attend(route(socket, &guest, &links, &server)).await });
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
    guest: &Arc<Guest>,
    links: &Arc<Links>,
    server: &Server,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut first = [0];
    socket.peek(&mut first).await?;
    match Lane::announced_by(first[0]) {
        Some(lane) => {
            socket.read_u8().await?;
            links.accept(lane, socket, guest.clone()).await
        }
        None => server.serve(socket, guest.clone()).await,
    }
}
