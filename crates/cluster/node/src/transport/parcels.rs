//! A value with parcels on a stream: a frame that has it without them, and their lengths, and then their bytes.

use std::io;
use std::pin::pin;

use bytes::{BufMut, Bytes};
use futures_util::{Stream, StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewarp_checkpoint::{PORTION_BYTES, Parcel};
use tidewarp_messages::Cargo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::framing::{self, LARGEST_FRAME};
use crate::os::spool::RealSpool;

/// What the frame holds.
pub(crate) type Waybill<T> = (T, Vec<usize>);

/// Gives the frame's contents, and all that follows it.
pub(crate) fn unload<T: Cargo>(mut value: T) -> (Waybill<T>, Parcel) {
    let parcels: Vec<_> = value.parcels().into_iter().map(std::mem::take).collect();
    ((value, parcels.iter().map(Parcel::len).collect()), parcels.into_iter().collect())
}

/// Gives the number of bytes.
pub(crate) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    value: impl Cargo + Serialize + Send + 'static,
) -> io::Result<usize> {
    let (waybill, bytes) = unload(value);
    let length = framing::send(stream, waybill).await? + bytes.len();
    pour(stream, bytes).await.map(|()| length)
}

/// Writes the bytes alone. If some are lost it ends the stream, since its reader would wait for them.
pub(crate) async fn pour(stream: &mut (impl AsyncWrite + Unpin), parcel: Parcel) -> io::Result<()> {
    let mut portions = pin!(portions(parcel));
    while let Some(portion) = portions.next().await {
        match portion {
            Ok(portion) => stream.write_all(&portion).await?,
            Err(error) => return stream.shutdown().await.and(Err(error)),
        }
    }
    stream.flush().await
}

/// No thread is held between one and the next.
pub(crate) fn portions(parcel: Parcel) -> impl Stream<Item = io::Result<Bytes>> {
    let (length, is_in_memory) = (parcel.len(), parcel.is_in_memory());
    stream::try_unfold((parcel.into_reader(), length), move |(mut reader, left)| async move {
        if left == 0 {
            return Ok(None);
        }
        let read = move || {
            let portion = reader.take_bytes(PORTION_BYTES.min(left))?;
            Ok(Some((portion, (reader, left.saturating_sub(PORTION_BYTES)))))
        };
        if is_in_memory { read() } else { tokio::task::spawn_blocking(read).await? }
    })
}

pub(crate) async fn receive<T: Cargo + DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    spool: &RealSpool,
) -> io::Result<T> {
    receive_watched(stream, spool, |_| {}).await
}

/// `note_bytes` is called whenever more has come, and is shown the value without its parcels once that is there.
pub(crate) async fn receive_watched<T: Cargo + DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    spool: &RealSpool,
    mut note_bytes: impl FnMut(Option<&T>),
) -> io::Result<T> {
    let (mut value, lengths): Waybill<T> =
        framing::receive_watched(stream, LARGEST_FRAME, || note_bytes(None)).await?;
    let length = lengths.iter().copied().fold(0, usize::saturating_add);
    let mut bytes = Parcel::default();
    for start in (0..length).step_by(PORTION_BYTES) {
        // A worker's state comes in on the thread that sends heartbeats, and fresh pages can be very slow.
        if start > 0 {
            tokio::task::yield_now().await;
        }
        let mut portion =
            Vec::with_capacity(PORTION_BYTES.min(length - start)).limit(PORTION_BYTES.min(length - start));
        while portion.has_remaining_mut() {
            if stream.read_buf(&mut portion).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            note_bytes(Some(&value));
        }
        bytes.append(spool.hold_without_blocking(portion.into_inner()).await?);
    }
    value.parcels().into_iter().zip(lengths).for_each(|(parcel, length)| *parcel = bytes.split_to(length));
    Ok(value)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewarp_checkpoint::Stowed;
    use tidewarp_messages::repair::{Gift, Repair};
    use tidewarp_messages::{Message, ToAgent};

    use super::*;

    struct Lost;

    impl Stowed for Lost {
        fn fetch(&self) -> io::Result<bytes::Bytes> {
            Err(io::ErrorKind::InvalidData.into())
        }
    }

    #[tokio::test]
    async fn a_large_parcel_that_is_always_ready_holds_up_no_heartbeat() {
        let tiles = ToAgent::Tiles(vec![(0, vec![0; 20 * PORTION_BYTES].into())]);
        let (mut wire, mut turns) = (Vec::new(), 0);
        send(&mut wire, Message::ToAgent { epoch: Default::default(), body: tiles }).await.unwrap();
        let spool = RealSpool::new(&std::env::temp_dir(), 1 << 30).unwrap();
        let mut stream = &wire[..];
        let mut receiving = pin!(receive::<Message>(&mut stream, &spool));
        while receiving.as_mut().now_or_never().map(Result::unwrap).is_none() {
            turns += 1;
        }
        assert!(turns >= 19, "the thread's other tasks had {turns} turns");
    }

    /// Its errand would otherwise be given up for silence on a slow link.
    #[tokio::test]
    async fn a_piece_for_a_repair_shows_headway_as_it_comes() {
        let (piece, mut wire, mut notes) = (tidewarp_fixtures::manifest(1, 0).scenario.id, Vec::new(), 0);
        let gift = Gift::Piece(piece, vec![0; 3 * PORTION_BYTES].into());
        send(&mut wire, Message::Repair(Repair::Give { run: piece.history.run, number: 1, gift }))
            .await
            .unwrap();
        let spool = RealSpool::new(&std::env::temp_dir(), 1 << 30).unwrap();
        receive_watched::<Message>(&mut &wire[..], &spool, |it| notes += usize::from(it.is_some()))
            .await
            .unwrap();
        assert!(notes >= 3, "it was noted {notes} times");
    }

    #[tokio::test]
    async fn nobody_is_left_waiting_for_a_portion_that_is_lost() {
        let (mut sender, mut receiver) = tokio::io::duplex(64);
        assert!(pour(&mut sender, Parcel::stowed(Lost, 1)).await.is_err());
        assert!(matches!(receiver.read_u8().now_or_never(), Some(Err(_))));
    }
}
