//! A plan that is kept as a regression test, with all that chance added to it and the path that it must take.
//!
//! A seed draws another plan whenever a fault is added, and other victims whenever a protocol's timing changes. A case
//! writes both down. The timing still shifts, so a case is tried with several seeds, and one of them must take its path.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use ron::extensions::Extensions;
use ron::ser::PrettyConfig;
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Settings;

use crate::{Aim, Cluster, Fault, Mark, Plan, PlannedFault, Script, Subject, simulate};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Case {
    /// These must come in this order, with any others between them.
    pub path: Vec<Mark>,
    faults: Vec<AimedFault>,
    earlier_runs: u64,
    #[serde(default)]
    runs_ahead: u64,
    zones: usize,
    #[serde(default)]
    other_copies: Option<u32>,
    cluster: Cluster,
    settings: Settings,
    scenario: String,
    seed: u64,
}

/// A [`PlannedFault`] and its [`Aim`], on one line.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AimedFault {
    fault: Fault,
    /// `None` is whichever machine coordinates.
    victim: Option<usize>,
    #[serde(with = "seconds")]
    length: Duration,
    after: Option<Mark>,
    #[serde(with = "seconds")]
    delay: Duration,
    may_follow_finish: bool,
    chance: u64,
}

impl Case {
    pub fn parse(text: &str) -> Result<Self, ron::error::SpannedError> {
        format().from_str(text)
    }

    pub fn to_text(&self) -> String {
        let layout = PrettyConfig::new().depth_limit(2).escape_strings(false);
        format().to_string_pretty(self, layout).expect("a case has nothing that cannot be written")
    }

    /// Runs a seed to its end or its failure, and keeps the faults that struck. The path is left for the author to fill in.
    pub fn capture(seed: u64) -> Self {
        let mut recorder = Recorder(Vec::new());
        catch_unwind(AssertUnwindSafe(|| simulate(Plan::draw(seed), &mut recorder, false))).ok();
        let Plan {
            subject, settings, cluster, faults, earlier_runs, runs_ahead, zones, other_copies, ..
        } = Plan::draw(seed);
        let faults = faults.into_iter().zip(recorder.0).map(|(planned, Aim { victim, length, chance })| {
            let PlannedFault { after, delay, fault, may_follow_finish } = planned;
            AimedFault { fault, victim, length, after, delay, may_follow_finish, chance }
        });
        let scenario = subject.scenario.text.to_string();
        Self {
            path: Vec::new(),
            faults: faults.collect(),
            earlier_runs,
            runs_ahead,
            zones,
            other_copies,
            cluster,
            settings,
            scenario,
            seed,
        }
    }

    /// Panics if a promise is broken, and gives what is left of the path. The first attempt is the captured seed's own.
    pub fn attempt(&self, number: u64, narrates: bool) -> &[Mark] {
        let planned = |&AimedFault { after, delay, fault, may_follow_finish, .. }| PlannedFault {
            after,
            delay,
            fault,
            may_follow_finish,
        };
        let mut plan = Plan {
            // Most attempts keep the seed, and so the first coordinator and the speed of each machine.
            seed: self.seed + number / 4,
            subject: Subject::parse(&self.scenario),
            settings: self.settings.clone(),
            cluster: self.cluster.clone(),
            faults: self.faults.iter().map(planned).collect(),
            earlier_runs: self.earlier_runs,
            runs_ahead: self.runs_ahead,
            awaits_other_runs: true,
            zones: self.zones,
            other_copies: self.other_copies,
        };
        // A nanosecond is enough to draw every delay afresh.
        plan.cluster.latency += Duration::from_nanos(number);
        let mut replay = Replay { faults: &self.faults, path: &self.path };
        simulate(plan, &mut replay, narrates);
        replay.path
    }
}

fn format() -> ron::Options {
    ron::Options::default().with_default_extension(Extensions::IMPLICIT_SOME)
}

struct Recorder(Vec<Aim>);

impl Script for Recorder {
    fn aim(&mut self, drawn: Aim, _coordinator: Option<usize>) -> Aim {
        self.0.push(drawn);
        drawn
    }
}

/// What is still to come of a case.
struct Replay<'a> {
    faults: &'a [AimedFault],
    path: &'a [Mark],
}

impl Script for Replay<'_> {
    fn aim(&mut self, _drawn: Aim, coordinator: Option<usize>) -> Aim {
        let &AimedFault { victim, length, chance, .. } =
            self.faults.split_off_first().expect("each fault strikes once");
        Aim { victim: victim.or(coordinator), length, chance }
    }

    fn reached(&mut self, mark: Mark) {
        self.path = self.path.strip_prefix(&[mark]).unwrap_or(self.path);
    }
}

/// Durations as decimal seconds, which is exact to the nanosecond for any that a plan has.
pub(crate) mod seconds {
    use std::time::Duration;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(duration.as_nanos() as f64 / 1e9)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        Duration::try_from_secs_f64(f64::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
