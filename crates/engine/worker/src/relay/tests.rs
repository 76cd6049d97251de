use tidewarp_model::WorkerId;

use super::*;

const LIMIT: usize = 1000;
const NOW: Duration = Duration::ZERO;
const LATER: Duration = Duration::from_secs(1);

/// The second of 25 machines with a worker each. Machines 0 to 4 are its row, and 6, 11, 16 and 21 its column.
fn relay() -> Relay {
    let assignment = Assignment {
        epoch: EpochId::default(),
        worker: 1,
        slot: 0,
        scenario: Default::default(),
        settings: Default::default(),
        gvt: 0,
        machines: (0..25).map(|machine| (machine.to_string().into(), 1)).collect(),
        owners: Vec::new(),
        saved_tiles: None,
        workers_beside: 0,
        siblings: None,
        is_wary: false,
    };
    Relay::new(&assignment, LIMIT)
}

fn packet(to: WorkerId, frame: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Packet { origin: Origin { from: 0, is_urgent: false }, to, frame }.append_to(&mut bytes);
    bytes
}

#[test]
fn a_frame_that_passes_through_waits_for_the_start() {
    let mut relay = relay();
    relay.handle_link(NOW, 0, &packet(6, b"frame"), |_| panic!("it is for another machine")).unwrap();
    assert!(relay.poll_transmit(LATER).is_none());
    relay.start();
    let Transmit { to, bytes, .. } = relay.poll_transmit(LATER).unwrap();
    assert_eq!((to, bytes), (6, packet(6, b"frame")));
    assert_eq!(relay.next_transmit(), None);
}

#[test]
fn frames_that_pass_through_count_against_the_limit_and_stop_only_the_links_that_bring_them() {
    let mut relay = relay();
    relay.handle_link(NOW, 0, &packet(6, &[0; LIMIT]), |_| ()).unwrap();
    relay.note_backlog(0, [].into_iter());
    assert!(!relay.takes_from_workers() && !relay.takes_from_link(0) && relay.takes_from_link(6));

    let mut relay = self::relay();
    relay.note_backlog(0, [(2, LIMIT)].into_iter());
    assert!(!relay.takes_from_workers() && relay.takes_from_link(2), "two relays of a row could deadlock");
    relay.note_backlog(LIMIT, [].into_iter());
    assert!(relay.takes_from_workers() && !relay.takes_from_link(6));
}

#[test]
fn a_link_that_brings_nonsense_is_broken() {
    let whole = packet(1, b"frame");
    for bytes in [&packet(25, b"frame")[..], &whole[..whole.len() - 1]] {
        let result = relay().handle_link(NOW, 3, bytes, |_| ());
        assert!(matches!(result, Err(RelayFailure::ChannelBroke(peer)) if &*peer == "3"));
    }
}

#[test]
fn on_crowded_cores_only_an_urgent_frame_leaves_before_every_worker_has_posted() {
    let is_ready =
        |is_urgent, have_posted: [bool; 2]| is_batch_ready(true, is_urgent, have_posted.into_iter());
    assert!(!is_ready(false, [true, false]));
    assert!(is_ready(true, [true, false]) && is_ready(false, [true, true]));
}
