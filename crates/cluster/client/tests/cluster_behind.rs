//! A cluster that has lost its record may offer less than a client has seen.

use std::time::Duration;

use tidewarp_checkpoint::{CheckpointId, HistoryId, Manifest, Outcome, Part, PieceId, PieceKind, RunId};
use tidewarp_client::{Agents, Run, Trust, Watch};
use tidewarp_credentials::Token;
use tidewarp_format::MANIFEST;
use tidewarp_model::{ModelSpec, Table, Time};
use tidewarp_rows::RowDigest;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

const HISTORY: HistoryId = HistoryId { run: RunId(1), scenario: 0 };
const END: Time = 100;

/// Each part has one row, whose LP is given.
fn manifest(sequence: u32, gvt: Time, parts: &[u64]) -> Manifest {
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
        decided_in: Default::default(),
        gvt,
        is_catching_up: false,
        state: Vec::new(),
        parts: vec![parts.iter().map(part).collect()],
        tails: vec![None],
        events_committed: 0,
        event_digest: 0,
        totals: Vec::new(),
        statistics: Default::default(),
    }
}

/// Watches an agent that offers each manifest to whoever has seen the one before, and then falls silent.
async fn watch(manifests: Vec<Manifest>) -> Watch {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = [listener.local_addr().unwrap().to_string()];
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut stream).lines();
            let request = lines.next_line().await.unwrap().unwrap_or_default();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let seen = manifests.iter().position(|seen| request.contains(&format!("after={}&", seen.id)));
            if let Some(next) = manifests.get(seen.map_or(0, |seen| seen + 1)) {
                let body = MANIFEST.encode(next);
                let head =
                    format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
                stream.write_all(&[head.into_bytes(), body].concat()).await.unwrap();
            }
        }
    });
    let agents =
        Agents::new(&address, Trust::Loopback(Token::random()), Duration::from_secs(3), |_| {}).unwrap();
    Watch::start(&Run { agents, id: HISTORY.run }).await.unwrap()
}

#[tokio::test]
async fn the_client_waits_for_the_cluster_to_catch_up() {
    let offers = [
        manifest(9, 50, &[1, 2]),
        manifest(1, 10, &[]),
        manifest(2, 30, &[1]),
        manifest(3, END + 1, &[1, 2, 3]),
    ];
    let watch = watch(offers.to_vec()).await;
    assert_eq!(watch.end().await, Ok(()));
    assert_eq!(*watch.manifest(), offers[3]);
}

#[tokio::test]
async fn the_client_keeps_its_gvt_and_its_parts_meanwhile() {
    let watch = watch(vec![manifest(9, 50, &[1, 2]), manifest(2, 30, &[1])]).await;
    watch.end().await.unwrap_err();
    assert_eq!(*watch.manifest(), manifest(2, 50, &[1, 2]));
}

#[tokio::test]
async fn a_part_that_differs_or_has_gone_is_refused() {
    for contradiction in [manifest(2, 30, &[7]), manifest(10, 60, &[1, 7, 3]), manifest(10, 60, &[1])] {
        let watch = watch(vec![manifest(9, 50, &[1, 2]), contradiction]).await;
        assert!(watch.end().await.unwrap_err().to_string().contains("contradicted"));
    }
}
