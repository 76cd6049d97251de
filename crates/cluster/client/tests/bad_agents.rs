//! Agents that misbehave in ways that real ones cannot be made to.

use std::time::Duration;

use tidewarp_checkpoint::{HistoryId, PieceId, PieceKind, PieceRef, RunId};
use tidewarp_client::{Agents, Error, Run, Trust};
use tidewarp_credentials::Token;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

const INTACT: &str = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nright";
const DAMAGED: &str = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong";
const STALLS_MIDWAY: &str = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nri";
const CLAIMS_A_TERABYTE: &str = "HTTP/1.1 200 OK\r\nContent-Length: 1000000000000\r\n\r\n";
const LACKS_IT: &str = "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n";
const SILENT: &str = "";

/// An agent that answers every request so, and never hangs up.
async fn agent(answer: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let mut lines = BufReader::new(stream).lines();
            tokio::spawn(async move {
                while let Ok(Some(line)) = lines.next_line().await {
                    if line.is_empty() {
                        lines.get_mut().write_all(answer.as_bytes()).await.ok();
                    }
                }
            });
        }
    });
    address
}

/// Asks for a piece of a client that knows these agents, in this order.
async fn fetch(known: &[String], holders: &[String], patience: Duration) -> Result<bytes::Bytes, Error> {
    let agents = Agents::new(known, Trust::Loopback(Token::random()), patience, |_| {})?;
    let id = PieceId::of(HistoryId { run: RunId(1), scenario: 0 }, PieceKind::Part, b"right");
    let holders = holders.iter().map(|holder| holder.as_str().into()).collect();
    Run { agents, id: id.history.run }.piece(&PieceRef { id, holders }, patience).await
}

#[tokio::test]
async fn a_piece_is_found_behind_every_kind_of_bad_agent() {
    let mut known = Vec::new();
    for answer in [DAMAGED, SILENT, STALLS_MIDWAY, CLAIMS_A_TERABYTE, LACKS_IT, INTACT] {
        known.push(agent(answer).await);
    }
    assert_eq!(fetch(&known, &known[..2], Duration::from_secs(60)).await.unwrap(), "right");
}

#[tokio::test]
async fn a_search_ends_and_says_what_each_agent_did() {
    let known = [agent(DAMAGED).await, agent(SILENT).await];
    let error = fetch(&known, &known, Duration::from_secs(3)).await.unwrap_err().to_string();
    assert!(error.contains(&format!("{}: its copy is damaged", known[0])), "{error}");
    assert!(error.contains(&format!("{}: no answer", known[1])), "{error}");
}

#[tokio::test]
async fn a_local_token_goes_to_no_holder_that_was_not_named() {
    let (known, stranger) = ([agent(LACKS_IT).await], [agent(INTACT).await]);
    assert!(fetch(&known, &stranger, Duration::from_secs(1)).await.is_err());
}
