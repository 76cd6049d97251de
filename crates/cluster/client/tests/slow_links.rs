//! A link that is slow, but moves, is waited for, and nothing is sent over it twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use tidewarp_checkpoint::{HistoryId, Lineage, PieceId, PieceKind, PieceRef, RunId};
use tidewarp_client::{Agents, Run, Trust};
use tidewarp_credentials::Token;
use tidewarp_model::Scenario;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::sleep;

/// Three agents behind one link, which takes so long for each byte of an answer. Counts all requests but `GET /agent`.
async fn behind_a_link(for_a_byte: Duration) -> (Run, Arc<AtomicUsize>) {
    let (mut known, link, requests) = (Vec::new(), Arc::new(Mutex::new(())), Arc::new(AtomicUsize::new(0)));
    for _ in 0..3 {
        let (listener, link, requests) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), link.clone(), requests.clone());
        known.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (mut lines, link, requests) =
                    (BufReader::new(stream).lines(), link.clone(), requests.clone());
                tokio::spawn(async move {
                    let request = lines.next_line().await.ok()??;
                    requests.fetch_add(usize::from(!request.contains("/agent")), Ordering::Relaxed);
                    if request.starts_with("PUT") {
                        sleep(Duration::from_secs(5)).await;
                    }
                    let stream = lines.get_mut();
                    stream
                        .write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 5\r\n\r\n")
                        .await
                        .ok()?;
                    for byte in *b"right" {
                        if request.contains("/pieces") {
                            let _turn = link.lock().await;
                            sleep(for_a_byte).await;
                        }
                        stream.write_all(&[byte]).await.ok()?;
                    }
                    tokio::io::copy(stream, &mut tokio::io::sink()).await.ok()
                });
            }
        });
    }
    let agents =
        Agents::new(&known, Trust::Loopback(Token::random()), Duration::from_secs(2), |_| {}).unwrap();
    (Run { agents, id: RunId(1) }, requests)
}

#[tokio::test]
async fn downloads_that_crowd_each_other_out_all_arrive() {
    let (run, requests) = behind_a_link(Duration::from_millis(30)).await;
    let piece =
        PieceRef::from(PieceId::of(HistoryId { run: run.id, scenario: 0 }, PieceKind::Part, b"right"));
    try_join_all((0..48).map(|_| run.piece(&piece, Duration::from_secs(2)))).await.unwrap();
    assert_eq!(requests.load(Ordering::Relaxed), 48);
}

#[tokio::test]
async fn an_upload_may_take_longer_than_the_patience() {
    let (run, requests) = behind_a_link(Duration::ZERO).await;
    let scenario = Scenario { text: " ".repeat(100_000).into(), ..Scenario::default() };
    run.submit(&scenario, &Default::default(), false, Lineage::UNKNOWN).await.unwrap();
    assert_eq!(requests.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn few_downloads_begin_until_one_has_shown_that_the_link_has_room() {
    let (run, requests) = behind_a_link(Duration::from_millis(50)).await;
    let piece =
        PieceRef::from(PieceId::of(HistoryId { run: run.id, scenario: 0 }, PieceKind::Part, b"right"));
    let downloads = (0..48).map(|_| Box::pin(run.piece(&piece, Duration::from_secs(2))));
    futures_util::future::select_all(downloads).await.0.unwrap();
    assert!(requests.load(Ordering::Relaxed) < 40);
}
