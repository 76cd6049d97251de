//! All that a seed decides before anything runs: the scenario, the cluster, the settings and the faults.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewarp_balance::{Metric, Placement};
use tidewarp_checkpoint::{Pacing, Priority, Settings};
use tidewarp_model::ModelSpec;

use crate::Mark;
use crate::case::seconds;
use crate::models::{Subject, TIGHT_MEMORY};
use crate::rng::Rng;

/// Every seed that is a multiple of this has 600 workers on 100 machines.
pub const FULL_SIZE_EVERY: u64 = 5000;

/// Tests and planted bugs rely on the plans of the seeds up to this one, so `Plan::add_rarities` leaves them alone.
pub const LAST_PINNED_SEED: u64 = 20_000;

/// From this seed to the next, several agents share each computer.
pub const FIRST_SEED_OF_COMPUTERS: u64 = 500_000_000_001;
/// The plans from this seed on drain machine after machine, with runs in every state.
pub const FIRST_SEED_OF_DRAINS: u64 = 1_000_000_000_001;
/// From this one on, the machines' clocks are wrong, and only one plan in three has so many drains.
pub const FIRST_SEED_OF_CLOCKS: u64 = 2_000_000_000_001;
/// From this one on, another plan in three has commands that are held up.
pub const FIRST_SEED_OF_HELD_UP_COMMANDS: u64 = 3_000_000_000_001;
/// From this one to the next, commands name single settings, and deletions are held up.
pub const FIRST_SEED_OF_SETTINGS: u64 = 3_500_000_000_001;
/// From this one to the next, the watched run outranks the others, or they outrank it.
pub const FIRST_SEED_OF_PRIORITIES: u64 = 4_000_000_000_001;
/// From this one on, several runs each have a small part of a cluster, and so enrol only a few of its machines.
pub const FIRST_SEED_OF_SMALL_RUNS: u64 = 9_000_000_000_001;

/// Lock-step takes a round for every lookahead, so it is drawn only if a typical delay has no more than this many.
const MOST_LOCK_STEPS: u64 = 100;

pub struct Plan {
    /// For the chances that are left: every delay, and each fault's victim and length.
    pub seed: u64,
    pub subject: Subject,
    pub settings: Settings,
    pub cluster: Cluster,
    pub faults: Vec<PlannedFault>,
    /// Runs that are submitted and cancelled before the one that is watched, and before any fault.
    pub earlier_runs: u64,
    /// Runs that are submitted after those and left to run, so that the watched one waits for an allotment of the machines.
    pub runs_ahead: u64,
    /// Whether the other runs must end too, before the seed does.
    pub awaits_other_runs: bool,
    /// 0 if the agents name none.
    pub zones: usize,
    /// What two in three of the other runs ask for, if not what the watched one does.
    pub other_copies: Option<u32>,
}

/// The durations are usual ones. Machines differ, and each use varies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub machines: usize,
    /// By machine, the computer that its agent is on. Any further machine has one to itself.
    #[serde(default)]
    pub computers: Vec<usize>,
    pub cores: u32,
    pub memory_bytes: u64,
    #[serde(with = "seconds")]
    pub latency: Duration,
    #[serde(with = "seconds")]
    pub task_time: Duration,
    /// How much later a worker's clock is each time that it looks.
    #[serde(with = "seconds")]
    pub work_time: Duration,
}

/// A fault, and when it strikes, counting from the one before it.
#[derive(Clone, Copy, Debug)]
pub struct PlannedFault {
    /// Aims it at a delicate moment. It strikes all the same if that does not come.
    pub after: Option<Mark>,
    pub delay: Duration,
    pub fault: Fault,
    /// If not, it strikes at the closing cut at the latest.
    pub may_follow_finish: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fault {
    SlowNetwork,
    /// All that one machine sends or is sent comes later and later, up to two seconds, with no gap. It is never drawn.
    DistantMachine,
    SlowDisk,
    BrokenLink,
    BrokenChannel,
    /// One machine from all others and from the register.
    Isolation,
    /// One machine from all others, but not from the register.
    CutFromPeers,
    Split,
    OneWaySplit,
    /// Between two machines that both still reach the rest.
    PartialPartition,
    CutFromRegister,
    RegisterDown,
    /// Requests time out, and swaps may land later.
    FlakyRegister,
    FreshRegister,
    PausedWorker,
    PausedAgent,
    PausedMachine,
    /// If the fault is a long one, every worker that the machine starts dies too.
    KilledWorker,
    KilledAgent,
    PowerCut,
    PowerCutOnAll,
    OldDisk,
    EmptyDisk,
    CorruptFiles,
    FullDisk,
    DestroyedMachine,
    /// Every holder of one piece loses its disk.
    LostPiece,
    NewMachine,
    Cancel,
    Resume,
    /// Somebody else submits a run, which is queued or runs beside the watched one.
    OtherRun,
    /// An agent is restarted on a build that no other runs, and later on the usual one.
    OtherBuild,
    /// Two agents are, on the same one, so that they have enough disks for a run of their own.
    OtherBuildOnTwo,
    /// The record is of a version that no agent reads, until the operator puts the old one back or deletes it.
    UnknownRecord,
    /// A machine is down for a minute, or until a blackout.
    LongAbsence,
    /// A power cut on all machines and the register, after which one machine that was up is slow to boot.
    Blackout(Disks),
    /// Somebody submits another scenario under the run's id.
    ReusedId,
    /// Somebody deletes one of the other runs, and asks until that is acknowledged or refused.
    Deletion,
    /// Somebody submits a run whose model ends the agent that builds it, and asks until that is refused.
    DeadlyRun,
    /// Every worker that a machine starts dies.
    DyingWorkers,
    /// Writes never finish, though reads do.
    HungDisk,
    /// One process runs for 2% of the time.
    StarvedWorker,
    /// So do a machine's agent and all its workers, old and new.
    StarvedMachine,
    /// No fault at all: one of the model's events takes seconds.
    LongEvent,
    /// A power cut on every machine in one zone.
    ZoneOutage,
    /// Pieces are damaged behind the file system's back, so that only reading them shows it.
    BitRot,
    /// Between all machines, 20 ms of delay, and one packet in a hundred is lost and sent again.
    LossyNetwork,
    /// No fault either: other tenants take a quarter of a machine's time, in pauses of up to a fifth of a second.
    StolenTime,
    /// One file is removed from under a living agent, or some, or all.
    VanishedFiles,
    /// Every worker that starts outside one zone dies, while the agents and disks there are well.
    DyingZones,
    /// An agent is killed every few seconds.
    RestartingAgent,
    /// Reads of some or all of a disk's files fail, and perhaps its listings too. Nothing is lost.
    ReadErrors,
    /// The same on every disk.
    ReadErrorsOnAll,
    /// A cancel or a resumption arrives once more, after a later one has been acknowledged.
    LateCommand,
    /// Every worker of a run that a machine starts dies, though its trials pass.
    DoomedWorkers,
    /// Nothing reaches a machine's port, though it can reach the others.
    FilteredPort,
    /// Somebody cancels one of the other runs, or resumes one, and asks until that is acknowledged or refused.
    OtherCancel,
    OtherResume,
    /// The run is resumed with more copies than it was submitted with, or fewer.
    ResumeWithOtherCopies,
    /// The register can be read but takes no write, as when the record is too large for it.
    FullRegister,
    /// No machine has the memory for two runs, and each kills the workers of the later. It is never drawn.
    ScarceMemory,
    /// No fault: a machine is drained, and is destroyed as soon as it is told that it can go. If that takes too long, the
    /// drain is undone.
    Drain,
    /// A cancel or a resumption of the run gets its ticket, and is then held up.
    HeldUpCommand,
    /// All that are held up arrive.
    CommandArrives,
    /// Another run is submitted and cancelled at once, while one try of its submission is held up.
    CalledOff,
    /// The run is resumed with one or two settings, such as a hold, and the rest are left out.
    ResumeWithFewSettings,
    /// The deletion of one of the other runs gets its ticket, and is sent only when the fault ends.
    HeldUpDeletion,
}

/// What a blackout does to the disks of the machines that were up, but for the slow one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disks {
    Intact,
    Old,
    Empty,
}

impl Fault {
    pub const OF_UPGRADES: [Self; 2] = [Self::OtherBuild, Self::UnknownRecord];

    pub const OF_SICKNESS: [Self; 5] =
        [Self::DyingWorkers, Self::HungDisk, Self::StarvedWorker, Self::StarvedMachine, Self::LongEvent];

    pub const OF_COPIES: [Self; 3] = [Self::VanishedFiles, Self::DyingZones, Self::RestartingAgent];

    #[rustfmt::skip]
    pub const ALL: [Self; 30] = {
        use Fault::*;
        [
            SlowNetwork, SlowDisk, BrokenLink, BrokenChannel, Isolation, CutFromPeers, Split, OneWaySplit, PartialPartition,
            CutFromRegister, RegisterDown, FlakyRegister, FreshRegister, PausedWorker, PausedAgent, PausedMachine,
            KilledWorker, KilledAgent, PowerCut, PowerCutOnAll, OldDisk, EmptyDisk, CorruptFiles, FullDisk,
            DestroyedMachine, LostPiece, NewMachine, Cancel, Resume, OtherRun,
        ]
    };
}

impl Plan {
    /// The plain plan, and now and then what chance would seldom bring together.
    pub fn draw(seed: u64) -> Self {
        let (mut plan, rng) = (Self::draw_plain(seed), &mut Rng::new(seed.rotate_left(32) ^ 1));
        if seed.is_multiple_of(FULL_SIZE_EVERY) {
            return plan;
        }
        if rng.one_in(50) {
            plan.crowd(rng);
        }
        if rng.one_in(4) {
            plan.add_blackouts(rng);
        }
        if rng.one_in(10) {
            let place = rng.below(plan.faults.len() + 1);
            plan.faults.insert(place, draw_fault(rng, &[Fault::ReusedId]));
        }
        plan.earlier_runs = match rng.below(100) {
            0 if plan.cluster.machines <= 6 => rng.within(32..=36),
            1..10 => rng.within(1..=2),
            _ => 0,
        };
        plan.share(rng);
        for _ in 0..rng.pick(&[0, 0, 0, 0, 0, 0, 1, 2]) {
            let place = rng.below(plan.faults.len().min(2) + 1);
            plan.faults.insert(place, draw_fault(rng, &Fault::OF_SICKNESS));
        }
        if rng.one_in(8) {
            plan.zones = rng.pick(&[2, 3]);
            plan.faults.push(draw_fault(rng, &[Fault::ZoneOutage]));
        }
        if rng.one_in(5) {
            plan.faults.insert(
                rng.below(plan.faults.len() + 1),
                draw_fault(rng, &[Fault::BitRot, Fault::LossyNetwork, Fault::StolenTime]),
            );
        }
        for _ in 0..rng.pick(&[0, 0, 0, 0, 0, 0, 1, 3]) {
            let planned = draw_fault(rng, &Fault::OF_COPIES);
            if planned.fault == Fault::DyingZones && plan.zones == 0 {
                plan.zones = rng.pick(&[2, 3]);
            }
            plan.faults.insert(rng.below(plan.faults.len() + 1), planned);
        }
        if rng.one_in(3) {
            plan.settings.runs_at_once = None;
            if rng.one_in(2) && plan.cluster.machines <= 6 {
                plan.fill_queue(rng);
            }
        }
        if rng.one_in(6) {
            let planned = draw_fault(rng, &[Fault::ReadErrors, Fault::ReadErrorsOnAll]);
            plan.faults.insert(rng.below(plan.faults.len() + 1), planned);
        }
        if rng.one_in(12) {
            plan.add_commands(rng);
        }
        if rng.one_in(12) {
            let planned = draw_fault(rng, &[Fault::DoomedWorkers, Fault::FilteredPort]);
            plan.faults.insert(rng.below(plan.faults.len().min(2) + 1), planned);
        }
        if seed > LAST_PINNED_SEED {
            plan.add_rarities(&mut Rng::new(seed.rotate_left(32) ^ 2));
            plan.add_drains(&mut Rng::new(seed.rotate_left(32) ^ 3));
        }
        if (FIRST_SEED_OF_COMPUTERS..FIRST_SEED_OF_DRAINS).contains(&seed) {
            plan.share_computers(&mut Rng::new(seed.rotate_left(32) ^ 11));
        }
        if seed >= FIRST_SEED_OF_DRAINS && (seed < FIRST_SEED_OF_CLOCKS || seed.is_multiple_of(3)) {
            plan.drain_often(&mut Rng::new(seed.rotate_left(32) ^ 4));
        }
        if seed >= FIRST_SEED_OF_HELD_UP_COMMANDS && seed % 3 == 1 {
            plan.hold_up_commands(&mut Rng::new(seed.rotate_left(32) ^ 5));
        }
        if (FIRST_SEED_OF_SETTINGS..FIRST_SEED_OF_PRIORITIES).contains(&seed) && plan.cluster.machines <= 8 {
            plan.add_settings_and_deletions(&mut Rng::new(seed.rotate_left(32) ^ 7));
        }
        if (FIRST_SEED_OF_PRIORITIES..FIRST_SEED_OF_SMALL_RUNS).contains(&seed) && plan.cluster.machines <= 8
        {
            plan.compete(&mut Rng::new(seed.rotate_left(32) ^ 6));
        }
        if seed >= FIRST_SEED_OF_SMALL_RUNS {
            plan.make_runs_small(&mut Rng::new(seed.rotate_left(32) ^ 9));
        }
        plan
    }

    /// Others are at work when an urgent run comes, or come while a run of low priority is. Half of these have no fault.
    fn compete(&mut self, rng: &mut Rng) {
        self.settings.priority = rng.pick(&[Priority::Low, Priority::Urgent]);
        self.runs_ahead = self.runs_ahead.max(rng.within(0..=2));
        if rng.one_in(2) {
            self.faults.clear();
        }
        if rng.one_in(3) {
            // Two runs do not fit on a machine.
            self.cluster.memory_bytes = self.settings.memory * u64::from(self.cluster.cores) * 3 / 2;
            self.settings.workers = None;
        }
        for _ in 0..rng.within(1..=2) {
            self.faults.insert(rng.below(self.faults.len().min(2) + 1), draw_fault(rng, &[Fault::OtherRun]));
        }
    }

    /// Siblings stand side by side in the list, or at even distances, or anywhere. Some are killed or paused.
    fn share_computers(&mut self, rng: &mut Rng) {
        use Fault::*;
        let machines = self.cluster.machines.max(rng.within(4..=8) as usize);
        let (computers, order) = (rng.within(2..=machines as u64 / 2) as usize, rng.below(3));
        let place =
            |machine| [machine * computers / machines, machine % computers, rng.below(computers)][order];
        (self.cluster.machines, self.cluster.computers) = (machines, (0..machines).map(place).collect());
        for _ in 0..rng.below(4) {
            let planned =
                draw_fault(rng, &[KilledAgent, PausedAgent, PausedMachine, KilledWorker, PausedWorker]);
            self.faults.insert(rng.below(self.faults.len().min(3) + 1), planned);
        }
    }

    fn make_runs_small(&mut self, rng: &mut Rng) {
        self.cluster.machines = rng.within(16..=22) as usize;
        (self.earlier_runs, self.runs_ahead) = (self.earlier_runs.min(2), rng.within(0..=5));
        let machines = rng.pick(&[None, Some(1), Some(1), Some(2)]);
        (self.settings.machines, self.settings.runs_at_once) =
            (machines, machines.map(|_| rng.pick(&[2, 8])));
        self.settings.workers = machines.filter(|_| rng.one_in(2));
    }

    /// Commands to other runs, differing copies, a long patience, two agents of another build, or a full register.
    fn add_rarities(&mut self, rng: &mut Rng) {
        let mut kinds = Vec::new();
        let (has_commands, has_other_copies) = (rng.one_in(5), rng.one_in(5) && self.cluster.machines > 2);
        if (has_commands || has_other_copies) && self.cluster.machines <= 8 {
            self.earlier_runs = self.earlier_runs.max(rng.within(0..=1));
            self.runs_ahead = self.runs_ahead.max(1);
        }
        if has_commands {
            let commands = [Fault::OtherCancel, Fault::OtherResume, Fault::OtherCancel, Fault::OtherResume];
            kinds.extend((0..rng.within(2..=6)).map(|_| rng.pick(&commands)));
            kinds.extend(rng.one_in(2).then_some(Fault::Deletion));
        }
        if has_other_copies {
            self.other_copies = Some(self.copies_instead(rng));
            kinds.extend((0..rng.below(3)).map(|_| Fault::ResumeWithOtherCopies));
        }
        if rng.one_in(8) {
            self.settings.patience = Duration::from_secs(rng.pick(&[45, 120]));
        }
        kinds.extend(rng.one_in(10).then_some(Fault::OtherBuildOnTwo));
        kinds.extend(rng.one_in(10).then_some(Fault::FullRegister));
        for kind in kinds {
            self.faults.insert(rng.below(self.faults.len() + 1), draw_fault(rng, &[kind]));
        }
    }

    /// Machines join and are drained: before any fault, where more can be demanded of them, or among the faults.
    fn add_drains(&mut self, rng: &mut Rng) {
        let places = if rng.one_in(2) { 1 } else { self.faults.len() + 1 };
        for _ in 0..rng.pick(&[0, 0, 0, 0, 0, 0, 1, 4]) {
            let planned = draw_fault(rng, &[Fault::Drain, Fault::Drain, Fault::NewMachine]);
            self.faults.insert(rng.below(places), planned);
        }
    }

    /// Each drain comes just before or after something that stops a run, sets it back or takes its holders away.
    fn drain_often(&mut self, rng: &mut Rng) {
        use Fault::*;
        self.cluster.machines = self.cluster.machines.max(rng.within(5..=8) as usize);
        self.faults.truncate(rng.below(4));
        for _ in 0..3 {
            let setbacks =
                [Cancel, Resume, LostPiece, LostPiece, PowerCut, DestroyedMachine, CorruptFiles, NewMachine];
            let mut faults = Vec::from_iter((0..rng.within(1..=2)).map(|_| draw_fault(rng, &setbacks)));
            let longest = rng.pick(&[100, 3000, 20_000]);
            let drain = PlannedFault {
                after: None,
                delay: rng.millis(0..longest),
                fault: Drain,
                may_follow_finish: true,
            };
            faults.insert(rng.below(faults.len() + 1), drain);
            self.faults.extend(faults);
        }
    }

    /// A number of copies that the hosts could keep, other than the plan's own if there is one.
    pub(crate) fn copies_instead(&self, rng: &mut Rng) -> u32 {
        let possible = 2..=self.cluster.machines.min(4) as u32;
        rng.pick_any(possible.filter(|&it| it != self.settings.copies)).unwrap_or(self.settings.copies)
    }

    /// Cancels and resumptions in turn, among the other faults, and then a late copy of one.
    fn add_commands(&mut self, rng: &mut Rng) {
        let commands = [Fault::Cancel, Fault::Resume].into_iter().cycle().take(rng.within(2..=5) as usize);
        let mut place = 0;
        for fault in commands.chain([Fault::LateCommand]) {
            place += rng.below((self.faults.len() - place).min(2) + 1);
            let delay = rng.millis(0..3000);
            self.faults.insert(place, PlannedFault { after: None, delay, fault, may_follow_finish: true });
            place += 1;
        }
    }

    /// Commands that are held up, repeated and overtaken, across the loss of the record and of disks.
    fn hold_up_commands(&mut self, rng: &mut Rng) {
        use Fault::*;
        self.faults.truncate(rng.below(5));
        let mut kinds = vec![HeldUpCommand, Cancel, Resume, ResumeWithOtherCopies, CalledOff, LateCommand];
        kinds.extend([
            HeldUpCommand,
            Cancel,
            Resume,
            CommandArrives,
            FreshRegister,
            PowerCut,
            OldDisk,
            KilledAgent,
        ]);
        let faults = Vec::from_iter((0..rng.within(4..=12)).map(|_| rng.pick(&kinds)));
        self.interleave(faults.into_iter().chain([CommandArrives]), rng);
    }

    /// The watched run's settings change one by one, while the deletion of another is held up and others command that.
    fn add_settings_and_deletions(&mut self, rng: &mut Rng) {
        use Fault::*;
        self.faults.truncate(rng.pick(&[0, 3, 20]));
        self.earlier_runs = self.earlier_runs.clamp(1, 2);
        let mut kinds = vec![ResumeWithFewSettings; 4];
        kinds.extend([Resume, Cancel, ResumeWithOtherCopies, FreshRegister, KilledAgent]);
        kinds.extend([HeldUpDeletion, OtherResume, OtherCancel, OtherCancel]);
        let faults = Vec::from_iter((0..rng.within(4..=10)).map(|_| rng.pick(&kinds)));
        self.interleave([HeldUpDeletion].into_iter().chain(faults), rng);
    }

    /// They come soon after each other, and in this order.
    fn interleave(&mut self, faults: impl Iterator<Item = Fault>, rng: &mut Rng) {
        let mut place = 0;
        for fault in faults {
            place += rng.below((self.faults.len() - place).min(1) + 1);
            let longest = rng.pick(&[20, 300, 3000]);
            let delay = rng.millis(0..longest);
            self.faults.insert(place, PlannedFault { after: None, delay, fault, may_follow_finish: true });
            place += 1;
        }
    }

    /// A burst of runs that leave it to the queue, on machines enough for several allotments.
    fn fill_queue(&mut self, rng: &mut Rng) {
        (self.settings.workers, self.settings.machines) = (None, None);
        self.cluster.machines = self.cluster.machines.max(rng.within(4..=8) as usize);
        self.runs_ahead = rng.within(1..=4);
        for _ in 0..rng.within(1..=2) {
            self.faults.insert(0, draw_fault(rng, &[Fault::OtherRun]));
        }
    }

    pub fn has_grid(&self) -> bool {
        self.cluster.machines >= 9
            && self.subject.truth.spec.lps >= 400
            && self.settings.churn == 0.0
            && self.subject.simulation.map().positions.is_some()
    }

    /// Few plans have enough runs to outgrow a record of the usual size.
    pub fn changes_in_record(&self) -> usize {
        [128, 128, 1, 0][(self.seed / 4 % 4) as usize]
    }

    /// How far ahead the clock is in one life of a machine's agent. So it may have gone back since the last.
    pub fn clock_error(&self, machine: usize, life: u32) -> Duration {
        let mut rng = Rng::new(self.seed ^ ((machine as u64) << 48 | u64::from(life) << 32));
        Duration::from_secs(if self.seed >= FIRST_SEED_OF_CLOCKS {
            rng.pick(&[0, 5, 600, 86_400])
        } else {
            0
        })
    }

    /// Neighbours in the list share one, and so do all the machines that join later.
    pub fn zone_of(&self, machine: usize) -> Option<usize> {
        Some((machine * self.zones / self.cluster.machines).min(self.zones.checked_sub(1)?))
    }

    /// Other runs come, wait their turn or overlap, and are deleted.
    fn share(&mut self, rng: &mut Rng) {
        self.settings.runs_at_once = Some(rng.pick(&[1, 1, 2, 3]));
        self.settings.machines = rng.one_in(6).then(|| rng.within(1..=3) as u32);
        let mut kinds = Vec::new();
        if rng.one_in(4) {
            self.earlier_runs = self.earlier_runs.max(rng.within(0..=2));
            kinds.extend((0..rng.within(2..=5)).map(|_| rng.pick(&[Fault::OtherRun, Fault::Deletion])));
        }
        kinds.extend(rng.one_in(30).then_some(Fault::DeadlyRun));
        for kind in kinds {
            let place = rng.below(self.faults.len() + 1);
            self.faults.insert(place, draw_fault(rng, &[kind]));
        }
    }

    /// A small cluster, one run, and a few of the common faults.
    pub fn draw_plain(seed: u64) -> Self {
        let rng = &mut Rng::new(!seed);
        let (machines, cores) = match seed {
            _ if seed.is_multiple_of(FULL_SIZE_EVERY) => (100, 6),
            // Enough for the tree of agents to have two levels.
            _ if rng.one_in(100) => (rng.within(17..=22), 1),
            _ => (rng.pick(&[2, 3, 3, 3, 4, 4, 5, 6]), rng.pick(&[1, 1, 2, 2, 3])),
        };
        let cluster = Cluster {
            machines: machines as usize,
            computers: Vec::new(),
            cores,
            memory_bytes: 8 << 30,
            latency: Duration::from_micros(rng.pick(&[200, 2000, 5000, 15_000])),
            task_time: Duration::from_micros(rng.pick(&[300, 5000, 30_000])),
            work_time: Duration::from_micros(rng.pick(&[30, 200, 600])),
        };
        let mut settings = draw_settings(rng, &cluster);
        let subject = Subject::draw(rng, settings.workers.unwrap_or(machines as u32 * cores).into());
        let ModelSpec { typical_delay, lookahead, .. } = subject.truth.spec;
        let is_affordable = match settings.pacing {
            Pacing::Adaptive => true,
            Pacing::LockStep => typical_delay / lookahead <= MOST_LOCK_STEPS,
            Pacing::Off => subject.tile_bytes == 0,
        };
        if !is_affordable {
            settings.pacing = Pacing::Adaptive;
        }
        settings.step = rng.one_in(3).then(|| (typical_delay * rng.pick(&[2, 4, 1])).div_ceil(2));
        // A few kinds of fault at a time meet each other more often than all kinds would.
        let kinds: Vec<_> = (0..rng.pick(&[2, 3, 5, 30])).map(|_| rng.pick(&Fault::ALL)).collect();
        let mut faults: Vec<_> =
            (0..rng.pick(&[0, 1, 2, 3, 3, 4, 5, 6, 8, 12])).map(|_| draw_fault(rng, &kinds)).collect();
        faults.extend((0..rng.pick(&[0, 0, 0, 0, 0, 0, 1, 2])).map(|_| draw_fault(rng, &Fault::OF_UPGRADES)));
        Self {
            seed,
            subject,
            settings,
            cluster,
            faults,
            earlier_runs: 0,
            runs_ahead: 0,
            awaits_other_runs: true,
            zones: 0,
            other_copies: None,
        }
    }

    /// Many machines on a map form a grid, and workers that share cores take turns.
    fn crowd(&mut self, rng: &mut Rng) {
        (self.cluster.machines, self.cluster.cores) = (rng.within(9..=13) as usize, 1);
        // The planner acts only once each worker has committed some tens of milliseconds of work, several times over.
        self.cluster.work_time = Duration::from_millis(5);
        self.subject = Subject::draw_map(rng);
        self.settings = Settings {
            workers: Some(2 * self.cluster.machines as u32),
            balancer: Metric::Committed,
            churn: 0.0,
            pacing: Pacing::Adaptive,
            step: None,
            ..self.settings.clone()
        };
    }

    /// A machine falls behind or is destroyed, the run goes on without it, and then the power is cut.
    fn add_blackouts(&mut self, rng: &mut Rng) {
        let blackouts = [Disks::Intact, Disks::Old, Disks::Old, Disks::Empty].map(Fault::Blackout);
        let mut place = 0;
        self.faults.truncate(rng.pick(&[0, 2, 4, 12]));
        for _ in 0..rng.pick(&[1, 1, 2, 3]) {
            let absence = draw_fault(rng, &[Fault::LongAbsence, Fault::LongAbsence, Fault::DestroyedMachine]);
            let blackout =
                PlannedFault { after: None, delay: rng.millis(0..12_000), ..draw_fault(rng, &blackouts) };
            for fault in [absence, blackout] {
                place += rng.below((self.faults.len() - place).min(2) + 1);
                self.faults.insert(place, fault);
                place += 1;
            }
        }
    }
}

fn draw_settings(rng: &mut Rng, cluster: &Cluster) -> Settings {
    let is_small = cluster.machines < 100;
    Settings {
        workers: (is_small && rng.one_in(3)).then(|| rng.within(1..=9) as u32),
        runs_at_once: Some(2),
        balancer: rng.pick(&[Metric::Committed, Metric::Committed, Metric::CpuTime, Metric::None]),
        cell: rng.pick(&[None, Some(2)]),
        placement: rng.pick(&[Placement::Auto, Placement::Compact, Placement::Scatter]),
        memory: TIGHT_MEMORY,
        copies: if cluster.machines > 2 && rng.one_in(4) { 3 } else { 2 },
        pacing: match rng.below(10) {
            0 => Pacing::LockStep,
            1 => Pacing::Off,
            _ => Pacing::Adaptive,
        },
        lead: Some(rng.pick(&[1, 2, 2, 4, 50])),
        checkpoint_interval: Some(Duration::from_millis(rng.pick(&[0, 30, 100, 100, 300, 3000]))),
        worker_timeout: Duration::from_secs(rng.pick(&[2, 10])),
        patience: Duration::from_secs(rng.pick(&[3, 10, 30])),
        churn: rng.pick(&[0.0, 0.0, 0.05, 0.3, 1.0]),
        churn_interval: Duration::from_millis(rng.pick(&[0, 20, 60, 200])),
        ..Settings::default()
    }
}

fn draw_fault(rng: &mut Rng, kinds: &[Fault]) -> PlannedFault {
    use Mark::*;
    let moments =
        [Enrolment, Loading, Repair, Cut, Cut, Assembly, ManifestSent, Published, Published, Migration];
    let after = (!rng.one_in(4)).then(|| rng.pick(&moments));
    let longest = rng.pick(if after.is_some() { &[0, 3, 20, 100] } else { &[0, 100, 1000, 4000] });
    PlannedFault {
        after,
        delay: rng.millis(0..longest),
        fault: rng.pick(kinds),
        may_follow_finish: rng.one_in(6),
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{}\n{:?}\n{:?}", self.subject.scenario.text, self.cluster, self.settings)?;
        writeln!(
            formatter,
            "{} earlier runs, {} ahead, {} zones, other copies {:?}",
            self.earlier_runs, self.runs_ahead, self.zones, self.other_copies
        )?;
        self.faults.iter().try_for_each(|fault| writeln!(formatter, "{fault:?}"))
    }
}
