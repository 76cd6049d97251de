//! How a state machine sends its messages.

use tidewarp_checkpoint::{Address, EpochId, Parcel, PieceId};

use crate::{Broadcast, Message, ToAgent};

/// An agent that spreads a piece has about this much on its way at once.
const SPREAD_BYTES: usize = 32 << 20;
const WIDEST_SPREAD: usize = 16;

pub trait Post {
    /// The sender's own.
    fn address(&self) -> &Address;
    fn send(&mut self, to: &Address, message: Message);

    fn tell(&mut self, to: &Address, epoch: EpochId, body: ToAgent) {
        self.send(to, Message::ToAgent { epoch, body });
    }

    /// Has all these machines keep a piece. It goes down a tree, so that no link or memory bears a copy for each of them.
    fn spread(&mut self, machines: &[Address], epoch: EpochId, piece: PieceId, bytes: &Parcel) {
        let branches = (SPREAD_BYTES / bytes.len().max(1)).clamp(2, WIDEST_SPREAD);
        for branch in machines.chunks(machines.len().div_ceil(branches).max(1)) {
            let onward = branch[1..].to_vec();
            self.tell(&branch[0], epoch, ToAgent::Spread { piece, bytes: bytes.clone(), onward });
        }
    }

    fn broadcast(&mut self, children: &[Address], epoch: EpochId, broadcast: &Broadcast) {
        children.iter().for_each(|child| self.tell(child, epoch, ToAgent::Broadcast(broadcast.clone())));
    }
}
