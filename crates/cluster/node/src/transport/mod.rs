//! Sockets and shared memory, and the frames that cross them. Nothing here knows what a frame means.

mod connection;
pub(crate) mod cork;
pub(crate) mod descriptors;
pub(crate) mod doors;
pub(crate) mod framing;
pub(crate) mod net;
pub(crate) mod parcels;
mod peer_sockets;
pub(crate) mod reading;
pub(crate) mod relay;
pub(crate) mod shared;
pub(crate) mod shared_files;
pub(crate) mod siblings;
pub(crate) mod unauthenticated;
