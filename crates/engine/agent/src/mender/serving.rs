//! Answers the machines that ask this one for its files, or for proof that it has them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::{Address, FileId, Parcel, PieceId, RunId};
use tidewarp_messages::repair::{Gift, Repair, Want};
use tidewarp_messages::{Message, Post, ToAgent, ToCoordinator, timing};

use super::Purpose;
use crate::Agent;
use crate::copier::Copier;
use crate::task::{Task, TaskOutput};

#[derive(Default)]
pub struct Serving {
    copier: Copier,
    /// The requests that the copier has, each with its number.
    queued: Vec<(PieceId, Address, u64)>,
    /// How many answers each machine is owed, and when they are next told to wait.
    owed: BTreeMap<Address, usize>,
    next_news: Duration,
}

impl Agent {
    pub(super) fn serve(&mut self, asker: &Address, run: RunId, number: u64, want: Want) {
        let (is_draining, serving) = (self.is_draining(), &mut self.mender.serving);
        let task = match want {
            Want::Manifest(id) => Task::ReadManifest { run, id },
            Want::Piece(piece) => {
                serving.queued.push((piece, asker.clone(), number));
                *serving.owed.entry(asker.clone()).or_default() += 1;
                return serving.copier.order(piece, asker.clone());
            }
            Want::Proof(pieces) => {
                let is_going = |piece| self.mender.removals.get(&run).is_some_and(|it| it.has(piece));
                if is_draining || pieces.iter().any(is_going) {
                    return self
                        .outbox
                        .send(asker, Message::Repair(Repair::Give { run, number, gift: Gift::Refusal }));
                }
                let errands = self.mender.errands.values_mut().filter(|it| it.order.run == run);
                errands.for_each(|errand| errand.vouched_for.extend(&pieces));
                Task::Vouch { pieces, is_thorough: true }
            }
        };
        *serving.owed.entry(asker.clone()).or_default() += 1;
        self.outbox.push(
            task.for_repair(self.epoch, Purpose::Request { asker: asker.clone(), run, number, piece: None }),
        );
    }

    pub(super) fn answer(
        &mut self,
        asker: &Address,
        run: RunId,
        number: u64,
        piece: Option<PieceId>,
        output: TaskOutput,
    ) {
        let serving = &mut self.mender.serving;
        serving.owed.entry(asker.clone()).and_modify(|count| *count = count.saturating_sub(1));
        let gift = match output {
            TaskOutput::ForCoordinator(ToCoordinator::Manifest(manifest)) => Gift::Manifest(manifest),
            TaskOutput::ForAgent(_, ToAgent::Keep { piece, mut bytes }) => {
                serving.copier.note_read(&mut bytes);
                Gift::Piece(piece, bytes)
            }
            TaskOutput::Vouched { flawed, .. } if flawed.is_empty() => {
                Gift::Proof { zone: self.config.zone.clone(), chassis: self.config.chassis }
            }
            _ => {
                if let Some(piece) = piece {
                    serving.copier.note_read(&mut Parcel::from(Vec::new()));
                    self.holdings.note_doubt(FileId::Piece(piece));
                }
                Gift::Refusal
            }
        };
        self.outbox.send(asker, Message::Repair(Repair::Give { run, number, gift }));
    }

    /// The machine's limits are shared with the epochs that are `copying` there.
    pub(crate) fn send_what_is_asked(&mut self, now: Duration, has_workers: bool, copying: usize) {
        let serving = &mut self.mender.serving;
        while let Some(Task::ReadPiece { piece, to }) = serving.copier.next(now, has_workers, copying + 1) {
            let at = serving.queued.iter().position(|it| (it.0, &it.1) == (piece, &to));
            let (.., number) = serving.queued.remove(at.expect("each order is queued"));
            let purpose =
                Purpose::Request { asker: to.clone(), run: piece.history.run, number, piece: Some(piece) };
            self.outbox.push(Task::ReadPiece { piece, to }.for_repair(self.epoch, purpose));
        }
        if now >= serving.next_news {
            serving.next_news = now + timing::ARRIVAL_NEWS;
            serving.owed.retain(|_, count| *count > 0);
            serving.owed.keys().for_each(|asker| self.outbox.send(asker, Message::Repair(Repair::Wait)));
        }
    }
}
