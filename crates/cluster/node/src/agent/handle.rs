//! How the rest of the process reaches the agent's state machine.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use prometheus_client::metrics::counter::Counter;
use tidewarp_agent::{Agent, AgentInput};
use tidewarp_catalog::Date;
use tidewarp_checkpoint::{EpochId, Manifest};
use tidewarp_messages::{Command, Refusal};
use tidewarp_model::WorkerId;
use tokio::sync::{mpsc, oneshot, watch};

use super::recent_parts::RecentParts;
use crate::os::spool::RealSpool;

/// When this many wait, those who bring more must wait too, and so sockets fill and senders slow.
pub(crate) const MOST_EVENTS: usize = 1024;

type Question = Box<dyn FnOnce(&Agent) + Send>;

pub(crate) enum Event {
    Input(AgentInput),
    Command(Command, oneshot::Sender<Result<(), Refusal>>),
    Inspect(Question),
}

#[derive(Default)]
pub(crate) struct LinkCounters {
    pub messages_received: Counter,
    pub bytes_sent: Counter,
    pub links_broken: Counter,
}

#[derive(Clone)]
pub(crate) struct Handle {
    events: mpsc::Sender<Event>,
    /// The manifest that was last seen published. It is a hint: answers rest on the record.
    pub published: watch::Sender<Option<Arc<Manifest>>>,
    pub recent_parts: watch::Sender<RecentParts>,
    pub worker_pids: Pids,
    pub date: PastDate,
    pub traffic: Arc<LinkCounters>,
    /// For the parcels of what it is told.
    pub spool: RealSpool,
}

impl Handle {
    pub(crate) fn new(spool: RealSpool) -> (Self, mpsc::Receiver<Event>) {
        let (events, inbox) = mpsc::channel(MOST_EVENTS);
        let published = watch::Sender::new(None);
        (
            Self {
                events,
                published,
                recent_parts: watch::Sender::default(),
                worker_pids: Pids::default(),
                date: PastDate::default(),
                traffic: Arc::default(),
                spool,
            },
            inbox,
        )
    }

    pub(crate) async fn post(&self, event: Event) {
        self.events.send(event).await.ok();
    }

    pub(crate) async fn tell(&self, input: AgentInput) {
        self.post(Event::Input(input)).await;
    }

    pub(crate) async fn command(&self, command: Command) -> Result<(), Refusal> {
        let (sender, answer) = oneshot::channel();
        self.post(Event::Command(command, sender)).await;
        answer.await.unwrap_or(Err(Refusal::NotCoordinator))
    }

    /// Looks at the state machine between two of its steps.
    pub(crate) async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Agent) -> T + Send + 'static,
    ) -> T {
        let (sender, answer) = oneshot::channel();
        self.post(Event::Inspect(Box::new(|agent| drop(sender.send(look(agent)))))).await;
        // If the driver has ended, so will the asker.
        if let Ok(answer) = answer.await { answer } else { std::future::pending().await }
    }
}

/// A date that the register is known to have reached.
#[derive(Clone, Default)]
pub(crate) struct PastDate(watch::Sender<Date>);

impl PastDate {
    pub(crate) fn get(&self) -> Date {
        *self.0.borrow()
    }

    pub(crate) fn advance(&self, to: Date) {
        self.0.send_if_modified(|known| !known.follows(to) && std::mem::replace(known, to) != to);
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Date> {
        self.0.subscribe()
    }
}

/// The process ids of the workers that are running.
#[derive(Clone, Default)]
pub(crate) struct Pids(Arc<Mutex<BTreeMap<u32, (EpochId, WorkerId)>>>);

impl Pids {
    pub(crate) fn lock(&self) -> MutexGuard<'_, BTreeMap<u32, (EpochId, WorkerId)>> {
        self.0.lock().expect("nothing panics while holding the lock")
    }

    pub(crate) fn list(&self, pid: u32, epoch: EpochId, worker: WorkerId) -> ListedPid {
        self.lock().insert(pid, (epoch, worker));
        ListedPid { list: self.clone(), pid }
    }
}

/// Takes its id off the list when it is dropped.
pub(crate) struct ListedPid {
    list: Pids,
    pid: u32,
}

impl Drop for ListedPid {
    fn drop(&mut self) {
        self.list.lock().remove(&self.pid);
    }
}
