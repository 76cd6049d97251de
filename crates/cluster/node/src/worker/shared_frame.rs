//! Encoding a frame without copying the large pieces in it, so that a worker never holds its saved state twice.

use std::io;
use std::iter::Peekable;

use bytes::Bytes;
use serde::Serialize;

use crate::transport::framing;

/// The frame of a value, in pieces. `shared` are parts of the value, in the order in which they are encoded.
pub(super) fn encode<'a>(value: &impl Serialize, shared: impl Iterator<Item = &'a Bytes>) -> Vec<Bytes> {
    let pieces = Pieces { shared: shared.peekable(), done: vec![Bytes::new()], copied: Vec::new() };
    let Pieces { mut done, copied, .. } =
        postcard::to_io(value, pieces).expect("every message can be encoded");
    done.push(copied.into());
    done[0] = framing::header(done.iter().map(Bytes::len).sum()).to_vec().into();
    done
}

struct Pieces<Shared: Iterator> {
    shared: Peekable<Shared>,
    done: Vec<Bytes>,
    /// What has been written since the last shared piece.
    copied: Vec<u8>,
}

impl<'a, Shared: Iterator<Item = &'a Bytes>> io::Write for Pieces<Shared> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.shared.next_if(|piece| std::ptr::eq(&piece[..], bytes)) {
            Some(piece) => self.done.extend([std::mem::take(&mut self.copied).into(), piece.clone()]),
            None => self.copied.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pieces_make_the_ordinary_frame_and_share_their_memory() {
        let value = (7_u32, vec![Bytes::from(vec![1; 300]), Bytes::from(vec![2; 5])], "end");
        let pieces = encode(&value, value.1.iter());
        assert_eq!(pieces.concat(), framing::encode(&value));
        assert!(value.1.iter().all(|shared| pieces.iter().any(|piece| piece.as_ptr() == shared.as_ptr())));
    }
}
