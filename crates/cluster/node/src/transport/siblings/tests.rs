use std::sync::atomic::Ordering::Relaxed;

use tidewarp_credentials::Credentials;
use tidewarp_fixtures::epoch;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::runtime::Runtime;

use super::hatch::{self, Hatch};
use super::*;
use crate::transport::shared::Layout;

const LAYOUT: Layout = Layout { first_worker: 6, workers: 3, is_crowded: true };

fn credentials() -> Credentials {
    Credentials::generate(&["localhost"]).unwrap()
}

/// Dropping the runtime ends the agent.
fn agent(looks: u64, credentials: &Credentials) -> (Runtime, u64) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let number = runtime.block_on(recognise(looks, credentials));
    (runtime, number)
}

#[test]
fn a_computers_number_lasts_as_long_as_any_of_its_agents() {
    let keys = credentials();
    let (first, second) = (agent(1, &keys), agent(1, &keys));
    let number = first.1;
    drop(first);
    let third = agent(1, &keys);
    assert_eq!([second.1, third.1], [number; 2]);
    assert!(agent(2, &keys).1 != number && agent(1, &credentials()).1 != number);
    // Nothing is left that a clone of the computer could inherit.
    drop((second, third));
    assert_ne!(agent(1, &keys).1, number);
}

#[tokio::test]
async fn siblings_get_their_heads_segment_whoever_asks_first() {
    let (keys, lender) = (credentials(), Lender::default());
    lender.open(7, &keys).unwrap();
    let borrow = |number, layout| Lease::borrowed("head".into(), 7, epoch(number), layout, &keys);
    let (early, late, next) =
        (borrow(1, LAYOUT), borrow(1, Layout { is_crowded: false, ..LAYOUT }), borrow(2, LAYOUT));
    early.segment().await.unwrap().position(2).store(42, Relaxed);
    let own = Lease::Own(lender.segment(epoch(1), LAYOUT).unwrap());
    for (lease, position) in [(own, 42), (late, 42), (next, 0)] {
        assert_eq!(lease.segment().await.unwrap().position(2).load(Relaxed), position);
    }
    let of_a_dead_head = Lease::borrowed("head".into(), 8, epoch(1), LAYOUT, &keys);
    assert_eq!(of_a_dead_head.segment().await.err(), Some("head".into()));
}

#[tokio::test]
async fn a_stranger_that_sends_back_what_it_is_told_is_handed_nothing() {
    let (keys, lender) = (credentials(), Lender::default());
    lender.open(7, &keys).unwrap();
    let mut stranger = UnixStream::connect(Hatch::new("agent 7", &keys).name).await.unwrap();
    let mut words = [0; 64];
    for _challenge_and_proof in 0..2 {
        stranger.read_exact(&mut words).await.unwrap();
        stranger.write_all(&words).await.unwrap();
    }
    let request = tidewarp_messages::encode(&(epoch(1), LAYOUT));
    stranger.write_all(&[&[request.len() as u8], &request[..]].concat()).await.ok();
    assert!(stranger.read_u8().await.is_err() && hatch::take::<2>(&stranger).await.is_err());
}
