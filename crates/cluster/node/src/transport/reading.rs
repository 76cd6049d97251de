//! Reading from a socket that does not block.

use std::io;

/// Reads once, and says whether the socket may have more. A read that leaves room in the buffer shows that it has not,
/// unless the peer has `closed` and the end of the stream is still to be met.
pub(crate) fn read_once(
    socket: &mut impl io::Read,
    buffer: &mut [u8],
    closed: bool,
    take: impl FnOnce(&[u8]) -> io::Result<()>,
) -> io::Result<bool> {
    let count = match socket.read(buffer) {
        Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
        count => count?,
    };
    take(&buffer[..count])?;
    Ok(count == buffer.len() || closed)
}
