//! A whole agent, in the midst of a simulated run, is given a damaged message in place of a real one.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use tidewarp_messages::{Message, encode};
use tidewarp_phold::Phold;
use tidewarp_simulator::{Cluster, Fault, Mark, Plan, PlannedFault, Recording, Subject, record};

/// Of each kind of message that an agent receives.
const SAMPLES: usize = 3;

/// Runs that lose an agent after a checkpoint, so that recovery's messages are heard too.
static RECORDINGS: LazyLock<Vec<Recording>> = LazyLock::new(|| (1..=4).map(plan).flat_map(record).collect());

fn plan(seed: u64) -> Plan {
    let subject = Subject::of::<Phold>(
        "seed = 1\noutput.tables = ['events']\nphold = { lps = 12, lookahead = 100, mean_delay = 1000, end = 40_000 }",
    );
    let settings = tidewarp_checkpoint::Settings {
        checkpoint_interval: Some(Duration::from_millis(100)),
        churn: 0.2,
        ..Default::default()
    };
    let latency = Duration::from_millis(8);
    let cluster = Cluster {
        machines: 3,
        computers: Vec::new(),
        cores: 2,
        latency,
        task_time: latency,
        work_time: latency / 20,
        memory_bytes: 8 << 30,
    };
    let fault =
        [Fault::KilledAgent, Fault::EmptyDisk, Fault::KilledWorker, Fault::FreshRegister][seed as usize % 4];
    let fault =
        PlannedFault { after: Some(Mark::Published), delay: 40 * latency, fault, may_follow_finish: false };
    Plan {
        seed,
        subject,
        settings,
        cluster,
        faults: vec![fault],
        earlier_runs: 0,
        runs_ahead: 0,
        awaits_other_runs: false,
        zones: 0,
        other_copies: None,
    }
}

/// A sample is a recording's number, a position in it, and the message that was there.
pub fn samples() -> Vec<Vec<u8>> {
    let mut samples = Vec::new();
    for (number, recording) in RECORDINGS.iter().enumerate() {
        let mut counts = BTreeMap::<_, usize>::new();
        for (position, message) in recording.messages() {
            let count = counts.entry(kind(message)).or_default();
            *count += 1;
            samples.extend((*count <= SAMPLES).then(|| encode(&(number, position, message))));
        }
    }
    samples
}

/// The names in a message, without its numbers. So a report with measurements is of another kind than one without.
fn kind(message: &Message) -> Vec<String> {
    let text = format!("{message:?}");
    let words = text.split(|letter: char| !letter.is_alphabetic());
    let mut names: Vec<_> = words
        .filter(|word| word.len() > 3 && word.starts_with(char::is_uppercase))
        .map(String::from)
        .collect();
    names.sort();
    names.dedup();
    names
}

pub fn handle(input: &[u8]) -> bool {
    let Ok((number, position, message)) = postcard::from_bytes::<(usize, usize, Message)>(input) else {
        return false;
    };
    RECORDINGS.get(number).is_some_and(|recording| recording.replay_with(position, message))
}
