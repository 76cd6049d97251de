//! Every stream between two processes is a series of frames: a length, then that many bytes.

use std::io::{self, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

pub(crate) const HEADER_BYTES: usize = 8;
/// The limit for a peer that has proved who it is.
pub(crate) const LARGEST_FRAME: usize = 16 << 30;
/// The limit for the frame in which it says so.
pub(crate) const LARGEST_GREETING: usize = 1024;
/// Larger frames are encoded and decoded on another thread.
const QUICK_BYTES: usize = 128 << 10;
/// A larger frame is encoded in portions as it is sent, which holds a thread for that long.
const HUGE_BYTES: usize = 16 << 20;
const PORTION_BYTES: usize = 1 << 20;

pub(crate) fn header(length: usize) -> [u8; HEADER_BYTES] {
    (length as u64).to_le_bytes()
}

pub(crate) fn length(header: [u8; HEADER_BYTES], limit: usize) -> io::Result<usize> {
    let length = usize::try_from(u64::from_le_bytes(header)).ok().filter(|&length| length <= limit);
    length.ok_or_else(|| io::Error::other("a frame is too long"))
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_io(value, header(0).to_vec()).expect("every message can be encoded");
    let header = header(frame.len() - HEADER_BYTES);
    frame[..HEADER_BYTES].copy_from_slice(&header);
    frame
}

pub(crate) fn wrap(bytes: &[u8]) -> Vec<u8> {
    [&header(bytes.len()), bytes].concat()
}

pub(crate) fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(frame).map_err(io::Error::other)
}

/// Blocks until a whole frame has come.
pub(crate) fn wait_for(stream: &mut impl io::Read) -> io::Result<Vec<u8>> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header)?;
    let mut frame = vec![0; length(header, LARGEST_FRAME)?];
    stream.read_exact(&mut frame).map(|()| frame)
}

/// [`encode`] for a task, whose thread has others to serve.
pub(crate) async fn encode_without_blocking(value: impl Serialize + Send + 'static) -> io::Result<Vec<u8>> {
    if postcard::to_io(&value, Allowance(QUICK_BYTES)).is_ok() {
        Ok(encode(&value))
    } else {
        Ok(tokio::task::spawn_blocking(move || encode(&value)).await?)
    }
}

/// Writes a frame, without flushing, and gives its length. A huge one is never in memory whole, since it may go to many at once.
pub(crate) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    value: impl Serialize + Send + 'static,
) -> io::Result<usize> {
    let (portions, mut queue) = mpsc::channel(2);
    if postcard::to_io(&value, Allowance(QUICK_BYTES)).is_ok() {
        portions.try_send(encode(&value)).expect("it has room");
        drop(portions);
    } else {
        tokio::task::spawn_blocking(move || encode_in_portions(&value, Portions(portions)));
    }
    let mut length = 0;
    while let Some(portion) = queue.recv().await {
        stream.write_all(&portion).await?;
        length += portion.len();
    }
    Ok(length)
}

/// Fails only if the portions are no longer wanted.
fn encode_in_portions(value: &impl Serialize, portions: Portions) -> io::Result<()> {
    let length = postcard::experimental::serialized_size(value).expect("every message can be encoded");
    if length <= HUGE_BYTES {
        return portions.0.blocking_send(encode(value)).map_err(io::Error::other);
    }
    let mut writer = io::BufWriter::with_capacity(PORTION_BYTES, portions);
    writer.write_all(&header(length))?;
    postcard::to_io(value, writer).map_err(io::Error::other)?.flush()
}

struct Portions(mpsc::Sender<Vec<u8>>);

impl io::Write for Portions {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let portion = &bytes[..bytes.len().min(PORTION_BYTES)];
        self.0.blocking_send(portion.into()).map(|()| portion.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Fails once it has been given this many bytes, which tells a large value without walking through all of it.
struct Allowance(usize);

impl io::Write for Allowance {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 = self.0.checked_sub(bytes.len()).ok_or(io::ErrorKind::WriteZero)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) async fn receive<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<T> {
    receive_watched(stream, limit, || {}).await
}

/// Calls `note_bytes` whenever more of the frame has come.
pub(crate) async fn receive_watched<T: DeserializeOwned + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    limit: usize,
    note_bytes: impl FnMut(),
) -> io::Result<T> {
    let frame = receive_frame(stream, limit, note_bytes).await?;
    if frame.len() <= QUICK_BYTES {
        decode(&frame)
    } else {
        tokio::task::spawn_blocking(move || decode(&frame)).await?
    }
}

pub(crate) async fn receive_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<Vec<u8>> {
    receive_frame(stream, limit, || {}).await
}

async fn receive_frame(
    stream: &mut (impl AsyncRead + Unpin),
    limit: usize,
    mut note_bytes: impl FnMut(),
) -> io::Result<Vec<u8>> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let length = length(header, limit)?;
    let mut frame = Vec::new();
    frame.try_reserve_exact(length)?;
    let mut body = stream.take(length as u64);
    while frame.len() < length {
        if body.read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        note_bytes();
    }
    Ok(frame)
}

/// Cuts frames out of bytes that come in any portions. It holds memory only while a frame is incomplete.
#[derive(Default)]
pub(crate) struct Splitter {
    /// The start of a frame, with its header.
    partial: Vec<u8>,
}

impl Splitter {
    pub(crate) fn buffered_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Takes from `bytes` up to the end of the next frame, and hands the frame over if it is then whole.
    pub(crate) fn advance(
        &mut self,
        bytes: &mut &[u8],
        limit: usize,
        deliver: impl FnOnce(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let wanted = |start: &[u8]| match start.first_chunk() {
            Some(&header) => length(header, limit).map(|length| HEADER_BYTES + length),
            None => Ok(HEADER_BYTES),
        };
        if self.partial.is_empty()
            && let Some(frame) = bytes.split_off(..wanted(bytes)?)
        {
            return deliver(&frame[HEADER_BYTES..]);
        }
        loop {
            let missing = wanted(&self.partial)? - self.partial.len();
            if missing == 0 {
                return deliver(&std::mem::take(&mut self.partial)[HEADER_BYTES..]);
            }
            if bytes.is_empty() {
                return Ok(());
            }
            self.partial.try_reserve_exact(missing)?;
            let (taken, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.extend_from_slice(taken);
            *bytes = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll};

    use super::*;

    fn split(stream: &[u8], portion: usize, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let (mut splitter, mut frames) = (Splitter::default(), Vec::new());
        for mut bytes in stream.chunks(portion) {
            while !bytes.is_empty() {
                splitter.advance(&mut bytes, limit, |frame| {
                    frames.push(frame.to_vec());
                    Ok(())
                })?;
            }
        }
        assert_eq!(splitter.partial.capacity(), 0);
        Ok(frames)
    }

    #[tokio::test]
    async fn a_frame_of_any_size_arrives_as_it_was_sent() {
        for length in [9, QUICK_BYTES, HUGE_BYTES + 9] {
            let (value, mut stream) = ((1u8, "x".repeat(length), 2u8), Vec::new());
            assert_eq!(send(&mut stream, value.clone()).await.unwrap(), stream.len());
            assert!(stream == encode(&value));
        }
    }

    #[tokio::test]
    async fn a_huge_frame_is_never_in_memory_whole() {
        struct LongestWrite(usize);
        impl AsyncWrite for LongestWrite {
            fn poll_write(
                mut self: Pin<&mut Self>,
                _: &mut Context,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                self.0 = self.0.max(bytes.len());
                Poll::Ready(Ok(bytes.len()))
            }

            fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
                Poll::Ready(Ok(()))
            }

            fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
                Poll::Ready(Ok(()))
            }
        }
        let mut stream = LongestWrite(0);
        send(&mut stream, "x".repeat(HUGE_BYTES + 9)).await.unwrap();
        assert!(stream.0 <= PORTION_BYTES, "{} bytes were written at once", stream.0);
    }

    #[test]
    fn frames_survive_every_way_of_portioning_and_oversized_ones_are_refused() {
        let frames = [vec![], vec![1], vec![7; 40], vec![], (0..9).collect()];
        let stream = frames.iter().flat_map(|frame| [&header(frame.len())[..], frame].concat());
        let stream: Vec<u8> = stream.collect();
        for portion in 1..=stream.len() {
            assert_eq!(split(&stream, portion, 40).unwrap(), frames);
            assert!(split(&stream, portion, 39).is_err());
        }
    }
}
