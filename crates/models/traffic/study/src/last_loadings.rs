//! How a comparison ends: with every case's volumes, and a results folder for each under the first seed.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewarp::{EarlierRun, Scenario};
use tidewarp_assign::{Equilibrium, FinishedRun, Iteration};
use tidewarp_import::{Labels, TripZones};
use tidewarp_model::Table;
use tidewarp_report::measures::{Group, SpeedGroup, Start, TripGroup};
use tidewarp_traffic::{aside_speeds_table, link_stats_table, trips_table};

use crate::branch::last_runs;
use crate::cases::{BASE, Cases};
use crate::comparison::Comparison;
use crate::outputs::write_case;
use crate::runner::{ChainRunner, SideRunner};
use crate::verdict::{PROJECT, Verdict};

/// A loading with more traversals records the speeds of only a share of them, drawn at random.
const MOST_SPEEDS: u64 = 8_000_000;

/// What a loading that is driven again records besides its links' volumes.
#[derive(Clone, Copy)]
pub struct Sums {
    pub trips: bool,
    pub most_speeds: Option<u64>,
}

pub fn drive(
    runner: &mut ChainRunner,
    cases: &Cases,
    verdict: &mut Verdict,
    asked: &Comparison,
) -> Result<()> {
    let [bases, projects] = cases.pair(0, cases.trials[0].areas.len() - 1);
    let by_seed = projects.iter().zip(bases).zip(1..).flat_map(|((project, base), seed)| {
        [(PROJECT, project), (BASE, base)]
            .map(|(case, branch)| (format!("seed-{seed}-{case}-volumes"), &branch.equilibrium))
    });
    let of_seeds = Vec::from_iter(by_seed);
    let mut in_regions =
        Vec::from_iter(of_seeds[..2].iter().map(|it| it.1).filter(|it| it.cordon().is_some()));
    let wholes = runner.side_by_side(&mut in_regions, |runner, it| it.put_back(runner, &cases.starts[0]))?;

    // The first two are of all trips.
    let of_wholes = [PROJECT, BASE].map(|case| format!("whole-{case}-volumes")).into_iter().zip(&wholes);
    let mut loadings = Vec::new();
    for (name, branch) in of_wholes.chain(of_seeds) {
        let mut loading = runner.as_driven(branch, last(branch)?, &name)?;
        if !cases.terms.demand.is_fixed() {
            loading.overrides.push(format!("loading.trips={}", last(branch)?.trips));
        }
        loadings.push((name, branch, loading));
    }
    let trips = asked.sums_trips.then(|| trips_table(cases.classes.len()));
    let sums = Sums { trips: asked.sums_trips, most_speeds: asked.sums_speeds.then_some(MOST_SPEEDS) };
    let with_folders = [PROJECT, BASE].into_iter().zip(&loadings);
    // The whole base stands for the trips beyond a region in both cases.
    let to_count = loadings.iter().skip(wholes.len() / 2).map(|it| (None, it));
    let mut all = Vec::from_iter(with_folders.clone().map(|(case, it)| (Some(case), it)).chain(to_count));
    let counted =
        runner.side_by_side(&mut all, |runner, (folder, (name, branch, loading))| match folder {
            Some(case) => runner.run_into(case, loading.clone(), &last(branch)?.plans).map(|()| None),
            None => {
                let run = count(runner, name, branch, loading.clone(), sums)?;
                runner.side.chain().fetch(&run.id).map(Some)
            }
        })?;
    for (case, (_, branch, loading)) in with_folders {
        write_case(&mut runner.chain, case, loading, last(branch)?, asked.skim_period_ms)?;
    }
    // `resume` writes the routes and skims of the results folders again.
    runner.discard(wholes.iter().flat_map(|whole| last_runs(whole, true)))?;
    cases.discard(runner, &[loadings[0].1, loadings[1].1])?;

    let zones = Labels::of(&loadings[0].2)?.map(|labels| labels.zoning.trip_zones()).unwrap_or_default();
    let counted = Vec::from_iter(counted.into_iter().flatten().map(|run| Counted {
        run,
        trips: trips.as_ref(),
        has_speeds: asked.sums_speeds,
        zones: &zones,
    }));
    let (whole, by_seed) = counted.split_at(wholes.len() / 2);
    let (other_volumes, others) = whole.first().map(|whole| whole.without(&by_seed[1])).unwrap_or_default();
    let of_seeds =
        Vec::from_iter(verdict.seeds.iter_mut().flat_map(|seed| [&mut seed.project, &mut seed.base]));
    let expansion = cases.expansion;
    of_seeds.into_par_iter().zip(by_seed).for_each(|(case, counted)| {
        let mut volumes = counted.volumes();
        volumes.resize(volumes.len().max(other_volumes.len()), 0);
        volumes.iter_mut().zip(&other_volumes).for_each(|(own, others)| *own += others);
        case.volumes =
            volumes.into_iter().map(|vehicles| (expansion * f64::from(vehicles)).round() as u32).collect();
        (case.trips, case.speeds) = counted.groups(&HashSet::new());
        case.trips.extend(&others.0);
        case.speeds.extend(&others.1);
    });
    Ok(())
}

pub fn last(branch: &Equilibrium) -> Result<&Iteration> {
    branch.own_iterations().last().context("there is no iteration to drive")
}

/// Drives a loading again with one bin for the whole run.
pub fn count(
    runner: &mut SideRunner,
    name: &str,
    branch: &Equilibrium,
    loading: Scenario,
    sums: Sums,
) -> Result<FinishedRun> {
    let mut loading = branch.in_overtime(loading);
    let tables = if sums.trips { "output.tables=[link_stats,trips]" } else { "output.tables=[link_stats]" };
    loading.overrides.extend([tables, "output.bin=24000h"].map(String::from));
    if let Some(most) = sums.most_speeds {
        // With powers of two, the smaller of two cases' draws is a part of the larger.
        let weight = last(branch)?.loading.total("traversals")?.div_ceil(most).next_power_of_two();
        loading.overrides.push(format!("output.aside_speeds={weight}"));
    }
    branch.run(runner, name, loading, &[&last(branch)?.plans])
}

/// The tables of such a run.
pub struct Counted<'a> {
    pub run: EarlierRun,
    pub trips: Option<&'a Table>,
    pub has_speeds: bool,
    pub zones: &'a TripZones,
}

type Groups = (Vec<TripGroup>, Vec<SpeedGroup>);

impl Counted<'_> {
    pub fn volumes(&self) -> Vec<u32> {
        let mut volumes = Vec::new();
        self.run.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| {
            let &[_, _, link, volume, ..] = row else { unreachable!() };
            volumes.resize(volumes.len().max(link as usize + 1), 0);
            volumes[link as usize] += volume as u32;
        });
        volumes
    }

    /// Visits each trip's number and row.
    fn each_trip(&self, mut visit: impl FnMut(u64, &[u64])) {
        self.trips.inspect(|table| self.run.read(table, EarlierRun::ALL_ROWS, |row| visit(row[2], row)));
    }

    pub fn groups(&self, left_out: &HashSet<u64>) -> Groups {
        let (mut trips, mut speeds, mut starts) = (BTreeMap::new(), HashMap::new(), HashMap::new());
        self.each_trip(|number, row| {
            if !left_out.contains(&number) {
                let (trip, _) = TripGroup::of_trip(row, self.zones);
                add(trips.entry(trip.start).or_insert(Group { sums: [0; _], ..trip }), trip.sums);
                starts.insert(number, trip.start);
            }
        });
        if self.has_speeds {
            self.run.read(&aside_speeds_table(), EarlierRun::ALL_ROWS, |row| {
                let &[_, _, trip, distance_dm, travel_ms] = row else { unreachable!() };
                let Some(&start): Option<&Start> = starts.get(&trip) else { return };
                let kph = SpeedGroup::whole_kph([distance_dm, travel_ms]);
                add(
                    speeds.entry((start, kph)).or_insert(Group { start, sums: [0; _] }),
                    [distance_dm, travel_ms],
                );
            });
        }
        (trips.into_values().collect(), BTreeMap::from_iter(speeds).into_values().collect())
    }

    /// The volumes and the trips that are not those of a region.
    fn without(&self, region: &Self) -> (Vec<u32>, Groups) {
        let (mut volumes, mut own) = (self.volumes(), HashSet::new());
        volumes.iter_mut().zip(region.volumes()).for_each(|(all, own)| *all = all.saturating_sub(own));
        region.each_trip(|number, _| own.extend([number]));
        (volumes, self.groups(&own))
    }
}

fn add<const N: usize>(group: &mut Group<N>, more: [u64; N]) {
    group.sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}
