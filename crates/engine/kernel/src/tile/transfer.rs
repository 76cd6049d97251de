//! How a tile leaves a worker: as it was at a cut, or whole, to run on elsewhere.

use tidewarp_model::hash::mix;
use tidewarp_model::{Envelope, Model, ModelSpec, TileId, Time};

use super::replay::{Rehearsal, encode_script};
use super::sums::{Sums, signed};
use super::{Scratch, Tile};
use crate::Clock;
use crate::codec::{Garbled, Outlet, Reader, Writer};
use crate::cut::{Cut, CutSums, Fault};
use crate::history::{Effort, History, LateWork};
use crate::lps::Snapshot;
use crate::pending::annihilate;

const SAVED: u8 = 0;
const LIVE: u8 = 1;

/// A tile as a sequential run would have it at one time.
struct Past<'a, M: Model> {
    lps: Snapshot<'a, M>,
    /// Sent before that time, and due at or after it.
    events: Vec<Envelope<M::Event>>,
    sums: Sums,
}

impl<M: Model> Tile<M> {
    /// The most that a table's rows can add to a cut, unless it closes the run.
    pub fn row_words(&self, table: usize) -> usize {
        self.rows[table].len()
    }

    /// Adds all but the tile's rows to a cut, as it was before the late work, and runs on undisturbed.
    pub fn cut(
        &mut self,
        late: &LateWork<M>,
        spec: &ModelSpec,
        writer: &mut Writer,
        cut: &mut Cut,
        clock: &mut dyn Clock,
    ) {
        let Past { lps, events, sums } = self.look_back(late);
        let (id, room) = (self.id, clock.room_for_a_tile());
        let take = &mut |bytes| clock.take_tile_end(id, bytes);
        let mut outlet = Outlet::new(room, take);
        encode_core(id, &sums, lps, &events, writer, &mut outlet);
        writer.value(&SAVED);
        self.hand_over(late.time, sums, &events, spec, cut);
        drop(events);
        cut.tiles.push((id, outlet.finish(writer)));
    }

    /// Adds the sums to a cut. They and the pending events are as of its time.
    pub(super) fn hand_over(
        &mut self,
        time: Time,
        sums: Sums,
        events: &[Envelope<M::Event>],
        spec: &ModelSpec,
        cut: &mut Cut,
    ) {
        // Nothing may be overdue. It shows that GVT was wrong or an event was lost, and must fail the audit.
        let hash = |event: &Envelope<M::Event>| match event.time < time.min(spec.end) {
            true => mix(event.audit_hash()),
            false => signed(event, event.audit_hash()),
        };
        cut.sums += CutSums {
            events: sums.events,
            event_digest: sums.event_digest,
            owed: sums.owed,
            pending: events.iter().map(hash).fold(0, u64::wrapping_add),
            row_bytes: 0,
            totals: Vec::new(),
            fault: self.faults.first_before(time),
        };
    }

    /// Moves the rows before a time to the end of each table's list.
    pub fn take_rows(&mut self, time: Time, spec: &ModelSpec, taken: &mut [Vec<u64>]) {
        for ((rows, taken), table) in self.rows.iter_mut().zip(taken).zip(&spec.tables) {
            let early = bring_forward(time, table.width(), rows);
            taken.extend_from_slice(&rows[..early]);
            drop_first(early, rows);
        }
    }

    /// Takes the rows before a time out of all the tiles, and gives those that the clock does not copy.
    pub fn cut_rows(
        tiles: &mut [Self],
        time: Time,
        spec: &ModelSpec,
        clock: &mut dyn Clock,
    ) -> Vec<Vec<u64>> {
        let of_table = |table: usize| {
            let lists = tiles.iter_mut().map(|tile| &mut tile.rows[table]);
            let lists = Vec::from_iter(
                lists.map(|rows| (bring_forward(time, spec.tables[table].width(), rows), rows)),
            );
            let early = Vec::from_iter(lists.iter().map(|(early, rows)| &rows[..*early]));
            let left = if clock.copy_rows(table, &early) { Vec::new() } else { early.concat() };
            lists.into_iter().for_each(|(early, rows)| drop_first(early, rows));
            left
        };
        (0..spec.tables.len()).map(of_table).collect()
    }

    fn look_back<'a>(&'a self, late: &'a LateWork<M>) -> Past<'a, M> {
        let (time, mut events) = (late.time, Vec::with_capacity(self.pending.count()));
        for list in self.pending.lists().chain([&self.orphans[..]]) {
            list.split(|event| event.sent >= time).for_each(|early| events.extend(early.iter().copied()));
        }
        let mut past = Past { lps: self.lps.snapshot(), events, sums: self.sums };
        late.walk_back(self.id, |done, changes| {
            past.lps.restore(done.event.lp, done.state_before, changes);
            past.sums.take_back(done);
            if done.event.sent < time {
                past.events.push(done.event);
            }
        });
        annihilate(&mut past.events);
        past
    }

    /// Everything but the constants, which the new owner builds for itself, and the history before GVT.
    pub fn encode(
        mut self,
        late: &LateWork<M>,
        effort: Effort,
        rehearsal: &mut Rehearsal<M>,
        writer: &mut Writer,
    ) -> Vec<u8> {
        let (ns_per_event, pending) = (effort.ns_per_event(), self.pending.take_all());
        let (mut copied, mut script) = (Vec::new(), Vec::new());
        late.walk_back(self.id, |done, changes| {
            if !effort.is_cheap_to_repeat() {
                return copied.push((done, changes));
            }
            self.lps.restore(done.event.lp, done.state_before, changes);
            self.sums.take_back(done);
            script.push(rehearsal.line(done, &mut self.lps, &self.constants));
        });
        copied.reverse();
        script.reverse();
        let committed = u64::from(effort.events) - (copied.len() + script.len()) as u64;
        self.meter.committed_events += committed;
        self.meter.committed_ns += (committed as f32 * ns_per_event) as u64;

        encode_core(
            self.id,
            &self.sums,
            self.lps.snapshot(),
            &[],
            writer,
            &mut Outlet::new(usize::MAX, &mut drop),
        );
        // Compression goes by words, so the tag is made a whole one.
        writer.value(&[LIVE, 0, 0, 0]);
        writer.value(&effort);
        History::encode(&copied, writer);
        encode_script(&script, &pending, writer);
        drop(pending);
        writer.list(&self.orphans);
        writer.value(&self.meter);
        self.rows.iter().for_each(|rows| writer.list(rows));
        writer.count(self.faults.iter().count());
        for fault in self.faults.iter() {
            writer.value(&fault.time);
            writer.value(&fault.lp);
            writer.list(fault.reason.as_bytes());
        }
        drop(self);
        writer.seal();
        writer.finish()
    }

    /// Reads a tile that was saved at a cut, or encoded whole.
    pub fn decode(bytes: &[u8], scratch: &mut Scratch<M>) -> Result<Self, Garbled> {
        let mut buffer = Vec::new();
        let reader = &mut Reader::open(bytes, &mut buffer)?;
        let id = reader.value().ok().filter(|&id| id < scratch.spec.tiles()).ok_or(Garbled)?;
        let mut tile = Self::blank(id, scratch);
        let sums: Sums = reader.value()?;
        tile.lps.decode(reader)?;
        let events = reader.events()?;
        tile.sums = sums.read(events);
        events.iter().try_for_each(|event| tile.take_pending(event))?;
        if reader.value::<u8>()? == LIVE {
            // Its script is about to be run, and the model's handlers trust what they are given.
            reader.check_seal()?;
            let (_, effort): ([u8; 3], Effort) = (reader.value()?, reader.value()?);
            scratch.history.adopt(id, &mut tile.lps, effort, reader)?;
            tile.replay(effort.ns_per_event(), reader, scratch)?;
            tile.orphans = reader.list()?;
            tile.meter = reader.value()?;
            for rows in &mut tile.rows {
                *rows = reader.list()?;
            }
            for _ in 0..reader.count()? {
                let (time, lp) = (reader.value()?, reader.value()?);
                tile.faults.add(Fault {
                    time,
                    lp,
                    reason: String::from_utf8(reader.list()?).map_err(|_| Garbled)?,
                });
            }
        }
        Ok(tile)
    }

    pub(super) fn take_pending(&mut self, event: &Envelope<M::Event>) -> Result<(), Garbled> {
        self.lps.ids.contains(event.lp).then(|| _ = self.pending.push(event)).ok_or(Garbled)
    }
}

/// Puts the rows before a time first, keeping the order on both sides, and gives their number of words.
fn bring_forward(time: Time, width: usize, rows: &mut [u64]) -> usize {
    let mut early = width * rows.chunks_exact(width).take_while(|row| row[0] < time).count();
    let in_place = width * rows[early..].rchunks_exact(width).take_while(|row| row[0] >= time).count();
    let mut late = Vec::new();
    for start in (early..rows.len() - in_place).step_by(width) {
        if rows[start] < time {
            rows.copy_within(start..start + width, early);
            early += width;
        } else {
            late.extend_from_slice(&rows[start..start + width]);
        }
    }
    rows[early..][..late.len()].copy_from_slice(&late);
    early
}

/// Leaves room for as many rows again, so that a tile does not grow its memory afresh after every cut.
fn drop_first(words: usize, rows: &mut Vec<u64>) {
    let length = rows.len();
    rows.drain(..words);
    if rows.capacity() > 2 * length {
        rows.shrink_to(length);
    }
}

/// What saved tiles and live ones have in common.
fn encode_core<M: Model>(
    id: TileId,
    sums: &Sums,
    lps: Snapshot<M>,
    events: &[Envelope<M::Event>],
    writer: &mut Writer,
    outlet: &mut Outlet,
) {
    writer.value(&id);
    writer.value(&sums.written(events));
    lps.encode(writer, outlet);
    writer.count(events.len());
    // One more byte, for the tag that follows.
    writer.reserve(size_of_val(events).min(outlet.room) + 1);
    outlet.slice(events, writer, |_, _| {});
}
