//! Follows each vehicle's lateness from the exit that held it up to the link at the head of the queue.

use std::collections::HashMap;

use tidewarp_model::Time;
use tidewarp_traffic::Link;

/// Smaller shares go to the other causes, or in a gridlock every link would have a share in every delay. A new cause
/// begins with one headway of a wait that may last hours.
const LEAST_SHARE: f64 = 1e-5;
/// A queue that an exit keeps standing is held at least once in a signal's cycle.
const LONGEST_CYCLE_MS: Time = 120_000;

/// Milliseconds, or shares, by the link that is their cause.
#[derive(Default)]
struct Blame(Vec<(u32, f64)>);

impl Blame {
    fn of(link: u32, amount: f64) -> Self {
        Self(vec![(link, amount)])
    }

    fn total(&self) -> f64 {
        self.0.iter().map(|part| part.1).sum()
    }

    /// Adds so much, in the proportions of `like`.
    fn add(&mut self, like: &Self, amount: f64) {
        let total = like.total();
        let kept = || like.0.iter().filter(|part| amount > 0.0 && part.1 > LEAST_SHARE * total);
        let scale = amount / kept().map(|part| part.1).sum::<f64>();
        for &(link, part) in kept() {
            match self.0.iter_mut().find(|own| own.0 == link) {
                Some(own) => own.1 += scale * part,
                None => self.0.push((link, scale * part)),
            }
        }
    }
}

/// One of the queues at a link's end, or with no number that of the trips which start on it.
#[derive(Clone, Copy)]
pub struct QueueId {
    pub link: u32,
    pub number: Option<u32>,
}

/// A queue that is later than it would be if no exit had held it up.
#[derive(Default)]
struct Queue {
    number: Option<u32>,
    /// The wait that its own link causes.
    queued_ms: f64,
    /// The lateness of the last vehicle that left.
    late: Blame,
    /// The time for which the first vehicle has been held, before any present hold.
    held: Blame,
    hold: Option<Hold>,
    /// When the last hold ended.
    freed: Time,
    /// The mean lateness over about a cycle, and when the last vehicle left.
    lately: (f64, Time),
}

struct Hold {
    since: Time,
    exit: Link,
    is_shut: bool,
    /// As they were at first.
    causes: Blame,
}

impl Hold {
    fn length_ms(&self, now: Time) -> f64 {
        now.saturating_sub(self.since).max(1) as f64
    }
}

/// By link.
#[derive(Default)]
pub struct Causes(HashMap<u32, Vec<Queue>>);

impl Causes {
    /// A queue's first vehicle, which has queued so long, finds the link `exit` full or shut.
    pub fn hold(&mut self, id: QueueId, (exit, is_shut): (Link, bool), queued_ms: u32, now: Time) {
        let mut queue = self.take(id, now);
        queue.queued_ms = (f64::from(queued_ms) - queue.late.total() - queue.held.total()).max(0.0);
        queue.hold = Some(Hold { since: now, exit, is_shut, causes: self.of_refusal(exit, is_shut, now) });
        self.0.entry(id.link).or_default().push(queue);
    }

    /// Shares out the lateness of a vehicle that leaves. What its own holds do not explain it has from the one before it.
    pub fn leave(&mut self, id: QueueId, queued_ms: u32, late_ms: u32, now: Time) -> &[(u32, f64)] {
        let (Queue { late: before, held, freed, lately: (mean_ms, last_left), .. }, late_ms) =
            (self.take(id, now), f64::from(late_ms));
        // An exit that lets a queue shrink is not its cause.
        let held_ms = if late_ms + held.total() < mean_ms { 0.0 } else { held.total() };
        let weight = ((now - last_left) as f64 / LONGEST_CYCLE_MS as f64).min(1.0);
        let own_ms = if before.0.is_empty() { late_ms } else { held_ms.min(late_ms) };
        let mut late = Blame::default();
        late.add(&held, own_ms);
        late.add(&before, late_ms - own_ms);
        if late.0.is_empty() {
            return &[];
        }
        let queues = self.0.entry(id.link).or_default();
        queues.push(Queue {
            number: id.number,
            queued_ms: queued_ms.into(),
            late,
            freed,
            lately: (mean_ms + weight * (late_ms - mean_ms), now),
            ..Queue::default()
        });
        &queues[queues.len() - 1].late.0
    }

    /// Removes a queue, and ends its present hold.
    fn take(&mut self, id: QueueId, now: Time) -> Queue {
        let Some(queues) = self.0.get_mut(&id.link) else {
            return Queue { number: id.number, ..Queue::default() };
        };
        let queue = queues.extract_if(.., |queue| queue.number == id.number).next();
        if queues.is_empty() {
            self.0.remove(&id.link);
        }
        let mut queue = queue.unwrap_or(Queue { number: id.number, ..Queue::default() });
        if let Some(hold) = queue.hold.take() {
            queue.freed = now;
            queue.held.add(&self.of_refusal(hold.exit, hold.is_shut, now), hold.length_ms(now));
        }
        queue
    }

    /// Why a link takes nobody. While it is held up itself, it is full for the reasons for which those on it wait.
    fn of_refusal(&self, link: Link, is_shut: bool, now: Time) -> Blame {
        let is_held = |queue: &&Queue| {
            !is_shut
                && (queue.hold.is_some() || now < queue.freed + Time::from(link.wave_ms) + LONGEST_CYCLE_MS)
        };
        let queues = || self.0.get(&link.id).into_iter().flatten().filter(is_held);
        let mut causes = Blame::of(link.id, queues().map(|queue| queue.queued_ms).sum::<f64>().max(1.0));
        for Queue { late, held, hold, .. } in queues() {
            causes.add(late, late.total());
            causes.add(held, held.total());
            hold.iter().for_each(|hold| causes.add(&hold.causes, hold.length_ms(now)));
        }
        causes
    }
}
