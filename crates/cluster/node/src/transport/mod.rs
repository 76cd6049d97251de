//! Sockets, and the frames that cross them. Nothing here knows what a frame means.

mod connection;
pub(crate) mod drain;
pub(crate) mod framing;
pub(crate) mod net;
pub(crate) mod peer_sockets;
pub(crate) mod unauthenticated;
