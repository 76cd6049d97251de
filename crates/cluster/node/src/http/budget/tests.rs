use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use hyper::body::{Frame, SizeHint};
use tokio::time::{Instant, sleep};

use super::connections::{LONGEST_IDLENESS, STALL};
use super::*;

const MIB: usize = 1 << 20;

struct Upload {
    announced: usize,
    chunks: Pin<Box<dyn Stream<Item = usize> + Send>>,
}

impl HttpBody for Upload {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.chunks.poll_next_unpin(context).map(|size| Some(Ok(Frame::data(vec![0; size?].into()))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.announced as u64)
    }
}

/// `at_once` bytes, and then the rest at `pace` bytes a second.
fn upload(announced: usize, at_once: usize, pace: usize) -> Body {
    let rest = stream::iter(0..(announced - at_once) / pace).then(move |_| sleep(Duration::from_secs(1)));
    Body::new(Upload { announced, chunks: stream::iter([at_once]).chain(rest.map(move |()| pace)).boxed() })
}

async fn status(requests: Arc<Requests>, body: Body) -> StatusCode {
    requests.read(body, usize::MAX).await.map_or_else(|failure| failure.status, |_| StatusCode::OK)
}

#[tokio::test(start_paused = true)]
async fn requests_wait_for_room_and_oversized_ones_are_refused() {
    let requests = Budget::new(4 << 20).requests;
    let read = |bytes| requests.read(vec![0; bytes].into(), usize::MAX);
    assert_eq!(read(MIB + 1).await.err().unwrap().status, StatusCode::PAYLOAD_TOO_LARGE);
    let first = read(MIB).await.unwrap();
    assert!(read(100).now_or_never().is_some());
    let began = Instant::now();
    assert!(read(MIB / 2).await.err().unwrap().is_unsure() && began.elapsed() >= Duration::from_secs(10));
    assert!(requests.take_more(100, MIB / 2).is_err());
    drop(first);
    assert!(read(MIB / 2).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn slow_uploads_keep_nobody_out() {
    let requests = Requests::new(16 * MIB);
    let start = |body| tokio::spawn(status(requests.clone(), body));
    let drips: Vec<_> = (0..20).map(|_| start(upload(16 * MIB, 1, 1))).collect();
    let trickle = start(upload(16 * MIB, 9 * MIB, 8 << 10));
    sleep(Duration::from_secs(60)).await;
    assert!(!trickle.is_finished(), "it is slow, but in nobody's way");
    assert_eq!(status(requests.clone(), vec![0; 16 * MIB].into()).await, StatusCode::OK);
    for slow in drips.into_iter().chain([trickle]) {
        assert_eq!(slow.await.unwrap(), StatusCode::REQUEST_TIMEOUT);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_just_quick_enough_keeps_only_the_room_that_it_has_filled() {
    let requests = Requests::new(128 * MIB);
    tokio::spawn(status(requests.clone(), upload(128 * MIB, 65 * MIB, 128 << 10)));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(status(requests, vec![0; 32 * MIB].into()).await, StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn uploads_that_do_not_fit_together_are_taken_in_turn() {
    let requests = Requests::new(16 * MIB);
    let uploads = (0..3).map(|_| status(requests.clone(), upload(15 * MIB, MIB, 7 * MIB)));
    assert_eq!(futures_util::future::join_all(uploads).await, [StatusCode::OK; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_body_that_has_all_come_is_not_blamed_for_a_pause_of_the_agent() {
    let (requests, body) = (Requests::new(MIB), upload(200, 100, 100));
    let mut read = Box::pin(status(requests, body));
    assert!((&mut read).now_or_never().is_none());
    sleep(Duration::from_secs(60)).await;
    assert_eq!(read.await, StatusCode::OK);
}

fn enter(connections: &Connections) -> Arc<Connection> {
    let connection = Connection::new();
    connections.enter(&connection, Access::Full);
    connection
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_is_cut_only_while_its_room_is_needed() {
    let Budget { answers, connections, .. } = Budget::new(1000);
    let (stalled, waiting) = (enter(&connections), enter(&connections));
    let turn = || answers.turn(Source::Here, Size::Modest).now_or_never();
    let held = stalled.track(answers.count(vec![0; 400].into()));
    sleep(STALL + LOOK_INTERVAL).await;
    assert!(turn().is_some() && !stalled.is_cut());
    let _cached = answers.count(vec![0; 200].into());
    assert!(turn().is_none());
    assert!(stalled.is_cut() && !waiting.is_cut());
    drop(held);
    assert!(turn().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_only_sips_does_not_keep_its_room_from_others() {
    let Budget { answers, connections, .. } = Budget::new(1000);
    let (reader, began) = (enter(&connections), Instant::now());
    let held = reader.track(answers.count(vec![0; 600].into()));
    tokio::spawn(async move {
        while !reader.is_cut() {
            reader.note_written(1);
            sleep(STALL / 2).await;
        }
        drop(held);
    });
    assert!(answers.turn(Source::Here, Size::Any).await.is_ok());
    assert!(began.elapsed() > 2 * STALL && !answers.is_full());
}

#[tokio::test(start_paused = true)]
async fn steady_readers_that_do_not_fit_together_all_finish() {
    let Budget { answers, connections, .. } = Budget::new(1000);
    let try_to_read = async || {
        let (reader, turn) = (enter(&connections), answers.turn(Source::Here, Size::Any).await.ok()?);
        let _held = reader.track(answers.count(vec![0; 300].into()));
        drop(turn);
        for _ in 0..150 {
            reader.note_written(2);
            sleep(STALL / 10).await;
            (!reader.is_cut()).then_some(())?;
        }
        Some(())
    };
    let readers = (0..5).map(async |_| while try_to_read().await.is_none() {});
    assert!(tokio::time::timeout(200 * STALL, futures_util::future::join_all(readers)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn steady_readers_finish_beside_an_older_one_that_only_sips() {
    let Budget { answers, connections, .. } = Budget::new(1_000_000);
    let try_to_read = async |pace: usize| {
        let (reader, turn) = (enter(&connections), answers.turn(Source::Here, Size::Any).await.ok()?);
        let _held = reader.track(answers.count(vec![0; 300_000].into()));
        drop(turn);
        for _ in 0..300_000 / pace {
            reader.note_written(pace);
            sleep(STALL / 10).await;
            (!reader.is_cut()).then_some(())?;
        }
        Some(())
    };
    let read = async |pace| while try_to_read(pace).await.is_none() {};
    let steady = async {
        sleep(STALL).await;
        futures_util::future::join_all([2000; 3].map(read)).await
    };
    tokio::select! {
        () = read(1) => unreachable!("it takes hours"),
        finished = tokio::time::timeout(200 * STALL, steady) => assert!(finished.is_ok()),
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_takes_the_place_of_the_idlest_connection() {
    let connections = Connections::new(512 << 20, 12);
    let mut open = Vec::new();
    for _ in 0..3 {
        open.push(enter(&connections));
        sleep(LOOK_INTERVAL).await;
        if open.len() == 1 {
            std::mem::forget(open[0].begin_request());
        }
    }
    open.push(enter(&connections));
    assert_eq!(open.iter().map(|it| it.is_cut()).collect::<Vec<_>>(), [false, true, false, false]);
    let _requests = [&open[2], &open[3]].map(Connection::begin_request);
    enter(&connections);
    assert!(open[0].is_cut(), "of those at work, it has been silent longest");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_with_one_token_cuts_no_work_of_the_other() {
    for (few, many) in [(Access::Full, Access::Reading), (Access::Reading, Access::Full)] {
        let connections = Connections::new(512 << 20, 4 * 9);
        let mut open = Vec::new();
        for access in [few; 4].into_iter().chain([many; 20]) {
            let connection = Connection::new();
            connections.enter(&connection, access);
            open.push((connection.begin_request(), connection));
            sleep(LOOK_INTERVAL).await;
        }
        let kept: Vec<_> = (0..open.len()).filter(|&it| !open[it].1.is_cut()).collect();
        assert_eq!(kept, [0, 1, 2, 3, 19, 20, 21, 22, 23]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_idle_connection_has_a_deadline() {
    let connection = Connection::new();
    let request = connection.begin_request();
    assert!(tokio::time::timeout(3 * LONGEST_IDLENESS, connection.until_cut()).await.is_err());
    drop(request);
    assert!(tokio::time::timeout(2 * LONGEST_IDLENESS, connection.until_cut()).await.is_ok());
}
