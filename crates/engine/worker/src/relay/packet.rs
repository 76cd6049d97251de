//! A frame with its addresses, as it passes through shared memory and between relays.

use tidewarp_model::WorkerId;

/// The frame's length, its sender, and its receiver with [`URGENT`].
type Header = [[u8; 4]; 3];
const URGENT: u32 = 1 << 31;

#[derive(Clone, Copy)]
pub struct Packet<'a> {
    pub origin: Origin,
    pub to: WorkerId,
    pub frame: &'a [u8],
}

/// All that decides whether a frame wakes its receiver, or the relay.
#[derive(Clone, Copy, PartialEq)]
pub struct Origin {
    pub from: WorkerId,
    pub is_urgent: bool,
}

impl Origin {
    /// `awaited` is what [`crate::Worker::awaited`] gave before the receiver went to sleep.
    pub fn wakes(self, awaited: Option<WorkerId>) -> bool {
        self.is_urgent || awaited.is_none_or(|awaited| awaited == self.from)
    }
}

impl Packet<'_> {
    pub fn append_to(self, bytes: &mut Vec<u8>) {
        let length = u32::try_from(self.frame.len()).expect("a tile is smaller than 4 GiB");
        let Origin { from, is_urgent } = self.origin;
        let header: Header =
            [length, from, self.to | if is_urgent { URGENT } else { 0 }].map(u32::to_le_bytes);
        bytes.extend_from_slice(header.as_flattened());
        bytes.extend_from_slice(self.frame);
    }

    /// Hands over each whole packet, and gives the bytes that are left.
    pub fn split<'a>(mut bytes: &'a [u8], deliver: &mut impl FnMut(Packet)) -> &'a [u8] {
        while let Some((header, rest)) = bytes.split_first_chunk::<{ size_of::<Header>() }>() {
            let [length, from, to] =
                std::array::from_fn(|field| u32::from_le_bytes(header.as_chunks().0[field]));
            let Some((frame, rest)) = rest.split_at_checked(length as usize) else { break };
            deliver(Packet { origin: Origin { from, is_urgent: to & URGENT != 0 }, to: to & !URGENT, frame });
            bytes = rest;
        }
        bytes
    }
}
