//! Finds which agents really share this one's computer. Clones of a virtual machine can look the same in every way.
//!
//! The first agent opens a hatch, and draws a number. It gives each caller the number and the hatch itself, which they then
//! keep open together, so both last as long as any of them lives. Agents with the same number have thus passed a file.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_credentials::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use super::hatch::{self, Hatch};

/// Whoever took the call may have been paused since.
const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_millis(2);

/// Gives the number that it shares with the agents that have the same `looks`, and can reach it. It tries until it has one.
pub(crate) async fn recognise(looks: u64, credentials: &Credentials) -> u64 {
    let (hatch, mut retry) = (Hatch::new(&format!("computer {looks}"), credentials), FIRST_RETRY);
    let (listener, number) = loop {
        if let Ok(listener) = hatch.open() {
            break (Arc::new(listener), RandomState::new().hash_one(looks));
        }
        if let Ok(Ok((listener, number))) = tokio::time::timeout(PATIENCE, ask(&hatch)).await {
            break (Arc::new(listener), number);
        }
        tokio::time::sleep(retry).await;
        retry = PATIENCE.min(2 * retry);
    };
    let shared = listener.clone();
    let answer = async move |mut caller: UnixStream| {
        caller.write_u64(number).await?;
        hatch::hand_over(&caller, [shared.as_fd()]).await
    };
    tokio::spawn(async move { hatch.serve(&listener, answer).await });
    number
}

async fn ask(hatch: &Hatch) -> io::Result<(UnixListener, u64)> {
    let mut socket = hatch.call().await?;
    let number = socket.read_u64().await?;
    let [listener] = hatch::take(&socket).await?;
    Ok((UnixListener::from_std(listener.into())?, number))
}
