//! The simulated cluster and its calendar. Each file beside this one plays one part in it.

mod acknowledgements;
mod agents;
mod builds;
mod catalogs;
mod checker;
mod clients;
mod commands;
mod copies;
mod deadly_run;
mod deletions;
mod drains;
mod faults;
mod folder;
mod held_up;
mod ledger;
mod machine;
mod network;
mod operator;
mod other_users;
mod priorities;
mod quiet;
mod register;
mod relays;
mod removals;
mod settings;
mod sharing;
mod sickness;
mod situations;
mod stops;
mod surplus;
mod workers;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use checker::Checker;
use clients::{Client, Question};
use copies::Copies;
use deadly_run::DeadlyRun;
use deletions::Deletions;
use faults::FaultInjector;
use machine::{Life, Machine, MachineId};
use network::{Link, Network};
use operator::Operator;
use other_users::OtherUsers;
use register::{Register, Request};
use relays::{Channel, RelayId, Relays};
use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::RunId;
use tidewarp_kernel::Catalog;
use tidewarp_model::WorkerId;
use tidewarp_model::hash::mix;
use workers::{Pid, Workers};

use crate::calendar::Calendar;
use crate::rng::Rng;
use crate::{Ending, Mark, Plan, Recording, Script, Unscripted, logs};

const RUN: RunId = RunId(0x7e57);
/// No healthy seed comes near this many steps for each machine.
const MOST_STEPS: u64 = 5_000_000;

/// What came of a plan that broke no promise.
#[derive(Debug, Default, PartialEq)]
pub struct Story {
    pub marks: BTreeMap<Mark, u64>,
    pub steps: u64,
    pub lasted: Duration,
    /// When the register first said so.
    pub finished_at: Option<Duration>,
    /// A hash of the time of every step.
    pub fingerprint: u64,
}

/// Panics if a promise is broken. With `narrates`, it prints the plan and all that happens.
pub fn simulate(plan: Plan, script: &mut dyn Script, narrates: bool) -> Story {
    let mut world = World::new(plan, script, narrates);
    world.run();
    Story { lasted: world.now, ..world.story }
}

/// Gives what each agent that is alive at the end has been given.
pub fn record(plan: Plan) -> Vec<Recording> {
    record_with(plan, &mut Unscripted)
}

pub fn record_with(plan: Plan, script: &mut dyn Script) -> Vec<Recording> {
    let mut world = World { records: true, ..World::new(plan, script, false) };
    world.run();
    world.machines.into_iter().filter_map(|machine| machine.agent?.recording).collect()
}

enum Event {
    Boot(MachineId),
    Tick(Life),
    Input(Life, Box<AgentInput>),
    BlockingTask(Life),
    Link(Link),
    Channel(Channel),
    Relay(RelayId),
    Posts(Pid),
    /// The frames that a script holds up, by receiver and sender.
    HeldFrames(Pid, WorkerId),
    Orders(Pid),
    Notices(Pid),
    Work(Pid),
    Register(Request),
    Ask(usize),
    Read(Question),
    Answer(Question),
    /// The plan's fault of this number.
    Strike(usize),
    /// Until this time.
    Steal(MachineId, Duration),
    /// Likewise.
    Restart(MachineId, Duration),
    Review,
}

struct World<'a> {
    plan: Plan,
    script: &'a mut dyn Script,
    catalog: Catalog,
    now: Duration,
    calendar: Calendar<Event>,
    rng: Rng,
    machines: Vec<Machine>,
    workers: Workers,
    network: Network,
    relays: Relays,
    register: Register,
    clients: [Client; 2],
    operator: Operator,
    other_users: OtherUsers,
    held_up: held_up::HeldUp,
    deletions: Deletions,
    deadly_run: DeadlyRun,
    injector: FaultInjector,
    checker: Checker,
    copies: Copies,
    ledger: ledger::Ledger,
    surplus: surplus::Surplus,
    priorities: priorities::Priorities,
    story: Story,
    ending: Option<Ending>,
    narrates: bool,
    records: bool,
}

impl<'a> World<'a> {
    fn new(plan: Plan, script: &'a mut dyn Script, narrates: bool) -> Self {
        let (scenario, simulation) = (plan.subject.scenario.clone(), plan.subject.simulation.clone());
        let deadly_run = DeadlyRun::default();
        let trap = deadly_run.trap();
        let catalog: Catalog = Arc::new(move |asked| {
            if trap(asked) {
                return Ok(simulation.clone());
            }
            assert_eq!(*asked, scenario, "the scenario has changed");
            Ok(simulation.clone())
        });
        let mut rng = Rng::new(plan.seed);
        Self {
            script,
            catalog,
            now: Duration::ZERO,
            calendar: Calendar::new(),
            machines: Vec::new(),
            workers: Workers::new(),
            network: Network::new(&mut rng),
            relays: Relays::new(&mut rng),
            rng,
            register: Register::default(),
            clients: [(); 2].map(|()| Client::new(&plan.subject.truth.spec)),
            operator: Operator::new(&plan),
            other_users: OtherUsers::default(),
            held_up: Default::default(),
            deletions: Deletions::default(),
            deadly_run,
            injector: FaultInjector::default(),
            checker: Checker::default(),
            copies: Copies::default(),
            ledger: ledger::Ledger::default(),
            surplus: Default::default(),
            priorities: Default::default(),
            story: Story::default(),
            ending: None,
            narrates,
            records: false,
            plan,
        }
    }

    fn run(&mut self) {
        logs::listen();
        self.narrate(format_args!("{}", self.plan));
        (0..self.plan.cluster.machines).for_each(|_| self.add_machine());
        (0..self.clients.len()).for_each(|client| self.after(Duration::ZERO, Event::Ask(client)));
        self.after(Duration::ZERO, Event::Review);
        self.give_next_errand();
        while self.ending.is_none() {
            self.step();
        }
    }

    fn step(&mut self) {
        let (now, event) = self.calendar.take_next().expect("the operator is always due to look again");
        self.now = now;
        self.story.steps += 1;
        self.story.fingerprint = mix(self.story.fingerprint ^ now.as_nanos() as u64);
        assert!(self.story.steps < MOST_STEPS * self.machines.len() as u64, "the cluster is spinning");

        let paused_until = self.paused_until(&event);
        if now < paused_until {
            // It looks again every so often, in case the process has been killed and another has taken its place.
            let delay = (paused_until - now).min(Duration::from_millis(500)) + self.rng.millis(0..2);
            return self.after(delay, event);
        }
        match event {
            Event::Boot(machine) => self.boot(machine),
            Event::Tick(life) => self.tick(life),
            Event::Input(life, input) => self.input(life, *input),
            Event::BlockingTask(life) => self.do_task(life),
            Event::Link(link) => self.deliver_message(link),
            Event::Channel(channel) => self.deliver_batch(channel),
            Event::Relay(relay) => self.turn_relay(relay),
            Event::Posts(pid) => self.deliver_post(pid),
            Event::HeldFrames(pid, from) => self.deliver_held_frame(pid, from),
            Event::Orders(pid) => self.deliver_order(pid),
            Event::Notices(pid) => self.deliver_notice(pid),
            Event::Work(pid) => self.work(pid),
            Event::Register(request) => self.serve(request),
            Event::Ask(client) => self.ask(client),
            Event::Read(question) => self.read_for(question),
            Event::Answer(question) => self.answer(question),
            Event::Strike(number) => self.strike(number),
            Event::Steal(machine, until) => self.steal_time(machine, until),
            Event::Restart(machine, until) => self.restart_again(machine, until),
            Event::Review => self.review(),
        }
    }

    /// Whatever is due for a paused process waits until it wakes.
    fn paused_until(&self, event: &Event) -> Duration {
        let machine = match event {
            Event::Tick(life) | Event::Input(life, _) | Event::BlockingTask(life) => life.machine,
            Event::Link(link) => link.to,
            Event::Notices(pid) if self.workers[*pid].is_frozen => return self.worker_wakes_at(*pid),
            Event::Notices(pid) => self.workers[*pid].machine,
            Event::Read(question) | Event::Answer(question) => question.agent.machine,
            Event::Orders(pid) | Event::Work(pid) => return self.worker_wakes_at(*pid),
            Event::Channel(channel) => channel.machine,
            Event::Relay(relay) => self.relays[*relay].agent.machine,
            _ => return Duration::ZERO,
        };
        let Machine { agent, starved_until, .. } = &self.machines[machine];
        agent.as_ref().map_or(Duration::ZERO, |agent| agent.paused_until.max(self.next_slice(*starved_until)))
    }

    fn worker_wakes_at(&self, pid: Pid) -> Duration {
        if self.workers[pid].is_frozen && self.workers[pid].state.is_some() {
            return self.now + Duration::from_millis(50);
        }
        self.workers[pid].paused_until.max(self.next_slice(self.workers[pid].starved_until))
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.calendar.add(self.now + delay, event);
    }

    /// Keeps a stream's place in the calendar, if it has more to deliver.
    fn follow_on(&mut self, due: Option<Duration>, event: Event) {
        if let Some(due) = due {
            self.calendar.add(due.max(self.now), event);
        }
    }

    fn mark(&mut self, mark: Mark) {
        self.mark_times(mark, 1);
    }

    fn mark_times(&mut self, mark: Mark, times: u64) {
        if times > 0 {
            *self.story.marks.entry(mark).or_default() += times;
            self.script.reached(mark);
            self.aim_at(mark);
        }
    }

    fn end(&mut self, ending: Ending) {
        self.narrate(format_args!("the end: {ending:?}"));
        self.mark(Mark::Ended(ending));
        self.ending = Some(ending);
    }

    fn narrate(&self, what: fmt::Arguments) {
        if self.narrates {
            println!("{:10.6} {what}", self.now.as_secs_f64());
        }
    }
}
