//! Moving a tile's history without sending it. The tile travels as it was at GVT, with a *script* of the events that it has
//! executed since, and its new owner runs those again. What they send and emit is dropped, since that has been done once.
//!
//! Most events were sent by an earlier one in the script, so the script need only say by which. An event does not name its
//! sender. So the old owner runs them again too, and names a sender only if the first event that it sent has the very same bytes.

use bytemuck::{Pod, Zeroable, bytes_of};
use tidewarp_model::{Effects, Envelope, Journal, Model, ModelSpec, Phase, Time};

use super::{Scratch, Tile};
use crate::agenda::Place;
use crate::codec::{Garbled, Reader, Writer};
use crate::history::Entry;
use crate::lps::Lps;

/// In place of the distance back to an event's sender. The event itself follows.
const WHOLE: u32 = 0;
/// That word, and what rounds the event up to whole words.
const MOST_FRAMING_BYTES: usize = 7;
/// A sender that is pushed out of the table only costs bytes, so the table has no chains.
const PLACES_FOR_A_SENDER: usize = 4;

/// An executed event.
pub struct Line<'a, E> {
    event: &'a Envelope<E>,
    /// An anti-message if it sent none.
    first_sent: Envelope<E>,
}

/// Runs the events of a tile that is leaving once more, to see what they sent.
pub struct Rehearsal<'a, M: Model> {
    model: &'a M,
    effects: Effects<M>,
    journal: Journal<M>,
}

impl<'a, M: Model> Rehearsal<'a, M> {
    pub fn new(model: &'a M, spec: &ModelSpec, pulse: tidewarp_model::Pulse) -> Self {
        let mut effects = Effects::new(spec);
        effects.pulse = pulse;
        Self { model, effects, journal: Journal::default() }
    }

    /// The event's LP must be as it was before the event, and is left so.
    pub(super) fn line<'b>(
        &mut self,
        done: &'b Entry<M>,
        lps: &mut Lps<M>,
        constants: &M::TileConstants,
    ) -> Line<'b, M::Event> {
        let (Self { model, effects, journal }, Envelope { time, lp, payload, .. }) = (self, done.event);
        lps.memory(lp, constants).run(Phase::Event, time, journal, effects, |lp| model.handle(lp, &payload));
        lps.restore(lp, done.state_before, journal.all());
        journal.clear();
        Line { event: done.event(), first_sent: drop_effects(effects, 0) }
    }
}

/// Forgets what a call has done, and gives the first event that it sent after the `listed` ones, or else an anti-message.
#[inline]
fn drop_effects<M: Model>(effects: &mut Effects<M>, listed: usize) -> Envelope<M::Event> {
    if std::mem::take(&mut effects.row_bytes) > 0 {
        effects.rows.iter_mut().for_each(Vec::clear);
    }
    effects.fault = None;
    let first = effects.sent.get(listed).copied().unwrap_or_else(|| Envelope::zeroed().anti());
    effects.sent.clear();
    first
}

/// Writes the executed events, the oldest first, and then the pending ones.
pub fn encode_script<E: Pod + Ord>(script: &[Line<E>], pending: &[Envelope<E>], writer: &mut Writer) {
    let mut senders = vec![0_u32; (PLACES_FOR_A_SENDER * script.len()).next_power_of_two()];
    let mask = senders.len() - 1;
    let place = |event: &Envelope<E>| event.audit_hash() as usize & mask;
    writer.count(script.len());
    writer.count(pending.len());
    // A flood of pending events must not have the buffer double.
    writer.reserve(
        script.len() * size_of::<u32>() + pending.len() * (size_of::<Envelope<E>>() + MOST_FRAMING_BYTES),
    );
    let mut write = |event: &Envelope<E>, earlier: &[Line<E>], senders: &[u32]| {
        let sender = senders[place(event)] as usize;
        if !event.is_anti()
            && earlier.get(sender).is_some_and(|it| bytes_of(&it.first_sent) == bytes_of(event))
        {
            writer.count(earlier.len() - sender);
        } else {
            writer.value(&WHOLE);
            writer.value(event);
            // Compression goes by words, so the next distance begins one.
            writer.slice(&[0_u8; 3][..size_of_val(event).wrapping_neg() % 4]);
        }
    };
    for (index, line) in script.iter().enumerate() {
        write(line.event, &script[..index], &senders);
        senders[place(&line.first_sent)] = index as u32;
    }
    pending.iter().for_each(|event| write(event, script, &senders));
}

/// `sent` has the first event that each one in the script has sent, or else an anti-message.
#[inline]
fn decode_event<E: Pod + Ord>(reader: &mut Reader, sent: &[Envelope<E>]) -> Result<Envelope<E>, Garbled> {
    match reader.count()? {
        WHOLE => {
            let event = reader.value()?;
            reader.fill(&mut [0_u8; 3][..size_of_val(&event).wrapping_neg() % 4]).map(|()| event)
        }
        back => sent.iter().nth_back(back as usize - 1).copied().filter(|it| !it.is_anti()).ok_or(Garbled),
    }
}

impl<M: Model> Tile<M> {
    /// Runs what [`encode_script`] wrote, as one visit, and takes in the pending events.
    pub(super) fn replay(
        &mut self,
        ns_per_event: f32,
        reader: &mut Reader,
        scratch: &mut Scratch<M>,
    ) -> Result<(), Garbled> {
        let (executed, pending) = (reader.count()?, reader.count()?);
        let (mut sent, mut latest) = (Vec::with_capacity(reader.most_of(executed)), 0);
        let outcome = (0..executed).try_for_each(|_| {
            let event = decode_event(reader, &sent)?;
            latest = latest.max(event.time);
            self.run_again(&event, scratch).map(|first| sent.push(first))
        });
        scratch.history.end_visit(self.id, latest, ns_per_event);
        scratch.shrink();
        outcome?;
        (0..pending).try_for_each(|_| self.take_pending(&decode_event(reader, &sent)?))
    }

    /// Gives the first event that it sent, or else an anti-message.
    #[inline]
    fn run_again(
        &mut self,
        event: &Envelope<M::Event>,
        Scratch { model, history, effects, .. }: &mut Scratch<M>,
    ) -> Result<Envelope<M::Event>, Garbled> {
        let is_possible = !event.is_anti() && event.time < Time::MAX;
        let index = self.lps.ids.find(event.lp).filter(|_| is_possible).ok_or(Garbled)?;
        self.lps.chain(index).admit(event.time);
        effects.sent.push(*event);
        (effects.clear_until, effects.most_bytes) = (Time::MAX, usize::MAX);
        let (position, entries, journal) = history.room();
        let executed = self.sums.run_plain(
            &**model,
            &self.constants,
            &mut self.lps,
            &[Place { position: 0, index: index as u32 }],
            &[],
            (position, entries),
            journal,
            effects,
        );
        self.sums.events += executed as u64;
        history.advance(executed);
        Ok(drop_effects(effects, 1))
    }
}
