//! A comparison's trips under each seed, summed as far as `measure` allows.

use anyhow::Result;
use tidewarp_report::measures::{Group, SPEED_SUMS, SpeedGroup, TRIP_SUMS, TripGroup};
use tidewarp_results::Writer;

use super::parquet_file::{column, write_batches};
use crate::cases::BASE;
use crate::verdict::{Case, PROJECT, Seed};

pub fn write_trip_sums(folder: &Writer, seeds: &[Seed]) -> Result<()> {
    write_groups(folder, TRIP_SUMS, TripGroup::SUMS, seeds, |case| &case.trips)
}

pub fn write_speed_sums(folder: &Writer, seeds: &[Seed]) -> Result<()> {
    write_groups(folder, SPEED_SUMS, SpeedGroup::SUMS, seeds, |case| &case.speeds)
}

fn write_groups<const N: usize>(
    folder: &Writer,
    file: &str,
    names: [&'static str; N],
    seeds: &[Seed],
    of_case: fn(&Case) -> &[Group<N>],
) -> Result<()> {
    let batch = |number: u32, case: &'static str, groups: &[Group<N>]| {
        let keys = [
            column("seed", groups, |_| number),
            column("case", groups, |_| case),
            column("origin", groups, |it| it.start.origin),
            column("zone", groups, |it| it.start.zone.map(i64::from)),
            column("class", groups, |it| it.start.class),
        ];
        let sums = names.into_iter().enumerate();
        keys.into_iter().chain(sums.map(|(at, name)| column(name, groups, |it| it.sums[at] as i64))).collect()
    };
    let both = |(number, seed): (u32, &Seed)| {
        [batch(number, BASE, of_case(&seed.base)), batch(number, PROJECT, of_case(&seed.project))]
    };
    write_batches(folder, file, (1..).zip(seeds).flat_map(both))
}
