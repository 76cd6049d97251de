//! Every timeout of the protocols, and the relations that must hold between them.
//!
//! None of these is needed for a right answer. One that is too short costs a needless recovery, and one that is too long
//! a stall.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often an agent looks at its deadlines.
pub const TICK: Duration = ms(50);
/// How often an agent speaks to the coordinator, and the coordinator reads the record.
pub const HEARTBEAT: Duration = ms(250);
/// The same during an epoch, except that polls stand in for the extra heartbeats as long as they keep coming.
pub const HURRIED_HEARTBEAT: Duration = ms(100);
/// In a large cluster they come less often and are never hurried, so that the coordinator gets no more than this many a second.
const MOST_HEARTBEATS_A_SECOND: u32 = 800;
const SLOWEST_HEARTBEAT: Duration = ms(1000);

// Elections.

/// An agent that has not heard from the coordinator for this long challenges it through the record. During an epoch,
/// this and the next are cut short by [`leader_silence`] and [`challenge`].
pub const LEADER_SILENCE: Duration = ms(700);
/// If the challenge goes unanswered for this long, the agent takes over.
pub const CHALLENGE: Duration = ms(1000);
/// An agent that would make a poor coordinator leaves a vacancy to the others for this long.
pub const DEFERENCE: Duration = ms(400);
/// A coordinator that abdicates answers no challenge for this long.
pub const ABDICATION: Duration = ms(2500);
/// A coordinator that cannot reach the register for this long resigns, so that its agents look for another.
pub const RESIGNATION: Duration = ms(6000);
/// How long agents may take to leave a deposed coordinator and challenge the next, or to challenge one again.
pub const SUCCESSION: Duration = ms(9000);
/// While it has work, a coordinator asks this often whether the others find it slow to answer.
pub const COMPLAINT_GAP: Duration = ms(750);
/// A guest with no coordinator asks the hosts for one this often, while the register gives no answer.
pub const HAIL: Duration = ms(500);
/// An agent that has heard no coordinator for this long says that it knows none.
pub const LEADERLESS: Duration = ms(3000);
pub const REGISTER_RETRY: Duration = ms(100);

// Membership.

/// By default, a machine that is in an epoch is taken for lost after this long without a sign of life.
pub const MEMBER_SILENCE: Duration = ms(400);
/// The same for any other machine, and for an answer to a probe.
pub const MACHINE_SILENCE: Duration = ms(1500);
/// An epoch begins with a burst of messages at the coordinator, so in a large cluster a member has at least this much for each machine.
pub const SILENCE_FOR_EACH_MACHINE: Duration = ms(4);
/// An agent has at least this long to answer a roll call, if another on its computer has spoken since.
pub const ANSWER_AMONG_SIBLINGS: Duration = ms(900);
/// A slow network or a series of failures with no machine lost lengthens them, up to this.
pub const LONGEST_MACHINE_SILENCE: Duration = ms(6000);
/// A silence that proved harmless lengthens the timeout for between this long and twice as long.
pub const SILENCE_MEMORY: Duration = ms(20_000);
pub const LONGEST_HARMLESS_LATENESS: Duration = ms(2750);
/// A lost packet is sent again after 200 ms at the soonest, which makes the next sign of life about this late or more.
pub const LOST_PACKET: Duration = ms(130);
/// A sign of life that is this late counts as a lapse of its machine, even if nobody had given it up.
pub const LEAST_LAPSE: Duration = ms(300);
/// Lapses that begin this close together are taken to have one cause.
pub const ONE_CAUSE: Duration = ms(300);
/// A gap between ticks this long means that the coordinator itself was not listening.
pub const OWN_PAUSE: Duration = ms(100);
/// How long a new coordinator waits for hosts that it has not heard from, if a run is waiting to go on.
pub const TAKEOVER_GRACE: Duration = ms(200);
/// The same for a repair, and for machines that are not listed.
pub const BRIEF_GRACE: Duration = ms(1000);
/// The same, if they may have something to add to a new record or to a new run.
pub const LONG_GRACE: Duration = ms(6000);
/// It must dial them all, so each of those waits is at least this for every machine, up to a thousand.
pub const GRACE_FOR_EACH_MACHINE: Duration = ms(1);
/// Each machine that comes begins those waits again, but for no longer than this in all.
pub const LONGEST_GRACE: Duration = ms(15_000);

/// A draining agent goes by the coordinator's last verdict for this long, which outlasts an election.
pub const DRAIN_VERDICT: Duration = ms(5000);

// Lost packets, for which the whole run waits.

/// TCP would wait 200 ms. On a slower network, its own measure of the round trip prevails.
pub const LEAST_RETRANSMISSION_TIME: Duration = ms(20);
/// TCP would wait twice as long each time, and so leave a link still for seconds after a cut has healed. It takes no less than this.
pub const LONGEST_RETRANSMISSION_TIME: Duration = ms(1000);
/// TCP would wait a second to repeat a first packet. This doubles with each dial.
pub const FIRST_DIAL_PATIENCE: Duration = ms(30);
/// A relay that has been dialled for this long is not merely slow to answer.
pub const LONG_DIAL: Duration = ms(3000);

// Sickness.

/// A machine that reports less than this long after its fellows has held nothing up.
pub const LEAST_HOLD_UP: Duration = ms(30);
/// A machine is examined once its hold-ups exceed what is forgiven by this much.
pub const GREATEST_DEBT: Duration = ms(400);
pub const EXAMINATION_GAP: Duration = ms(3000);
/// How long a trial worker keeps a core busy, and after how long it is taken to have had none.
pub const TRIAL: Duration = ms(250);
pub const LONGEST_TRIAL: Duration = ms(800);
/// After a worker has been silent for this long, its agent watches whether it runs, for the length of a vigil.
pub const WORKER_SILENCE: Duration = ms(200);
pub const VIGIL: Duration = ms(600);
/// A disk that has finished none of its writes for this long is taken to hang.
pub const DISK_HANG: Duration = ms(2000);
/// The same for a scrub that has read nothing more. A repair then gives up its read.
pub const READ_HANG: Duration = ms(12_000);
/// While one read of a file has stood still for so long, any other fails at once.
pub const FILE_HANG: Duration = ms(10_000);
/// One that goes on by itself within this time is only slow, and is allowed longer from then on.
pub const LONGEST_SLOW_WRITE: Duration = ms(8000);
/// One that hangs for this long is as bad as one that refuses writes, however many others do the same.
pub const DISK_DEATH: Duration = ms(15_000);
/// An agent that restarts twice within this time is taken for sick, until it has stayed up for as long.
pub const BRIEF_LIFE: Duration = ms(7000);
/// A sick machine tests itself again after this long, and then after twice as long each time, up to a limit.
pub const FIRST_RETEST: Duration = ms(5000);
pub const LONGEST_RETEST: Duration = ms(80_000);

// Recovery.

/// A machine is left out of an epoch if it has not joined this long after the probe's timeout.
pub const JOINING: Duration = ms(1500);
/// A machine that has joined is left out if it gets no further with reading its files for this long.
pub const INVENTORY: Duration = ms(120_000);
/// The same for one that is sick, unless the run has been found to need it. A newcomer has at least this much longer than the rest.
pub const SICK_INVENTORY: Duration = ms(200);
/// For a manifest or a scenario to come from the machine that has it.
pub const FETCH: Duration = ms(20_000);
/// Before the next epoch, for each one that has failed in a row after the first.
pub const REST_AFTER_FAILURE: Duration = ms(100);
/// If the fault that ends an epoch may be on many machines, the rest have this long to tell of theirs.
pub const HEARING: Duration = ms(500);
/// Epochs that fail this soon after the first of them count as one towards giving up.
pub const BURST: Duration = ms(1000);
/// A run that may have ended three coordinators waits until no further machine has been lost for a time between these.
pub const LEAST_CALM: Duration = ms(8000);
pub const LONGEST_CALM: Duration = ms(25_000);
/// Between two epochs that find machines or pieces missing.
pub const REST_WHILE_SHORT: Duration = ms(1000);
/// Each of its tries copies the pieces that are in reach, until that has stood still for so long.
pub const RESCUE: Duration = ms(3000);
/// A run that has lacked something for this long gives its place to those that are queued behind it.
pub const STANDING_ASIDE: Duration = ms(10_000);
/// A submission that has not begun after this long must give way, if its room is needed.
pub const SLOW_SUBMISSION: Duration = ms(10_000);
/// Added to a run's patience while its recoveries leave out a machine that is alive, or the office is contested.
pub const FURTHER_TRIES: Duration = ms(15_000);
/// An agent that has greeted the coordinator with another build counts as running for so long.
pub const OTHER_BUILD: Duration = ms(10_000);
/// A disk that has refused a write is tried again after this long, and after longer each time.
pub const DISK_RETRY: Duration = ms(5000);
/// How long a command waits for enough disks to show it, before the client is told to ask again.
pub const CONFIRMATION: Duration = ms(4000);
/// How long the acknowledgement of a deletion waits for the run's files to go.
pub const BRIEF_REMOVAL: Duration = ms(2000);

/// A run's only worker outlives its epoch if it has been loading for the first of these times, and for no longer than the second.
pub const LOADING_WORTH_KEEPING: Duration = ms(1000);
pub const LONGEST_WAIT_FOR_AN_EPOCH: Duration = ms(60_000);

// Copies.

/// How often the saved runs are held to the rule on copies. While a run is at work, one is repaired each time.
pub const REPAIR_GAP: Duration = ms(1000);
/// A machine that has asked another for a file gives up after this, unless it is told to wait.
pub const ERRAND_SILENCE: Duration = ms(4000);
/// A machine that has stood still for so long asks again before it removes a surplus copy. No promise rests on this.
pub const LONGEST_PAUSE_IN_FREEING: Duration = ms(1000);
/// Readers that have just been given a manifest have so long to fetch from the holders that it names.
pub const REST_BEFORE_TIDYING: Duration = ms(4000);
/// From the start of one scrub of a disk to the next, and the same for a pass, unless it takes longer.
pub const SCRUB: Duration = ms(10_000);
pub const SCRUB_PASS: Duration = ms(100_000);

// A running epoch.

/// After a stall this long, the members check that they can reach each other.
pub const SUSPICIOUS_STALL: Duration = ms(2000);
/// How often an agent tells the coordinator that a large message is still coming in.
pub const ARRIVAL_NEWS: Duration = ms(1000);
/// From the end of one probe to the start of the next, which makes its answers worthless.
pub const PROBE_GAP: Duration = ms(500);
/// Unless the user fixes it, the time from one cut to the next lies between these, and follows costs and failures.
/// While a run keeps failing, cheap cuts may come twice as often.
pub const SHORTEST_CUT_INTERVAL: Duration = ms(1000);
pub const LONGEST_CUT_INTERVAL: Duration = ms(60_000);
/// After a failure the first of fixed cuts comes this soon, so that a run under repeated failures still advances.
pub const FIRST_CUT_AFTER_FAILURE: Duration = ms(1000);
/// A stall of this many worker timeouts ends the epoch even if no cause is found.
pub const TIMEOUTS_IN_ENDLESS_STALL: u32 = 4;
/// Loading may take this many worker timeouts.
pub const TIMEOUTS_FOR_LOADING: u32 = 3;

/// The time from one of an agent's usual heartbeats to the next.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct HeartbeatInterval {
    spacing: Duration,
    is_deputy: bool,
}

impl Default for HeartbeatInterval {
    fn default() -> Self {
        Self::among(1)
    }
}

impl HeartbeatInterval {
    pub fn among(machines: u32) -> Self {
        Self { spacing: Duration::from_secs(1) * machines / MOST_HEARTBEATS_A_SECOND, is_deputy: false }
    }

    /// For one of the few agents of a large cluster that watch the coordinator as closely as those of a small one do.
    pub fn for_a_deputy(self) -> Self {
        Self { is_deputy: true, ..self }
    }

    pub fn usual(self) -> Duration {
        if self.is_deputy { HEARTBEAT } else { self.spacing.clamp(HEARTBEAT, SLOWEST_HEARTBEAT) }
    }

    pub fn hurried(self) -> Duration {
        if self.usual() > HEARTBEAT { self.usual() } else { HURRIED_HEARTBEAT }
    }

    pub fn is_of_a_large_cluster(self) -> bool {
        self.spacing > HEARTBEAT
    }

    /// Lengthens a timeout as much as the interval has been.
    pub fn stretch(self, timeout: Duration) -> Duration {
        timeout * self.usual().as_millis() as u32 / HEARTBEAT.as_millis() as u32
    }
}

/// A challenge harms nobody, so it is made well before the coordinator's patience would have run out.
pub fn leader_silence(patience: Option<Duration>) -> Duration {
    patience.map_or(LEADER_SILENCE, |patience| (patience * 5 / 8).min(LEADER_SILENCE))
}

/// A new coordinator must begin every epoch again, so the more there are, the longer the old one is waited for.
pub fn stake(epochs: usize) -> Duration {
    HEARTBEAT * (epochs as u32 / 8).min(16)
}

pub fn challenge(patience: Option<Duration>) -> Duration {
    patience.map_or(CHALLENGE, |patience| (patience * 3 / 4).min(CHALLENGE))
}

const _: () = {
    const fn fits(parts: &[Duration], whole: Duration) -> bool {
        let (mut sum, mut index) = (0, 0);
        while index < parts.len() {
            sum += parts[index].as_millis();
            index += 1;
        }
        sum < whole.as_millis()
    }
    assert!(fits(&[HEARTBEAT, HEARTBEAT, TICK], LEADER_SILENCE), "one lost heartbeat starts no challenge");
    assert!(fits(&[HEARTBEAT, HEARTBEAT, TICK], MACHINE_SILENCE), "one lost heartbeat ends no epoch");
    assert!(
        fits(&[HEARTBEAT, HEARTBEAT, REGISTER_RETRY], CHALLENGE),
        "a challenge can be answered at a second try"
    );
    assert!(fits(&[CHALLENGE, HEARTBEAT, HEARTBEAT], ABDICATION), "a successor can take over");
    assert!(
        fits(&[RESIGNATION, CHALLENGE, LEADER_SILENCE, CHALLENGE], SUCCESSION),
        "the agents of a deposed coordinator can make themselves known"
    );
    assert!(fits(&[FILE_HANG], READ_HANG), "a file that a repair has given up does not pass for intact");
    assert!(fits(&[ABDICATION], RESIGNATION), "abdication is not mistaken for a lost register");
    assert!(
        fits(&[TICK], OWN_PAUSE) && fits(&[OWN_PAUSE, HURRIED_HEARTBEAT, TICK], MEMBER_SILENCE),
        "a pause accuses nobody"
    );
    assert!(fits(&[LEADER_SILENCE, HEARTBEAT], BRIEF_GRACE), "every agent finds a new coordinator in time");
    assert!(
        fits(&[MACHINE_SILENCE], SUSPICIOUS_STALL),
        "a lost machine is found by its silence, without probes"
    );
    assert!(
        fits(&[HEARTBEAT, HEARTBEAT], REST_WHILE_SHORT),
        "a run's new files are heard of before it is repaired"
    );
};
