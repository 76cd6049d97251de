//! What the operating system offers on this machine.

pub(crate) mod disk;
pub(crate) mod host_sample;
