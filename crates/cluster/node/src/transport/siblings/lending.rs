//! A computer's head has one segment for each epoch, and lends it to its siblings.
//!
//! It is made for whoever asks first, so nobody waits while the head fetches its own tiles.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};

use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_credentials::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::OnceCell;

use super::hatch::{self, Hatch};
use crate::transport::shared::{Layout, Segment};

#[derive(Clone, Default)]
pub(crate) struct Lender(Arc<Mutex<BTreeMap<EpochId, Weak<Segment>>>>);

/// An agent's hold on the segment of its workers.
pub(crate) enum Lease {
    Own(Arc<Segment>),
    Borrowed(Box<Loan>),
}

pub(crate) struct Loan {
    head: Address,
    hatch: Hatch,
    request: (EpochId, Layout),
    /// The head keeps the segment while the socket is open.
    granted: OnceCell<(Arc<Segment>, UnixStream)>,
}

fn hatch_of(incarnation: u64, credentials: &Credentials) -> Hatch {
    Hatch::new(&format!("agent {incarnation}"), credentials)
}

impl Lender {
    /// For the agent with this incarnation.
    pub(crate) fn open(&self, incarnation: u64, credentials: &Credentials) -> io::Result<()> {
        let (hatch, lender) = (hatch_of(incarnation, credentials), self.clone());
        let listener = hatch.open()?;
        tokio::spawn(
            async move { hatch.serve(&listener, async move |caller| lender.lend(caller).await).await },
        );
        Ok(())
    }

    /// The first to ask decides whether it is crowded.
    pub(crate) fn segment(&self, epoch: EpochId, layout: Layout) -> io::Result<Arc<Segment>> {
        let mut all = self.0.lock().expect("nothing panics while holding the lock");
        all.retain(|_, it| it.strong_count() > 0);
        let segment = all
            .get(&epoch)
            .and_then(Weak::upgrade)
            .map_or_else(|| Segment::create(layout).map(Arc::new), Ok)?;
        all.insert(epoch, Arc::downgrade(&segment));
        Ok(segment)
    }

    async fn lend(&self, mut caller: UnixStream) -> io::Result<()> {
        let mut request = vec![0; caller.read_u8().await?.into()];
        caller.read_exact(&mut request).await?;
        let (epoch, layout) = postcard::from_bytes(&request).map_err(io::Error::other)?;
        let segment = self.segment(epoch, layout)?;
        caller.write_u8(segment.layout.is_crowded.into()).await?;
        hatch::hand_over(&caller, segment.descriptors()).await?;
        caller.read_u8().await.map(drop)
    }
}

impl Lease {
    pub(crate) fn borrowed(
        head: Address,
        incarnation: u64,
        epoch: EpochId,
        layout: Layout,
        credentials: &Credentials,
    ) -> Self {
        let hatch = hatch_of(incarnation, credentials);
        Self::Borrowed(Loan { head, hatch, request: (epoch, layout), granted: OnceCell::new() }.into())
    }

    /// It waits as long as the head is paused, which is for the coordinator to find. If it fails, it gives the head.
    pub(crate) async fn segment(&self) -> Result<&Arc<Segment>, Address> {
        match self {
            Self::Own(segment) => Ok(segment),
            Self::Borrowed(loan) => match loan.granted.get_or_try_init(|| loan.ask()).await {
                Ok((segment, _)) => Ok(segment),
                Err(error) => {
                    tracing::warn!(%error, "cannot share memory with {}", loan.head);
                    Err(loan.head.clone())
                }
            },
        }
    }

    /// Once it has one.
    pub(crate) fn held(&self) -> Option<&Arc<Segment>> {
        match self {
            Self::Own(segment) => Some(segment),
            Self::Borrowed(loan) => loan.granted.get().map(|(segment, _)| segment),
        }
    }
}

impl Loan {
    async fn ask(&self) -> io::Result<(Arc<Segment>, UnixStream)> {
        let (mut socket, request) = (self.hatch.call().await?, tidewarp_messages::encode(&self.request));
        socket.write_all(&[&[request.len() as u8], &request[..]].concat()).await?;
        let layout = Layout { is_crowded: socket.read_u8().await? != 0, ..self.request.1 };
        Ok((Segment::open(layout, hatch::take(&socket).await?)?.into(), socket))
    }
}
