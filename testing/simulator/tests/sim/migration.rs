//! Moves at the worst moments. Each test shows from the wires that its case arose, and the run must still give the
//! oracle's result in one epoch.

use std::ops::Range;

use tidewarp_balance::Move;
use tidewarp_messages::Poll;
use tidewarp_model::WorkerId;
use tidewarp_simulator::{Hop, Mark, Script};
use tidewarp_worker::Frame;

use crate::wire::{Event, WORKERS, finish, first_owners, quiet_plan};

const SEEDS: Range<u64> = 0..10;

/// Sends tile 0 to these workers in successive rounds, and keeps it in transit until all have been ordered.
struct Journey {
    stops: Vec<WorkerId>,
    rounds_since_last_stop: u32,
    hops: Vec<Hop>,
}

impl Script for Journey {
    fn moves(&mut self, poll: &Poll) -> Vec<Move> {
        self.rounds_since_last_stop += u32::from(self.stops.is_empty());
        let stop = (poll.round > 10 && !self.stops.is_empty()).then(|| self.stops.remove(0));
        stop.map(|to| Move { tile: 0, to }).into_iter().collect()
    }

    fn sent(&mut self, hop: Hop, frame: &Frame) -> Option<Vec<u8>> {
        self.hops.extend(frame.tiles.iter().map(|_| hop));
        None
    }

    fn admits(&mut self, _hop: Hop, frame: &Frame) -> bool {
        frame.tiles.is_empty() || self.rounds_since_last_stop > 0
    }
}

/// Each stop counts workers on from the tile's first owner.
fn travel(stops: [WorkerId; 2]) {
    for seed in SEEDS {
        let plan = quiet_plan(seed);
        let home = first_owners(&plan)[0];
        let [first, second] = stops.map(|stop| (home + stop) % WORKERS);
        let mut journey = Journey { stops: vec![first, second], rounds_since_last_stop: 0, hops: Vec::new() };
        let story = finish(plan, &mut journey);
        assert_eq!(journey.hops, [Hop { from: home, to: first }, Hop { from: first, to: second }]);
        assert_eq!(story.marks[&Mark::TilePassedOn], 1);
    }
}

#[test]
fn a_tile_is_moved_again_before_it_has_arrived() {
    travel([1, 2]);
}

#[test]
fn a_tile_is_moved_back_before_it_has_arrived() {
    travel([1, 0]);
}

/// Holds up a chosen event for some rounds, and meanwhile moves the tile that it is for. It does so again and again.
struct Ambusher {
    /// Takes an event on its hop and all that has been sent, and says where the tile is to go, if anywhere.
    choose: Choice,
    owners: Vec<WorkerId>,
    round: u64,
    due_move: Option<Move>,
    ambushes: Vec<Ambush>,
    sent: Vec<(Hop, Event)>,
}

type Choice = fn(Hop, Event, &[(Hop, Event)]) -> Option<WorkerId>;

struct Ambush {
    hop: Hop,
    event: Event,
    new_owner: WorkerId,
    last_round: u64,
    /// How many events had been sent when it began.
    sent_before: usize,
    /// What reached the new owner while the event was held.
    arrivals: Vec<Event>,
}

impl Script for Ambusher {
    fn moves(&mut self, poll: &Poll) -> Vec<Move> {
        self.round = poll.round;
        self.due_move.take().into_iter().collect()
    }

    fn sent(&mut self, hop: Hop, frame: &Frame) -> Option<Vec<u8>> {
        self.sent.extend(Event::all_in(frame).into_iter().map(|event| (hop, event)));
        None
    }

    fn admits(&mut self, hop: Hop, frame: &Frame) -> bool {
        let events = Event::all_in(frame);
        match self.ambushes.last_mut() {
            Some(ambush) if self.round <= ambush.last_round => {
                ambush.arrivals.extend(events.iter().filter(|_| hop.to == ambush.new_owner));
                return hop != ambush.hop;
            }
            // GVT gets a few rounds to move on.
            Some(ambush) if self.round <= ambush.last_round + 3 => return true,
            _ => {}
        }
        let mut for_owner = events.into_iter().filter(|event| self.owners[event.lp as usize] == hop.to);
        let chosen = for_owner.find_map(|event| Some((event, (self.choose)(hop, event, &self.sent)?)));
        let Some((event, new_owner)) = chosen else { return true };
        self.owners[event.lp as usize] = new_owner;
        self.due_move = Some(Move { tile: event.lp, to: new_owner });
        let (last_round, sent_before) = (self.round + 4, self.sent.len());
        self.ambushes.push(Ambush { hop, event, new_owner, last_round, sent_before, arrivals: Vec::new() });
        false
    }
}

/// Counts the ambushes that brought the case about.
fn ambush(choose: Choice, has_worked: impl Fn(&Ambush, &[(Hop, Event)]) -> bool) -> usize {
    let successes = |seed| {
        let plan = quiet_plan(seed);
        let (owners, ambushes, sent) = (first_owners(&plan), Vec::new(), Vec::new());
        let mut ambusher = Ambusher { choose, owners, round: 0, due_move: None, ambushes, sent };
        finish(plan, &mut ambusher);
        ambusher.ambushes.iter().filter(|ambush| has_worked(ambush, &ambusher.sent)).count()
    };
    SEEDS.map(successes).sum()
}

fn third_worker(hop: Hop) -> WorkerId {
    (0..WORKERS).find(|&worker| worker != hop.from && worker != hop.to).expect("there are three")
}

/// What a worker sent when it last executed this event.
fn child(worker: WorkerId, parent: Event, sent: &[(Hop, Event)]) -> Option<(Hop, Event)> {
    let last = sent.iter().rfind(|(hop, event)| hop.from == worker && event.sent == parent.time);
    last.copied().filter(|(_, event)| !event.is_anti())
}

/// The tile leaves after its event was cancelled, but before it has heard. Its new owner must undo work that it
/// never did, from the history that came with the tile.
#[test]
fn a_tile_is_moved_in_the_middle_of_a_rollback() {
    let cases = ambush(
        |hop, event, sent| Some(third_worker(child(hop.to, event, sent).filter(|_| event.is_anti())?.0)),
        |ambush, sent| {
            let (before, after) = sent.split_at(ambush.sent_before);
            let (_, child) = child(ambush.hop.to, ambush.event, before).expect("it was chosen for its child");
            let forwarding = (Hop { from: ambush.hop.to, to: ambush.new_owner }, ambush.event);
            let cancellation = after.iter().find(|(_, event)| *event == child.anti());
            after.contains(&forwarding) && cancellation.is_some_and(|(hop, _)| hop.from == ambush.new_owner)
        },
    );
    assert!(cases >= 5, "the case arose {cases} times");
}

/// The event is still on its way to the old owner when its anti-message goes straight to the new one.
#[test]
fn an_anti_message_overtakes_its_event() {
    let cases = ambush(
        |hop, event, _| (!event.is_anti()).then(|| third_worker(hop)),
        |ambush, _| ambush.arrivals.contains(&ambush.event.anti()),
    );
    assert!(cases >= 5, "the case arose {cases} times");
}
