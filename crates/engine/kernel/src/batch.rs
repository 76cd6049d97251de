//! Events on their way to another worker.
//!
//! An event's times and LP are much like those of the one before it, so only the bits that differ are kept, and compression
//! then drops the zeros.

use tidewarp_model::{Envelope, Time, WorkerId};

use crate::Garbled;
use crate::compression::{Compressor, decompress_into};

/// All but the payload.
type Header = [u8; size_of::<Envelope<()>>()];

/// Events for one other worker.
pub struct Batch {
    pub to: WorkerId,
    /// GVT must not pass this until they have arrived.
    pub earliest_sent: Time,
    pub events: Vec<u8>,
}

/// Takes whole events of this size, and spoils them.
pub fn pack(events: &mut [u8], event_bytes: usize, compressor: &mut Compressor) -> Vec<u8> {
    let mut previous = Header::default();
    for header in headers(events, event_bytes) {
        (*header, previous) = (difference(*header, previous), *header);
    }
    compressor.compress(events)
}

pub fn unpack(packed: &[u8], event_bytes: usize) -> Result<Vec<u8>, Garbled> {
    Ok(unpack_into(packed, event_bytes, &mut Vec::new())?.to_vec())
}

pub fn unpack_into<'a>(
    packed: &[u8],
    event_bytes: usize,
    buffer: &'a mut Vec<u32>,
) -> Result<&'a [u8], Garbled> {
    let events = if packed.is_empty() { &mut [] } else { decompress_into(packed, buffer)? };
    let mut previous = Header::default();
    for header in headers(events, event_bytes) {
        previous = difference(*header, previous);
        *header = previous;
    }
    Ok(events)
}

fn headers(events: &mut [u8], event_bytes: usize) -> impl Iterator<Item = &mut Header> {
    events.chunks_exact_mut(event_bytes).filter_map(<[u8]>::first_chunk_mut)
}

fn difference(one: Header, other: Header) -> Header {
    std::array::from_fn(|byte| one[byte] ^ other[byte])
}
