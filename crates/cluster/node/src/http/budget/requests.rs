//! Room for the bodies of requests. A body takes room as it comes, so one that is only announced is in nobody's way.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::{LOOK_INTERVAL, OnDrop, guarded};
use crate::http::Failure;

/// Requests of up to this size take no room, so that a cancel never waits behind an upload.
const SMALL_REQUEST: usize = 16 << 10;
/// Room that is taken ahead of what has come could be kept from others for as long as the rest may take.
const LARGEST_STEP: usize = 256 << 10;
/// What a body grows to is known only once it has been decoded.
const DECODED_AT_ONCE: usize = 4;
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
/// An upload must bring so many bytes in so long: always, and while another waits for its room.
const LEAST_PACE: (usize, Duration) = (16 << 10, Duration::from_secs(10));
const LEAST_PACE_IN_THE_WAY: (usize, Duration) = (128 << 10, Duration::from_secs(2));

pub(in crate::http) struct Requests {
    limit: usize,
    held: AtomicUsize,
    waiting: AtomicUsize,
    decoding: Arc<Semaphore>,
}

/// A part of the room, which is given back when this is dropped.
pub(in crate::http) struct Room {
    requests: Arc<Requests>,
    bytes: usize,
}

impl Requests {
    pub(super) fn new(limit: usize) -> Arc<Self> {
        let decoding = Semaphore::new(DECODED_AT_ONCE).into();
        Arc::new(Self { limit, held: AtomicUsize::new(0), waiting: AtomicUsize::new(0), decoding })
    }

    /// Reads a body of at most `largest` bytes. Its room is kept until both that and the body's last clone are dropped.
    pub(in crate::http) async fn read(
        self: &Arc<Self>,
        body: Body,
        largest: usize,
    ) -> Result<(Bytes, Arc<Room>), Failure> {
        let announced = body.size_hint().exact().map(|bytes| bytes as usize);
        let mut chunks = body.into_data_stream();
        let read = self.read_chunks(&mut chunks, announced, largest.min(self.limit)).await;
        if read.as_ref().is_err_and(|failure| failure.status != StatusCode::REQUEST_TIMEOUT) {
            // A client that is still sending would not see the refusal.
            timeout(LEAST_PACE.1, async { while let Some(Ok(_)) = chunks.next().await {} }).await.ok();
        }
        read
    }

    pub(in crate::http) async fn turn_to_decode(&self) -> OwnedSemaphorePermit {
        self.decoding.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Room for what a body has grown by as it was decoded. That is in memory already, and so cannot wait.
    pub(in crate::http) fn take_more(self: &Arc<Self>, body: usize, decoded: usize) -> Result<Room, Failure> {
        let mut room = Room { requests: self.clone(), bytes: 0 };
        let more = decoded.min(self.limit).saturating_sub(body);
        if more <= SMALL_REQUEST || room.try_to_grow(more, more) { Ok(room) } else { Err(busy()) }
    }

    /// A scenario's names and overrides are copied many times on its way to a run.
    pub(in crate::http) fn check_names(&self, bytes: usize) -> Result<(), Failure> {
        let largest = self.limit / 16;
        let reason =
            format!("no room: a scenario's names and overrides may have {largest} bytes, a 64th of --memory");
        if bytes <= largest { Ok(()) } else { Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, reason)) }
    }

    async fn read_chunks(
        self: &Arc<Self>,
        chunks: &mut (impl Stream<Item = Result<Bytes, axum::Error>> + Unpin),
        announced: Option<usize>,
        largest: usize,
    ) -> Result<(Bytes, Arc<Room>), Failure> {
        self.check_size(announced.unwrap_or(0), largest)?;
        let (mut body, mut room) = (Vec::new(), Room { requests: self.clone(), bytes: 0 });
        let mut paces = [LEAST_PACE, LEAST_PACE_IN_THE_WAY].map(Pace::new);
        loop {
            match timeout(LEAST_PACE_IN_THE_WAY.1 / 4, chunks.next()).await {
                Ok(None) => {
                    let room = Arc::new(room);
                    return Ok((guarded(body.into(), room.clone()), room));
                }
                Ok(Some(chunk)) => {
                    let chunk = chunk.map_err(Failure::bad_input)?;
                    let needed = body.len() + chunk.len();
                    self.check_size(needed, largest)?;
                    if needed > room.bytes.max(SMALL_REQUEST) {
                        let step = needed.next_power_of_two().min(LARGEST_STEP);
                        let bytes =
                            needed.next_multiple_of(step).min(announced.unwrap_or(largest)).max(needed);
                        room.grow(bytes, announced.unwrap_or(bytes)).await?;
                        paces.iter_mut().for_each(|pace| pace.begin_again(needed));
                    }
                    body.extend_from_slice(&chunk);
                    if announced == Some(needed) {
                        continue;
                    }
                }
                Err(_) => {}
            }
            let [is_too_slow, is_slow] = paces.each_mut().map(|pace| pace.is_missed(body.len()));
            let is_in_the_way = room.bytes > 0 && self.waiting.load(Ordering::Relaxed) > 0;
            if is_too_slow || (is_slow && is_in_the_way) {
                return Err(Failure::new(StatusCode::REQUEST_TIMEOUT, "the request's body comes too slowly"));
            }
        }
    }

    fn check_size(&self, bytes: usize, largest: usize) -> Result<(), Failure> {
        if bytes <= largest {
            return Ok(());
        }
        let (size, limit) = (bytes.div_ceil(1 << 20), largest >> 20);
        let rule = if largest == self.limit { ", a quarter of its --memory" } else { " for such a request" };
        let reason = format!("no room: the request has {size} MiB, and this agent takes {limit} MiB{rule}");
        Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, reason))
    }
}

impl Room {
    async fn grow(&mut self, bytes: usize, in_the_end: usize) -> Result<(), Failure> {
        if self.try_to_grow(bytes, in_the_end) {
            return Ok(());
        }
        let requests = self.requests.clone();
        requests.waiting.fetch_add(1, Ordering::Relaxed);
        let _waiting = OnDrop(move || _ = requests.waiting.fetch_sub(1, Ordering::Relaxed));
        let wait = async {
            while !self.try_to_grow(bytes, in_the_end) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        timeout(LONGEST_WAIT_FOR_ROOM, wait).await.map_err(|_| busy())
    }

    /// It grows only if all the rest would fit too. So the last to grow can always finish, and uploads cannot jam each other.
    fn try_to_grow(&mut self, bytes: usize, in_the_end: usize) -> bool {
        let Requests { limit, held, .. } = &*self.requests;
        let grow =
            |held: usize| (held - self.bytes + in_the_end <= *limit).then(|| held - self.bytes + bytes);
        let has_grown = held.fetch_update(Ordering::Relaxed, Ordering::Relaxed, grow).is_ok();
        if has_grown {
            self.bytes = bytes;
        }
        has_grown
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.requests.held.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

fn busy() -> Failure {
    Failure::unsure("this agent is busy with other large requests")
}

struct Pace {
    least: (usize, Duration),
    /// How much had come, and when, as the present stretch began.
    mark: (usize, Instant),
}

impl Pace {
    fn new(least: (usize, Duration)) -> Self {
        Self { least, mark: (0, Instant::now()) }
    }

    fn begin_again(&mut self, bytes: usize) {
        self.mark = (bytes, Instant::now());
    }

    fn is_missed(&mut self, bytes: usize) -> bool {
        if bytes >= self.mark.0 + self.least.0 {
            self.begin_again(bytes);
        }
        self.mark.1.elapsed() > self.least.1
    }
}
