//! A comparison's trips under each seed, summed as far as `measure` allows.

use anyhow::Result;
use tidewarp_report::measures::{TRIP_SUMS, TripGroup};
use tidewarp_results::Writer;

use super::parquet_file::{column, write_batches};
use crate::cases::BASE;
use crate::verdict::{PROJECT, Seed};

pub fn write_trip_sums(folder: &Writer, seeds: &[Seed]) -> Result<()> {
    let batch = |number: u32, case: &'static str, groups: &[TripGroup]| {
        let keys = [
            column("seed", groups, |_| number),
            column("case", groups, |_| case),
            column("origin", groups, |it| it.origin),
            column("zone", groups, |it| it.zone.map(i64::from)),
            column("class", groups, |it| it.class),
        ];
        let sums = TripGroup::SUMS.into_iter().enumerate();
        keys.into_iter().chain(sums.map(|(at, name)| column(name, groups, |it| it.sums[at] as i64))).collect()
    };
    let both = |(number, seed): (u32, &Seed)| {
        [batch(number, BASE, &seed.base.trips), batch(number, PROJECT, &seed.project.trips)]
    };
    write_batches(folder, TRIP_SUMS, (1..).zip(seeds).flat_map(both))
}
