//! Sums a run's ledger by link. A run that kept none is driven again for it.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tidewarp_model::{LpId, Time};
use tidewarp_traffic::{LedgerEntry, Link};
use tidewarp_web::report::Run;

use super::Case;
use super::causes::{Causes, Leaver, QueueId};
use crate::replay::Aside;
use crate::roads::Roads;

/// A few seconds' work.
const MOST_QUICK_EVENTS: u64 = 15_000_000;

/// Of simulated vehicles.
#[derive(Default)]
pub struct Ledger {
    /// By link: the delay that `link_stats` does not show.
    pub more_delay_ms: Vec<u64>,
    /// By link: that delay without the waits at origins.
    pub unlisted_ms: Vec<u64>,
    /// By link: the delay that it causes on others, less what they cause on it.
    pub net_caused_ms: Vec<f64>,
    /// By the end of a bin and a link: the cars that its vehicles count as, beyond one each.
    pub more_cars: HashMap<(Time, u32), f64>,
    /// By a link and one of its lane groups, and by the end of a bin: the time that the group needed for its vehicles.
    pub used_ms: HashMap<[u32; 2], BTreeMap<Time, Time>>,
}

struct Reader<'a> {
    roads: &'a Roads,
    links: &'a [Option<Link>],
    /// Each link's number, in the order of their upstream ends and their places there.
    exits: &'a [((LpId, u16), u32)],
    causes: Causes,
    sums: Ledger,
}

impl Ledger {
    /// `None` if the run cannot be driven again here. The links are by number.
    pub fn of(case: &Case, roads: &Roads, links: &[Option<Link>]) -> Result<Option<Self>> {
        Self::summed_by(roads, links, |aside| case.sum_aside(aside))
    }

    /// For a run's report, which drives it again only if that is quick or `may_take_long`.
    pub fn for_report(run: &Run, roads: &Roads, may_take_long: bool) -> Result<Option<Self>> {
        // A large generated city would take many times as long as the rest of its report.
        let may_take_long = may_take_long && roads.is_imported();
        let events = run.folder.summary().ok().flatten().map_or(0, |summary| summary.events_committed);
        if events > MOST_QUICK_EVENTS && !may_take_long {
            return Ok(None);
        }
        Self::summed_by(roads, &links_by_number(roads), |aside| Ok(aside.replay(run, may_take_long)))
    }

    fn summed_by(
        roads: &Roads,
        links: &[Option<Link>],
        sum: impl for<'a> FnOnce(&Aside<Reader<'a>>) -> Result<Option<Reader<'a>>>,
    ) -> Result<Option<Self>> {
        let mut exits = Vec::from_iter(links.iter().flatten().map(|link| ((link.from, link.exit), link.id)));
        exits.sort_unstable();
        let empty = || {
            let sums = Self {
                more_delay_ms: vec![0; links.len()],
                unlisted_ms: vec![0; links.len()],
                net_caused_ms: vec![0.0; links.len()],
                ..Self::default()
            };
            Reader { roads, links, exits: &exits, causes: Causes::default(), sums }
        };
        let aside = Aside::ledger(&empty, |reader, row| _ = reader.add(row));
        Ok(sum(&aside)?.map(|reader| reader.sums))
    }
}

pub fn links_by_number(roads: &Roads) -> Vec<Option<Link>> {
    let mut links = Vec::new();
    for link in roads.links() {
        links.resize(links.len().max(link.id as usize + 1), None);
        links[link.id as usize] = Some(link);
    }
    links
}

impl Reader<'_> {
    /// `None` for a row that concerns no link, as when a ban keeps a trip from ending.
    fn add(&mut self, row: &[u64]) -> Option<()> {
        let (&[now, at], entry) = row.split_first_chunk()?;
        let (links, exits) = (self.links, self.exits);
        let link_of = |exit: u16| {
            links[exits[exits.binary_search_by_key(&(at as LpId, exit), |it| it.0).ok()?].1 as usize]
        };
        match LedgerEntry::of_row(entry)? {
            LedgerEntry::Held { link, queue, exit, is_shut } => {
                self.causes.hold(QueueId { link, number: Some(queue) }, link_of(exit)?, is_shut, now);
                self.causes.tidy(links[link as usize].as_ref()?, now);
            }
            LedgerEntry::Left { link, queue, on_link_ms, queued_ms, late_ms } => {
                let leaver = Leaver { entered: now.saturating_sub(on_link_ms.into()), queued_ms, late_ms };
                self.pass_on(QueueId { link, number: Some(queue) }, leaver, now);
            }
            LedgerEntry::HeldAtOrigin { exit, is_shut } => {
                let link = link_of(exit)?;
                self.causes.hold(QueueId { link: link.id, number: None }, link, is_shut, now);
            }
            LedgerEntry::LeftOrigin { exit, waited_ms } => {
                let link = link_of(exit)?.id;
                self.sums.more_delay_ms[link as usize] += u64::from(waited_ms);
                self.pass_on(
                    QueueId { link, number: None },
                    Leaver { entered: now, queued_ms: 0, late_ms: waited_ms },
                    now,
                );
            }
            LedgerEntry::Penalty { exit, ms } => self.add_delay(link_of(exit)?.id, ms),
            LedgerEntry::Unfinished { link, delay_ms } => self.add_delay(link, delay_ms),
            LedgerEntry::Used { link, queue, after_ms, ms } => {
                let end = self.roads.end_of_bin(now + Time::from(after_ms));
                *self.sums.used_ms.entry([link, queue]).or_default().entry(end).or_default() +=
                    Time::from(ms);
            }
            LedgerEntry::Sized { link, class, after_ms } => {
                let end = self.roads.end_of_bin(now + Time::from(after_ms));
                *self.sums.more_cars.entry((end, link)).or_default() +=
                    self.roads.rules.classes[usize::from(class)].size - 1.0;
            }
        }
        Some(())
    }

    fn add_delay(&mut self, link: u32, ms: u32) {
        self.sums.more_delay_ms[link as usize] += u64::from(ms);
        self.sums.unlisted_ms[link as usize] += u64::from(ms);
    }

    fn pass_on(&mut self, queue: QueueId, leaver: Leaver, now: Time) {
        for &(cause, ms) in self.causes.leave(queue, leaver, now) {
            self.sums.net_caused_ms[queue.link as usize] -= ms;
            self.sums.net_caused_ms[cause as usize] += ms;
        }
    }
}
