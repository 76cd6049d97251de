//! Answers the machines that ask this one for its files, or for proof that it has them.

use std::collections::{BTreeMap, BTreeSet};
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
    /// Those that the copier has.
    queued: Vec<Request>,
    /// Those that have a task, by its number.
    reading: BTreeMap<u64, Request>,
    begun: u64,
    /// When the machines that are owed answers are next told to wait.
    next_news: Duration,
}

struct Request {
    asker: Address,
    run: RunId,
    /// That of the asker's errand.
    number: u64,
    piece: Option<PieceId>,
}

impl Serving {
    fn begin(&mut self, request: Request) -> Purpose {
        self.begun += 1;
        self.reading.insert(self.begun, request);
        Purpose::Request(self.begun)
    }
}

impl Agent {
    pub(super) fn serve(&mut self, asker: &Address, run: RunId, number: u64, want: Want) {
        let (is_draining, serving) = (self.is_draining(), &mut self.mender.serving);
        let request = Request { asker: asker.clone(), run, number, piece: None };
        let task = match want {
            Want::Manifest(id) => Task::ReadManifest { run, id },
            Want::Piece(piece) => {
                serving.queued.push(Request { piece: Some(piece), ..request });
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
        self.outbox.push(task.for_repair(self.epoch, serving.begin(request)));
    }

    /// A request whose read has been given up has had its answer.
    pub(super) fn answer(&mut self, request: u64, output: TaskOutput) {
        let serving = &mut self.mender.serving;
        let Some(Request { asker, run, number, piece }) = serving.reading.remove(&request) else { return };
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
        self.outbox.send(&asker, Message::Repair(Repair::Give { run, number, gift }));
    }

    /// The machine's limits are shared with the epochs that are `copying` there.
    pub(crate) fn send_what_is_asked(&mut self, now: Duration, has_workers: bool, copying: usize) {
        let serving = &mut self.mender.serving;
        while let Some(Task::ReadPiece { piece, to }) = serving.copier.next(now, has_workers, copying + 1) {
            let at = serving.queued.iter().position(|it| (it.piece, &it.asker) == (Some(piece), &to));
            let request = serving.queued.remove(at.expect("each order is queued"));
            self.outbox.push(Task::ReadPiece { piece, to }.for_repair(self.epoch, serving.begin(request)));
        }
        if now >= serving.next_news {
            serving.next_news = now + timing::ARRIVAL_NEWS;
            let owed = serving.queued.iter().chain(serving.reading.values()).map(|it| &it.asker);
            for asker in BTreeSet::from_iter(owed) {
                self.outbox.send(asker, Message::Repair(Repair::Wait));
            }
        }
    }
}
