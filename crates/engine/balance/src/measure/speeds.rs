//! Each machine's capacity in the long run, which outlasts an epoch and a run.
//!
//! Much of what sets machines apart at any moment comes and goes, and a plan that is fitted to that gains nothing.

use serde::{Deserialize, Serialize};

use crate::CoreSet;
use crate::measure::median::median;

/// A speed that was measured for this long is half believed.
const DOUBT_SECONDS: f64 = 0.5;
/// What is older than about this fades.
const MOST_SECONDS: f64 = 12.0;
/// The past of a machine that has changed soon counts for no more than this.
const SECONDS_OF_A_CHANGE: f64 = 2.0;
/// As a factor, either way, of the usual speed.
const GREATEST_DIFFERENCE: f64 = 8.0;
/// A machine has changed if it is this far from its usual capacity, in logarithms, and this many times as far as most are.
const LEAST_CHANGE: f64 = 0.25;
const CHANGE_FOR_NOISE: f64 = 4.0;
/// On 100 virtual machines, lesser changes had mostly passed within two seconds.
const GREAT_FOR_LEAST_CHANGE: f64 = 1.5;
const LASTING_PART_OF_A_SURPRISE: f64 = 0.45;
/// As a part of the median. A slower machine's capacity is multiplied by this power of its speed over that, down to a limit.
const LEAST_STEADY_SPEED: f64 = 0.75;
const DISCOUNT_POWER: i32 = 3;
const MOST_DISCOUNTED: f64 = 0.3;
/// If more are as slow, they are taken to be of an older kind.
const MACHINES_FOR_ONE_UNSTEADY: usize = 7;
/// In logarithms too.
const HOPE_FOR_A_SPARE: f64 = 0.04;
/// A spare falls below this part of the usual speed when other programs leave it no idle time.
const CROWDED_OUT: f64 = 0.2;

/// What is remembered of a machine. It is only ever a hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    /// The work that one of its cores commits, in a unit that a cluster's machines share.
    pub of_a_core: f32,
    /// For how long it has been measured.
    pub seconds: f32,
}

impl Speed {
    pub fn is_known(self) -> bool {
        [self.of_a_core, self.seconds].iter().all(|it| it.is_normal() && *it > 0.0)
    }
}

/// A machine of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Host {
    pub workers: u32,
    pub cores: u32,
    pub speed: Speed,
    pub zone: usize,
    pub core_set: Option<CoreSet>,
}

impl Host {
    /// One of which nothing more is known.
    pub fn with(workers: u32) -> Self {
        Self { workers, cores: workers, ..Self::default() }
    }
}

/// For the machines that have workers.
#[derive(Clone)]
pub struct Speeds(Vec<Known>);

#[derive(Clone, Copy)]
struct Known {
    /// Those that its workers can use.
    cores: f64,
    log: f64,
    seconds: f64,
    /// In this epoch. Its idle time then shows what it could do.
    was_crowded_out: bool,
}

impl Speeds {
    pub fn new(hosts: &[Host]) -> Self {
        let hosts = hosts.iter().filter(|host| host.workers > 0);
        let log = |host: &Host| host.speed.is_known().then(|| f64::from(host.speed.of_a_core).ln());
        let usual = median(hosts.clone().filter_map(log).collect()).unwrap_or(0.0);
        let known = |host: &Host| Known {
            was_crowded_out: false,
            cores: host.cores.clamp(1, host.workers).into(),
            log: log(host).map_or(usual, |log| near(usual, log)),
            seconds: log(host).map_or(0.0, |_| MOST_SECONDS.min(host.speed.seconds.into())),
        };
        Self(hosts.map(known).collect())
    }

    pub fn speeds(&self) -> impl Iterator<Item = Speed> {
        self.0.iter().map(|it| Speed { of_a_core: it.log.exp() as f32, seconds: it.seconds as f32 })
    }

    /// Each is drawn towards the usual speed, as far as it is in doubt.
    pub fn capacities(&self) -> Vec<f64> {
        let usual = self.usual();
        let believed = |it: &Known| (it.log - usual) * it.seconds / (it.seconds + DOUBT_SECONDS);
        self.0.iter().map(|it| it.cores * believed(it).exp()).collect()
    }

    /// A machine that has no tiles shows only whether other programs take its cores, and not whether it is still slow.
    /// So unless it was they that slowed it, it is only thought a little faster all the time, until it is tried again.
    pub fn temper(&mut self, capacities: &mut [f64], has_tiles: &[bool]) {
        let (usual, (surprises, _)) = (self.usual(), self.surprises(capacities));
        for (machine, it) in self.0.iter_mut().enumerate() {
            it.was_crowded_out |= it.log < usual + CROWDED_OUT.ln();
            if !has_tiles[machine] && !it.was_crowded_out {
                capacities[machine] *= (HOPE_FOR_A_SPARE - surprises[machine]).min(0.0).exp();
            }
        }
    }

    /// Takes the capacities that were measured over so many seconds, in any unit.
    pub fn learn(&mut self, capacities: &[f64], seconds: f64) {
        let (usual, (surprises, least_change)) = (self.usual(), self.surprises(capacities));
        for (it, surprise) in self.0.iter_mut().zip(surprises).filter(|_| seconds > 0.0) {
            if surprise.abs() > least_change {
                it.seconds = it.seconds.min(SECONDS_OF_A_CHANGE.max(it.seconds * (-seconds).exp()));
            }
            it.log += (near(usual, it.log + surprise) - it.log) * seconds / (it.seconds + seconds);
            it.seconds = (it.seconds + seconds).min(MOST_SECONDS);
        }
    }

    /// The capacities to plan by, in the unit of the recent ones. Most of a surprise soon passes, but for what is beyond a change.
    pub fn steady(&self, recent: &[f64]) -> Vec<f64> {
        let (lasting, (_, least_change)) = (self.capacities(), self.surprises(recent));
        let unit = median(recent.iter().zip(&lasting).map(|(a, b)| a / b).collect()).unwrap_or(1.0);
        let expected = |(recent, lasting): (&f64, f64)| {
            let surprise = (recent / lasting / unit).max(f64::MIN_POSITIVE).ln();
            let passing = (1.0 - LASTING_PART_OF_A_SURPRISE) * surprise.clamp(-least_change, least_change);
            lasting * unit * (surprise - passing).exp()
        };
        self.wary(recent.iter().zip(lasting).map(expected).collect())
    }

    /// A machine that is far slower than nearly all others has its cores taken in bursts. Those hold up its neighbours however
    /// little it has to do, so it is worth much less than its capacity, and soon nothing.
    pub fn wary(&self, capacities: Vec<f64>) -> Vec<f64> {
        let speed = |(capacity, known): (&f64, &Known)| capacity / known.cores;
        let mut speeds = Vec::from_iter(capacities.iter().zip(&self.0).map(speed));
        speeds.sort_by(f64::total_cmp);
        let least = (LEAST_STEADY_SPEED * speeds[speeds.len() / 2])
            .min(speeds[speeds.len() / MACHINES_FOR_ONE_UNSTEADY]);
        let worth =
            |it: (&f64, &Known)| it.0 * (speed(it) / least).clamp(MOST_DISCOUNTED, 1.0).powi(DISCOUNT_POWER);
        capacities.iter().zip(&self.0).map(worth).collect()
    }

    /// Forgets the past of the machines that have changed greatly, once that has lasted long enough to act on.
    pub fn accept_changes(&mut self, recent: &[f64]) {
        let (usual, (surprises, least_change)) = (self.usual(), self.surprises(recent));
        for (it, surprise) in self.0.iter_mut().zip(surprises) {
            if surprise.abs() > GREAT_FOR_LEAST_CHANGE * least_change {
                (it.log, it.seconds) = (near(usual, it.log + surprise), SECONDS_OF_A_CHANGE);
            }
        }
    }

    /// How far each capacity is from what was known, in logarithms, and how far is a change.
    fn surprises(&self, capacities: &[f64]) -> (Vec<f64>, f64) {
        let gap = |(it, capacity): (&Known, &f64)| (capacity / it.cores).max(f64::MIN_POSITIVE).ln() - it.log;
        let mut gaps: Vec<f64> = self.0.iter().zip(capacities).map(gap).collect();
        let unit = median(gaps.clone()).unwrap_or(0.0);
        gaps.iter_mut().for_each(|gap| *gap -= unit);
        let noise = median(gaps.iter().map(|gap| gap.abs()).collect()).unwrap_or(0.0);
        (gaps, LEAST_CHANGE.max(CHANGE_FOR_NOISE * noise))
    }

    fn usual(&self) -> f64 {
        median(self.0.iter().map(|it| it.log).collect()).unwrap_or(0.0)
    }
}

fn near(usual: f64, log: f64) -> f64 {
    log.max(usual - GREATEST_DIFFERENCE.ln()).min(usual + GREATEST_DIFFERENCE.ln())
}
