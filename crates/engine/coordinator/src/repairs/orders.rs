//! Hands out orders a few at a time, and repeats each until it is answered.
//!
//! Each pair of machines has its own line, so a slow disk holds up only the orders that need it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewarp_checkpoint::{Address, RunId};
use tidewarp_messages::repair::{Order, Repair, Step};
use tidewarp_messages::{Message, timing};

use crate::outbox::Outbox;
use crate::roster::Roster;

const MOST_IN_A_LINE: usize = 8;
/// Each order syncs the disk, and a run at work waits for that.
const MOST_BESIDE_WORK: usize = 2;

/// No order waits behind one of a later kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Short,
    Slight,
    Untidy,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    machine: Address,
    /// For an order that fetches pieces.
    source: Option<Address>,
    urgency: Urgency,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Order>,
    sent: Vec<(Order, Duration)>,
}

#[derive(Default)]
pub struct Orders {
    lines: BTreeMap<Route, Line>,
    /// By number, those that are neither answered nor withdrawn.
    open: BTreeMap<u64, (RunId, Route)>,
    given: u64,
}

impl Orders {
    /// The order's number is added to, so each coordinator must begin from another. Gives the sum.
    pub fn give(&mut self, machine: &Address, urgency: Urgency, order: Order) -> u64 {
        self.given += 1;
        let source = matches!(order.step, Step::Fill(_)).then(|| order.source.clone());
        let (route, number) =
            (Route { machine: machine.clone(), source, urgency }, order.number.wrapping_add(self.given));
        self.open.insert(number, (order.run, route.clone()));
        self.lines.entry(route).or_default().waiting.push_back(Order { number, ..order });
        number
    }

    pub fn withdraw(&mut self, number: u64) {
        self.open.remove(&number);
    }

    /// Sends the next in its line, and names its run.
    pub fn take_answer(
        &mut self,
        now: Duration,
        number: u64,
        roster: &Roster,
        outbox: &mut Outbox,
    ) -> Option<RunId> {
        let (run, route) = self.open.remove(&number)?;
        self.send_on(now, &route, roster, outbox);
        Some(run)
    }

    pub fn send(&mut self, now: Duration, roster: &Roster, outbox: &mut Outbox) {
        Vec::from_iter(self.lines.keys().cloned())
            .iter()
            .for_each(|route| self.send_on(now, route, roster, outbox));
        self.lines.retain(|_, line| !line.sent.is_empty());
    }

    fn send_on(&mut self, now: Duration, route: &Route, roster: &Roster, outbox: &mut Outbox) {
        let Some(Line { waiting, sent }) = self.lines.get_mut(route) else { return };
        let is_open = |order: &Order| self.open.contains_key(&order.number);
        let is_at_work = roster.heartbeat(&route.machine).is_some_and(|it| !it.epochs.is_empty());
        sent.retain(|(order, _)| is_open(order));
        let room = if is_at_work { MOST_BESIDE_WORK } else { MOST_IN_A_LINE }.saturating_sub(sent.len());
        sent.extend(
            std::iter::from_fn(|| waiting.pop_front()).filter(is_open).take(room).map(|it| (it, now)),
        );
        for (order, due) in sent.iter_mut().filter(|(_, due)| now >= *due) {
            *due = now + timing::REPAIR_GAP;
            outbox.send(&route.machine, Message::Repair(Repair::Order(order.clone())));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::Outcome;
    use tidewarp_fixtures::config;
    use tidewarp_messages::repair::Restatement;

    use super::*;
    use crate::fixtures::Recorder;

    #[test]
    fn a_source_that_never_answers_holds_up_no_other() {
        let (mut orders, mut outbox) = (Orders::default(), Recorder::new("a".into()));
        let roster = Roster::new(Duration::ZERO, &config(), None);
        let (id, moves, spares) = Default::default();
        let restatement = Restatement {
            id,
            moves,
            spares,
            outcome: Outcome::Finished,
            copies: 2,
            is_held: false,
            is_catching_up: false,
            submitted: 1,
        };
        let step = Step::Fill(restatement.into());
        for (run, source) in (0..100).map(RunId).flat_map(|run| [(run, "slow"), (run, "fast")]) {
            orders.give(
                &"b".into(),
                Urgency::Short,
                Order { number: 0, run, manifest: id, source: source.into(), step: step.clone() },
            );
        }
        orders.send(Duration::ZERO, &roster, &mut outbox);
        let mut sent = BTreeMap::<Address, usize>::new();
        while let Some((_, Message::Repair(Repair::Order(order)))) = outbox.sent.pop() {
            if &*order.source == "fast" {
                orders.take_answer(Duration::ZERO, order.number, &roster, &mut outbox);
            }
            *sent.entry(order.source).or_default() += 1;
        }
        assert_eq!(sent, [("fast".into(), 100), ("slow".into(), MOST_IN_A_LINE)].into());
    }
}
