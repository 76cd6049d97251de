//! Reading from a socket that does not block.

use std::io;

/// Reads all that a socket has. A read that leaves room in the buffer shows that without a further call, unless the
/// peer has `closed` and the end of the stream is still to be met.
pub(crate) fn drain(
    socket: &mut impl io::Read,
    buffer: &mut [u8],
    closed: bool,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    loop {
        let count = match socket.read(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            count => count?,
        };
        take(&buffer[..count])?;
        if count < buffer.len() && !closed {
            return Ok(());
        }
    }
}
