//! An agent whose answers a test dictates, and manifests for it to offer.

use std::time::Duration;

use tidewarp_checkpoint::{CheckpointId, HistoryId, Manifest, Outcome, Part, PieceId, PieceKind, RunId};
use tidewarp_client::{Agents, Error, Run, Trust, Watch};
use tidewarp_credentials::Token;
use tidewarp_model::{ModelSpec, Table, Time};
use tidewarp_rows::RowDigest;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

const HISTORY: HistoryId = HistoryId { run: RunId(1), scenario: 0 };
pub const END: Time = 100;
/// This answer is sent with the status 404.
pub const UNKNOWN: &[u8] = br#"{"error": "the cluster knows of no such run"}"#;

/// Each part has one row, whose LP is given.
pub fn manifest(sequence: u32, gvt: Time, parts: &[u64]) -> Manifest {
    let part = |&lp: &u64| Part {
        piece: PieceId::of(HISTORY, PieceKind::Part, &lp.to_le_bytes()).into(),
        bytes: 8,
        digest: RowDigest::of_rows(2, &[0, lp]),
    };
    Manifest {
        id: CheckpointId { sequence, ..CheckpointId::default() },
        submitted_in: Default::default(),
        build: 0,
        scenario: PieceId::of(HISTORY, PieceKind::Scenario, b"").into(),
        spec: ModelSpec { tables: vec![Table::new("events", &[])], ..ModelSpec::new(9, 0..END, 1) },
        settings: Default::default(),
        machines_planned: 2,
        outcome: if gvt > END { Outcome::Finished } else { Outcome::Running },
        gvt,
        is_catching_up: false,
        submitted_at: 0,
        could_be_held: true,
        restated_from: None,
        owed: Default::default(),
        model_version: Default::default(),
        state_version: None,
        state: Vec::new(),
        parts: vec![parts.iter().map(part).collect()],
        tails: vec![None],
        events_committed: 0,
        event_digest: 0,
        totals: Vec::new(),
        statistics: Default::default(),
    }
}

/// Watches an agent that answers a request's first line so, or hangs up.
pub async fn watch(answer: impl Fn(&str) -> Option<Vec<u8>> + Send + Sync + 'static) -> Watch {
    try_to_watch(answer).await.unwrap()
}

pub async fn try_to_watch(
    answer: impl Fn(&str) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> Result<Watch, Error> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = [listener.local_addr().unwrap().to_string()];
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut stream).lines();
            let request = lines.next_line().await.unwrap().unwrap_or_default();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            if let Some(body) = answer(&request) {
                let status = if body == UNKNOWN { "404 Not Found" } else { "200 OK" };
                let head = format!(
                    "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
                    body.len()
                );
                stream.write_all(&[head.into_bytes(), body].concat()).await.unwrap();
            }
        }
    });
    let agents =
        Agents::new(&address, Trust::Loopback(Token::random()), Duration::from_secs(3), |_| {}).unwrap();
    Watch::start(&Run { agents, id: HISTORY.run }).await
}
