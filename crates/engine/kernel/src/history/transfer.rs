//! Moving history: to another worker with its tile, or to the end of the log, to close the gaps in it.

use std::collections::BTreeMap;
use std::mem::take;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Changes, Journal, JournalMark, Model, QueueChange, TileId, Time};

use super::{Chain, Entry, History, LateWork};
use crate::codec::{Garbled, Reader, Writer};
use crate::lps::Lps;

/// Events that take longer than this cost more to run again than their history costs to send. See `journal/migration.md`.
const DEAREST_REPLAY_NS: f32 = 1000.0;

/// Some executed events, and what they took.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Effort {
    pub events: u32,
    ns: f32,
    /// How many more events they sent than they used up, in the visits where they did.
    growth: i64,
}

impl Effort {
    pub fn ns_per_event(self) -> f32 {
        self.ns / self.events.max(1) as f32
    }

    /// To run a burst again would take memory for its messages, for which the new owner has kept no room.
    pub fn is_cheap_to_repeat(self) -> bool {
        self.ns_per_event() <= DEAREST_REPLAY_NS && self.growth <= self.events.into()
    }
}

impl<M: Model> History<M> {
    /// Gives the work of tiles that are leaving, which then no longer counts here: all that is at or after GVT, and how
    /// much each tile has in all.
    pub fn release(
        &mut self,
        gvt: Time,
        is_leaving: impl Fn(TileId) -> bool,
    ) -> (LateWork<'_, M>, BTreeMap<TileId, Effort>) {
        let (mut visits, mut efforts) = (self.visits_from(gvt), BTreeMap::<_, Effort>::new());
        visits.retain(|&(tile, _)| is_leaving(tile));
        for visit in self.visits.iter_mut().filter(|visit| is_leaving(visit.tile)) {
            let (effort, events) = (efforts.entry(visit.tile).or_default(), take(&mut visit.survivors));
            effort.events += events;
            effort.growth += if events > 0 { visit.growth.max(0) } else { 0 };
            effort.ns += events as f32 * visit.ns_per_event;
        }
        (LateWork { log: &self.log, time: gvt, visits }, efforts)
    }

    /// Writes out executed events whole, the oldest first.
    pub fn encode(entries: &[(&Entry<M>, Changes<M>)], writer: &mut Writer) {
        writer.count(entries.len());
        for (done, changes) in entries {
            // These mean nothing in another log, and zeros take no room.
            writer.value(&Entry::<M> { previous: 0, changes_from: JournalMark::default(), ..**done });
            encode_changes(changes, writer);
        }
    }

    /// Reads what [`History::encode`] wrote, as one visit.
    pub fn adopt(
        &mut self,
        tile: TileId,
        lps: &mut Lps<M>,
        effort: Effort,
        reader: &mut Reader,
    ) -> Result<(), Garbled> {
        let (mut journal, mut latest) = (Journal::default(), 0);
        let outcome = (0..reader.count()?).try_for_each(|_| {
            let done: Entry<M> = reader.value()?;
            decode_changes(&mut journal, reader)?;
            let is_possible = !{ done.event }.is_anti() && done.event.time < Time::MAX;
            let index = lps.ids.find(done.event.lp).filter(|_| is_possible).ok_or(Garbled)?;
            self.append(lps.chain(index), &done, journal.all());
            (latest, self.new_growth) =
                (latest.max(done.event.time), effort.growth.clamp(0, u32::MAX.into()));
            Ok(())
        });
        self.end_visit(tile, latest, effort.ns_per_event());
        outcome
    }

    pub fn visits(&self) -> usize {
        self.visits.len()
    }

    pub fn oldest_tile(&self) -> Option<TileId> {
        self.visits.front().map(|visit| visit.tile)
    }

    /// Moves the survivors of the oldest visit to the end. Chains are whole again only once every visit has either
    /// been moved or been dropped.
    pub fn move_oldest_visit(&mut self, lps: &mut Lps<M>) {
        let (visit, mut journal, mut latest) = (self.visits[0], Journal::default(), 0);
        for position in self.first..visit.end {
            let (&done, changes) = self.log.get(position);
            if !{ done.event }.is_anti() {
                journal.clear();
                journal.extend(changes);
                self.append(lps.chain(lps.index(done.event.lp)), &done, journal.all());
                latest = latest.max(done.event.time);
                // Otherwise a long visit would be held twice.
                self.log.drop_before(position);
            }
        }
        self.new_growth = visit.growth;
        self.end_visit(visit.tile, latest, visit.ns_per_event);
        self.pop_fossil(Time::MAX);
    }

    fn append(&mut self, chain: &mut Chain, done: &Entry<M>, changes: Changes<M>) {
        let (position, entries, journal) = self.room();
        entries[0] = *done;
        entries[0].begin(done.event(), chain, position, journal);
        journal.extend(changes);
        self.advance(1);
    }
}

fn encode_changes<M: Model>(changes: &Changes<M>, writer: &mut Writer) {
    writer.count(changes.cells.len());
    for (cell, before) in changes.cells {
        writer.value(cell);
        writer.value(before);
    }
    writer.count(changes.queues.len());
    for change in changes.queues {
        match change {
            QueueChange::Pushed(queue) => writer.value(&[0, *queue]),
            QueueChange::Popped(queue, item) => {
                writer.value(&[1, *queue]);
                writer.value(item);
            }
        }
    }
}

fn decode_changes<M: Model>(journal: &mut Journal<M>, reader: &mut Reader) -> Result<(), Garbled> {
    journal.clear();
    for _ in 0..reader.count()? {
        journal.cells.push((reader.value()?, reader.value()?));
    }
    for _ in 0..reader.count()? {
        journal.queues.push(match reader.value::<[u32; 2]>()? {
            [0, queue] => QueueChange::Pushed(queue),
            [_, queue] => QueueChange::Popped(queue, reader.value()?),
        });
    }
    Ok(())
}
