//! Moving a tile's history without sending it. The tile travels as it was at GVT, with a *script* of the events that it has
//! executed since, and its new owner runs those again. What they send and emit is dropped, since that has been done once.
//!
//! Most events were sent by an earlier one in the script, so the script need only say by which. An event does not name its
//! sender. But one that was all that its sender sent has the fingerprint that the history keeps as that sender's sum.

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Envelope, Model, Time};

use super::{Scratch, Tile};
use crate::agenda::Place;
use crate::codec::{Garbled, Reader, Writer};
use crate::history::Done;

/// In place of the distance back to an event's sender. The event itself follows.
const WHOLE: u32 = 0;
/// That word, and what rounds the event up to whole words.
const MOST_FRAMING_BYTES: usize = 7;
/// A sender that is pushed out of the table only costs bytes, so the table has no chains.
const PLACES_FOR_A_SENDER: usize = 4;

/// An executed event.
pub struct Line<'a, E> {
    event: &'a Envelope<E>,
    pub fingerprint: u64,
    sent_sum: u64,
}

impl<'a, E: Pod + Ord> Line<'a, E> {
    pub fn of<S: Pod>(done: &'a Done<E, S>) -> Self {
        Self { event: done.event(), fingerprint: done.event().fingerprint(), sent_sum: done.sent_sum }
    }
}

/// Writes the executed events, the oldest first, and then the pending ones.
pub fn encode_script<E: Pod + Ord>(script: &[Line<E>], pending: &[Envelope<E>], writer: &mut Writer) {
    let mut senders = vec![0_u32; (PLACES_FOR_A_SENDER * script.len()).next_power_of_two()];
    let mask = senders.len() - 1;
    writer.count(script.len());
    writer.count(pending.len());
    // A flood of pending events must not have the buffer double.
    writer.reserve(
        script.len() * size_of::<u32>() + pending.len() * (size_of::<Envelope<E>>() + MOST_FRAMING_BYTES),
    );
    let mut write = |event: &Envelope<E>, fingerprint: u64, earlier: &[Line<E>], senders: &[u32]| {
        let sender = senders[fingerprint as usize & mask] as usize;
        if !event.is_anti() && earlier.get(sender).is_some_and(|it| it.sent_sum == fingerprint) {
            writer.count(earlier.len() - sender);
        } else {
            writer.value(&WHOLE);
            writer.value(event);
            // Compression goes by words, so the next distance begins one.
            writer.slice(&[0_u8; 3][..size_of_val(event).wrapping_neg() % 4]);
        }
    };
    for (index, line) in script.iter().enumerate() {
        write(line.event, line.fingerprint, &script[..index], &senders);
        senders[line.sent_sum as usize & mask] = index as u32;
    }
    pending.iter().for_each(|event| write(event, event.fingerprint(), script, &senders));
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
        if std::mem::take(&mut effects.row_bytes) > 0 {
            effects.rows.iter_mut().for_each(Vec::clear);
        }
        effects.fault = None;
        let first = effects.sent.get(1).copied().unwrap_or_else(|| Envelope::zeroed().anti());
        effects.sent.clear();
        Ok(first)
    }
}
