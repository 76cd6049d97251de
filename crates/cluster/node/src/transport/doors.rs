//! How a connection to the agent's port gets to the relay of its epoch.
//!
//! The dialler names the epoch before TLS begins. That proves nothing, and only chooses which relay is to check its certificate.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpStream;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};

use tidewarp_checkpoint::{EpochId, Lineage};
use tokio::io::AsyncReadExt;

use super::shared::{Segment, Signal};

/// Any more are closed, and an honest dialler tries again.
const MOST_WAITING: usize = 128;

#[derive(Clone, Default)]
pub(crate) struct Doors(Arc<Mutex<BTreeMap<EpochId, Door>>>);

struct Door {
    callers: SyncSender<TcpStream>,
    segment: Arc<Segment>,
}

impl Doors {
    pub(crate) const FIRST_BYTE: u8 = 0xf2;

    pub(super) fn preamble(epoch: EpochId) -> Vec<u8> {
        [&[Self::FIRST_BYTE][..], &epoch.number.to_be_bytes(), &epoch.lineage.0.to_be_bytes()].concat()
    }

    /// The relay is woken through the segment for each caller.
    pub(crate) fn open(&self, epoch: EpochId, segment: Arc<Segment>) -> Receiver<TcpStream> {
        let (callers, receiver) = sync_channel(MOST_WAITING);
        self.all().insert(epoch, Door { callers, segment });
        receiver
    }

    pub(crate) fn close(&self, epoch: EpochId) {
        self.all().remove(&epoch);
    }

    /// Takes a connection that begins with [`Self::FIRST_BYTE`].
    pub(crate) async fn show_in(&self, mut socket: tokio::net::TcpStream) -> io::Result<()> {
        socket.read_u8().await?;
        let epoch = EpochId { number: socket.read_u32().await?, lineage: Lineage(socket.read_u32().await?) };
        if let Some(Door { callers, segment }) = self.all().get(&epoch) {
            callers.try_send(socket.into_std()?).ok();
            segment.signal(segment.layout.relay(), Signal::Orders);
        }
        Ok(())
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<EpochId, Door>> {
        self.0.lock().expect("nothing panics while holding the lock")
    }
}
