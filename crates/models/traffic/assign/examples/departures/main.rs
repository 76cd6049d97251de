//! A trial of choosing departure times on the real loadings and their five-minute link times, against Vickrey's bottleneck.
//!
//!     departures SCENARIO SCALE ITERATIONS SEEDS [toll] [exact]
//!
//! The scenario is an import of one or two parallel links, whose trips leave around 08:00, when all wish to arrive.

mod fluid;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_assign::{
    Admission, ArcId, ChoosingLoading, Equilibrium, FinishedRun, FirstPlans, Graph, Loading, Plans,
    Replanning, Router, Rule, Runner,
};
use tidewarp_import::Imported;
use tidewarp_model::hash::mix;
use tidewarp_model::{EarlierRun, EarlierRuns, Model, Scenario, Table};
use tidewarp_rows::{AttachedRuns, attachment_key, encode_part};
use tidewarp_traffic::Network;

const WISH: f64 = 8.0 * 3600.0;
const FIRST: f64 = WISH - 7200.0;
const SLOT: f64 = 300.0;
const SLOTS: u64 = 36;
const KNOT: f64 = 30.0;
const KNOTS: usize = 720;
const ROUNDS: usize = 256;

pub struct Case {
    /// Each one's free-flow time, and its capacity in an hour.
    roads: Vec<(f64, f64)>,
    travellers: f64,
    scale: f64,
    early: f64,
    late: f64,
    has_toll: bool,
}

impl Case {
    /// The optimal one with no tastes, by the departure from the wished arrival.
    fn toll(&self, depart: f64) -> f64 {
        let (late, rush) = (depart + self.roads[0].0, 3600.0 * self.travellers / self.roads[0].1);
        let most = rush * self.early * self.late / (self.early + self.late);
        if self.has_toll { (most - (self.late * late).max(-self.early * late)).max(0.0) } else { 0.0 }
    }

    fn cost(&self, depart: f64, time: f64) -> f64 {
        let late = depart + time - WISH;
        time + self.toll(depart - WISH) + (self.late * late).max(-self.early * late)
    }
}

#[derive(Default)]
struct Memory(BTreeMap<String, Bytes>);

impl Memory {
    fn runs(&self) -> EarlierRuns {
        EarlierRuns(Some(Arc::new(AttachedRuns::new(self.0.clone()))))
    }

    fn model<M: Model>(&self, scenario: &Scenario) -> M {
        M::from_scenario(&Scenario { earlier_runs: self.runs(), ..scenario.clone() }).unwrap()
    }

    fn add(&mut self, name: &str, table: &Table, words: &[u64]) {
        self.0.insert(attachment_key(name, &table.name, 0), encode_part(table, words).unwrap().parquet);
    }

    fn run_as<M: Model>(&mut self, name: &str, scenario: &Scenario) -> Option<FinishedRun> {
        let model: M = M::accepts(scenario).then(|| self.model(scenario))?;
        let (spec, (outcome, rows)) = (model.spec(), tidewarp_sequential::run(&model).unwrap());
        spec.tables.iter().zip(rows).for_each(|(table, words)| self.add(name, table, &words));
        let totals = spec.totals.into_iter().map(|total| total.name).zip(outcome.totals).collect();
        Some(FinishedRun { id: name.into(), digest: String::new(), totals })
    }
}

impl Runner for Memory {
    fn has_finished(&self, _: &str) -> bool {
        false
    }

    fn run(&mut self, name: &str, scenario: Scenario, _: &[&FinishedRun]) -> anyhow::Result<FinishedRun> {
        let run = self.run_as::<FirstPlans<Imported>>(name, &scenario);
        let run = run.or_else(|| self.run_as::<Admission<Imported>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<ChoosingLoading<Imported>>(name, &scenario));
        Ok(run.or_else(|| self.run_as::<Replanning<Imported>>(name, &scenario)).unwrap())
    }
}

/// One road's times at the knots, and what a point queue makes of the switches so far.
struct Forecast {
    loaded: Vec<f64>,
    times: Vec<f64>,
    idle: Vec<f64>,
    extra: Vec<f64>,
    free: f64,
    headway: f64,
}

fn between(time: f64) -> (usize, f64) {
    let place = ((time - FIRST) / KNOT).clamp(0.0, KNOTS as f64 - 1.001);
    (place as usize, place.fract())
}

impl Forecast {
    /// With no link times it works out its own, as exact ones would be.
    fn new((free, capacity): (f64, f64), mut entries: Vec<f64>, link_times: Option<Vec<f64>>) -> Self {
        let (headway, mut volumes) = (3600.0 / capacity, vec![0.0; KNOTS]);
        entries.sort_by(f64::total_cmp);
        entries.iter().for_each(|&time| volumes[between(time + KNOT / 2.0).0] += 1.0);
        let loaded = link_times.unwrap_or_else(|| {
            let (mut last, mut sums) = (0.0_f64, vec![(1e-3 * free, 1e-3); KNOTS]);
            for time in entries {
                last = (time + free).max(last + headway);
                let (knot, after) = between(time);
                for (sum, weight) in sums[knot..].iter_mut().zip([1.0 - after, after]) {
                    *sum = (sum.0 + weight * (last - time), sum.1 + weight);
                }
            }
            let fifo = |before: &mut f64, (sum, weight): (f64, f64)| {
                *before = (sum / weight).max(*before - KNOT);
                Some(*before)
            };
            sums.into_iter().scan(free, fifo).collect()
        });
        let idle = loaded
            .iter()
            .zip(volumes)
            .map(|(time, volume)| (KNOT - volume * headway - (time - free)).max(0.0));
        Self { idle: idle.collect(), times: loaded.clone(), loaded, extra: vec![0.0; KNOTS], free, headway }
    }

    fn time(&self, depart: f64) -> f64 {
        let (knot, after) = between(depart);
        self.times[knot] + after * (self.times[knot + 1] - self.times[knot])
    }

    fn add(&mut self, depart: f64, weight: f64) {
        let (knot, after) = between(depart);
        self.extra[knot] += weight * (1.0 - after);
        self.extra[knot + 1] += weight * after;
    }

    fn update(&mut self) {
        let mut change = 0.0_f64;
        for knot in 0..KNOTS {
            let (took, idle) = (self.loaded[knot], self.idle[knot]);
            change += self.extra[knot] * self.headway;
            change = if change > 0.0 {
                (change - idle).max(0.0)
            } else {
                (change + idle).min(0.0).max(self.free - took)
            };
            self.times[knot] = took + change;
        }
    }
}

/// The departure, the road and the logsum.
fn choose(case: &Case, forecasts: &[Forecast], draw: u64) -> (f64, usize, f64) {
    let unit = |key: u64| ((mix(draw ^ mix(key)) >> 12) as f64 + 0.5) / (1_u64 << 52) as f64;
    let slots = Vec::from_iter((0..SLOTS).map(|slot| {
        let depart = FIRST + SLOT * (slot as f64 + unit(SLOTS));
        let times = forecasts.iter().map(|it| it.time(depart)).zip(0..);
        let (time, road) = times.min_by(|one, other| one.0.total_cmp(&other.0)).unwrap();
        (case.cost(depart, time), case.scale * (-unit(slot).ln()).ln(), depart, road)
    }));
    let best = *slots.iter().min_by(|one, other| (one.0 + one.1).total_cmp(&(other.0 + other.1))).unwrap();
    let sum = slots.iter().map(|it| ((best.0 - it.0) / case.scale).exp()).sum::<f64>();
    (best.2, best.3, best.0 - case.scale * (sum * SLOT / 3600.0).ln())
}

/// As [`fluid::solve`], for each iteration.
fn trial(
    scenario: &Scenario,
    case: &mut Case,
    iterations: usize,
    seed: u64,
    is_exact: bool,
) -> Vec<[f64; 4]> {
    let mut memory = Memory::default();
    let mut search = Equilibrium::start(&mut memory, scenario, Rule::Saving).unwrap();
    let (tables, first, mut rows) = (Plans::tables(), memory.runs().named(&search.plans().id), Vec::new());
    first.read(&tables[0], EarlierRun::ALL_ROWS, |row| rows.push(row.to_vec()));
    let (origin, count) = (rows[0][1] as u32, rows.len());
    let (mut plans, mut figures) =
        (Vec::from_iter(rows.iter().map(|row| (row[3] as f64 / 1000.0, 0))), Vec::new());
    for done in 0..iterations {
        // The iteration's own switches of route are passed over.
        let last = search.iterate(&mut memory, search.damping(0)).unwrap().clone();
        let network = memory.model::<Loading<Imported>>(&search.full_loading(&last)).network;
        let router = Router::read(&memory.runs().named(&last.loading.id), Graph::new(&network.roads));
        let mut links = Vec::from_iter(network.all_links());
        links.sort_by_key(|link| link.free_flow_ms);
        let arcs: Vec<ArcId> = links.iter().map(|link| router.graph.arc_id(origin, link.exit)).collect();
        case.roads = links
            .iter()
            .map(|it| (f64::from(it.free_flow_ms) / 1e3, 3.6e6 / f64::from(it.headway_ms)))
            .collect();
        case.travellers = count as f64;
        let mut forecasts = Vec::from_iter(arcs.iter().enumerate().map(|(road, &arc)| {
            let time =
                |knot| f64::from(router.after(arc, (1e3 * (FIRST + KNOT * knot as f64)) as u64, 0)) / 1e3;
            let entries = plans.iter().filter(|it| it.1 == road).map(|it| it.0).collect();
            Forecast::new(case.roads[road], entries, (!is_exact).then(|| (0..KNOTS).map(time).collect()))
        }));

        let draw = |trip: usize| mix(mix(seed) ^ trip as u64);
        let logsum = (0..count).map(|trip| choose(case, &forecasts, draw(trip)).2).sum::<f64>();
        let besides_time = plans.iter().map(|&(depart, road)| {
            let time = forecasts[road].time(depart);
            case.cost(depart, time) - time
        });
        let (time, free) =
            (last.travel_ms as f64 / 1e3, plans.iter().map(|it| case.roads[it.1].0).sum::<f64>());
        let [logsum, cost, wait] =
            [logsum, time + besides_time.sum::<f64>(), time - free].map(|it| it / count as f64);
        figures.push([logsum, cost, wait, plans.iter().filter(|it| it.1 == 0).count() as f64]);

        let share = if done == 0 { 1.0 } else { (10.0 / (10.0 + done as f64)).max(0.25) };
        let is_heard =
            |&trip: &usize| (mix(draw(trip) ^ mix(!(done as u64))) % 1024) < (1024.0 * share) as u64;
        let mut heard = Vec::from_iter((0..count).filter(is_heard));
        heard.sort_by(|&one, &other| plans[one].0.total_cmp(&plans[other].0));
        for round in heard.chunks(heard.len().div_ceil(ROUNDS)) {
            for &trip in round {
                let ((depart, road, _), old) = (choose(case, &forecasts, draw(trip)), plans[trip]);
                let weight = if depart == old.0 { 2.0 } else { 1.0 + 1.0 / share };
                forecasts[old.1].add(old.0, -weight);
                forecasts[road].add(depart, weight);
                plans[trip] = (depart, road);
            }
            forecasts.iter_mut().for_each(Forecast::update);
        }
        for (row, &(depart, road)) in rows.iter_mut().zip(&plans) {
            (row[3], row[6]) = ((1e3 * depart) as u64, router.graph.encode(origin, [arcs[road]]).words()[0]);
        }
        let (mut sorted, id) = (rows.clone(), format!("retimed-{done}"));
        sorted.sort_by_key(|row| row[3]);
        memory.0.retain(|key, _| key.starts_with(&last.loading.id));
        memory.add(&id, &tables[0], &sorted.concat());
        memory.add(&id, &tables[1], &[]);
        let totals = BTreeMap::from([("trips".into(), count as u64)]);
        search = search.going_on_from(FinishedRun { id, digest: String::new(), totals }).unwrap();
    }
    figures
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let scenario = Scenario::load(arguments[0].as_ref(), &["start=06:00", "end=14:00"]).unwrap();
    let [scale, iterations, seeds] = [1, 2, 3].map(|at| arguments[at].parse::<usize>().unwrap());
    let says = |word: &str| arguments.iter().any(|it| it == word);
    let mut case = Case {
        roads: Vec::new(),
        travellers: 0.0,
        scale: scale as f64,
        early: 0.5,
        late: 2.0,
        has_toll: says("toll"),
    };
    let mut averaged = Vec::new();
    for seed in 0..seeds {
        averaged.extend(
            trial(&scenario, &mut case, iterations, seed as u64, says("exact")).split_off(iterations / 2),
        );
    }
    for (at, (name, fluid)) in
        ["logsum", "cost", "wait", "first"].into_iter().zip(fluid::solve(&case)).enumerate()
    {
        let mean = averaged.iter().map(|it| it[at]).sum::<f64>() / averaged.len() as f64;
        print!("{name} {mean:.1} for {fluid:.1} ({:+.1}%)  ", 100.0 * (mean / fluid - 1.0));
    }
    println!();
}
