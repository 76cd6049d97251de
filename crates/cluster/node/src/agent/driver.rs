//! Feeds the agent's state machine, and carries out what it says. Nothing here may block.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use tidewarp_checkpoint::{Address, Manifest};
use tidewarp_kernel::Catalog;
use tidewarp_protocol::{Agent, AgentInput, AgentOutput, Command, Refusal, Swapped};
use tidewarp_register::{Register, Swap};
use tokio::runtime::Handle as Runtime;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::links::Links;
use super::workers::{Pids, Workers};
use crate::RealDisk;

/// When this many wait, those who bring more must wait too, and so sockets fill and senders slow.
const MOST_EVENTS: usize = 1024;
const CPU_REPORT_INTERVAL: Duration = Duration::from_secs(1);

type Question = Box<dyn FnOnce(&Agent) + Send>;

pub(super) enum Event {
    Input(AgentInput),
    FromWorker { generation: u64, input: AgentInput },
    Command(Command, oneshot::Sender<Result<(), Refusal>>),
    Inspect(Question),
}

#[derive(Default)]
pub(crate) struct LinkCounters {
    pub messages_received: Counter,
    pub bytes_sent: Counter,
    pub links_broken: Counter,
}

/// How the rest of the process reaches the state machine.
#[derive(Clone)]
pub(crate) struct Handle {
    events: mpsc::Sender<Event>,
    /// The manifest that was last seen published. It is a hint: answers rest on the record.
    pub published: watch::Sender<Option<Arc<Manifest>>>,
    pub worker_pids: Pids,
    pub traffic: Arc<LinkCounters>,
}

impl Handle {
    pub(super) fn new() -> (Self, mpsc::Receiver<Event>) {
        let (events, inbox) = mpsc::channel(MOST_EVENTS);
        let published = watch::Sender::new(None);
        (Self { events, published, worker_pids: Pids::default(), traffic: Arc::default() }, inbox)
    }

    pub(super) async fn post(&self, event: Event) {
        // The driver ends only with the process.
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
        answer.await.expect("the driver answers every question")
    }
}

/// What the state machine's outputs act on.
pub(super) struct Io {
    pub handle: Handle,
    pub links: Arc<Links>,
    pub workers: Workers,
    pub register: Register,
    pub disk: RealDisk,
    pub catalog: Catalog,
    /// Its blocking threads do the chores and nothing else.
    pub chores: Runtime,
}

pub(super) struct Driver {
    agent: Agent,
    around: Io,
    began: Instant,
    requests: u64,
    unanswered: HashMap<u64, oneshot::Sender<Result<(), Refusal>>>,
    coordinator: Option<Address>,
}

impl Driver {
    /// The agent's clock starts now.
    pub(super) fn new(agent: Agent, around: Io) -> Self {
        Self {
            agent,
            around,
            began: Instant::now(),
            requests: 0,
            unanswered: HashMap::new(),
            coordinator: None,
        }
    }

    pub(super) async fn run(mut self, mut inbox: mpsc::Receiver<Event>) {
        let (mut events, mut cpu_reported) = (Vec::new(), (Duration::ZERO, 0));
        let timer = tokio::time::sleep_until(self.began);
        tokio::pin!(timer);
        loop {
            tokio::select! {
                biased;
                _ = inbox.recv_many(&mut events, MOST_EVENTS) => events.drain(..).for_each(|event| self.take(event)),
                () = &mut timer => {}
            }
            let now = self.began.elapsed();
            if now >= cpu_reported.0 + CPU_REPORT_INTERVAL {
                let (_, before) = std::mem::replace(&mut cpu_reported, (now, tidewarp_process::cpu_ns()));
                self.take(Event::Input(AgentInput::CpuUsed { ns: cpu_reported.1 - before }));
            }
            if now >= self.agent.next_tick() {
                self.agent.tick(self.began.elapsed());
                self.carry_out();
            }
            let deadline = self.began + self.agent.next_tick().min(now + CPU_REPORT_INTERVAL);
            if deadline != timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            if self.agent.coordinator() != self.coordinator.as_ref() {
                self.coordinator = self.agent.coordinator().cloned();
                tracing::info!(coordinator = self.coordinator.as_deref(), "coordinator changed");
            }
        }
    }

    fn take(&mut self, event: Event) {
        let now = self.began.elapsed();
        let input = match event {
            Event::FromWorker { generation, .. } if generation != self.around.workers.generation => return,
            Event::Input(input) | Event::FromWorker { input, .. } => input,
            Event::Command(command, answer) => {
                self.requests += 1;
                self.unanswered.retain(|_, answer| !answer.is_closed());
                self.unanswered.insert(self.requests, answer);
                AgentInput::Command { request: self.requests, command }
            }
            Event::Inspect(look) => return look(&self.agent),
        };
        self.agent.handle(now, input);
        self.carry_out();
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.agent.poll_output() {
            let around = &mut self.around;
            match output {
                AgentOutput::Send { to, message } => {
                    if !around.links.send(&to, message) {
                        around.tell_when_done(async { AgentInput::LinkBroken { peer: to } });
                    }
                }
                AgentOutput::StartWorker(assignment) => around.workers.start(assignment),
                AgentOutput::Order(order) => around.workers.order(&order),
                AgentOutput::StopWorkers => around.workers.stop(),
                AgentOutput::BlockingTask(chore) => {
                    let (disk, catalog) = (around.disk.clone(), around.catalog.clone());
                    let done = around.chores.spawn_blocking(move || chore.run(&disk, &catalog));
                    // The state machine would wait for ever on a chore that panicked. A dead agent is recovered from.
                    around.tell_when_done(async {
                        AgentInput::TaskDone(done.await.unwrap_or_else(|_| std::process::exit(1)))
                    });
                }
                AgentOutput::ReadRegister => {
                    let register = around.register.clone();
                    around.tell_when_done(async move {
                        AgentInput::RegisterRead(register.read().await.map_err(|error| error.to_string()))
                    });
                }
                AgentOutput::SwapRegister { expected, new } => {
                    let register = around.register.clone();
                    around.tell_when_done(async move {
                        AgentInput::RegisterSwapped(match register.swap(expected, new).await {
                            Ok(Swap::Done) => Ok(Swapped::Done),
                            Ok(Swap::Conflict(value)) => Ok(Swapped::Conflict(value)),
                            Err(error) => Err(error.to_string()),
                        })
                    });
                }
                AgentOutput::Answer { request, result } => {
                    if let Some(answer) = self.unanswered.remove(&request) {
                        answer.send(result).ok();
                    }
                }
                AgentOutput::Published(manifest) => {
                    let Manifest { run, id, gvt, outcome, .. } = &*manifest;
                    tracing::info!(%run, id.epoch, id.sequence, gvt, ?outcome, "published");
                    around.handle.published.send_replace(Some(manifest));
                }
            }
        }
    }
}

impl Io {
    fn tell_when_done(&self, work: impl Future<Output = AgentInput> + Send + 'static) {
        let handle = self.handle.clone();
        tokio::spawn(async move { handle.tell(work.await).await });
    }
}
