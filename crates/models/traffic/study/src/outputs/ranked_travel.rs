//! How far each case of a ranking drove: by link, by class and by speed.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp_report::measures::{Group, LINK_VOLUMES, SPEED_SUMS, SpeedGroup, TRIP_SUMS, TripGroup};
use tidewarp_results::Writer;

use super::parquet_file::{Columns, column, write_batches};
use crate::cases::BASE;
use crate::project::Project;
use crate::verdict::PROJECT;

pub const OF_RANKED_TRAVEL: [&str; 3] = [LINK_VOLUMES, TRIP_SUMS, SPEED_SUMS];

/// Each row has a class and its sums.
type ByClass<const N: usize> = Vec<(u32, [u64; N])>;

/// That of one loading.
pub struct Travel {
    trips: ByClass<5>,
    speeds: ByClass<2>,
}

pub struct RankedSeed<'a> {
    project: &'a Project,
    seed: u32,
    /// The base, and then the project.
    cases: [&'a Travel; 2],
    /// Each link where anything differs, with the real vehicles of both.
    volumes: Vec<[u32; 3]>,
}

impl Travel {
    pub fn new((trips, speeds): (Vec<TripGroup>, Vec<SpeedGroup>)) -> Self {
        Self { trips: over_origins(&trips, |_| 0), speeds: over_origins(&speeds, SpeedGroup::whole_kph) }
    }
}

/// Groups are added up if they have one class and one band.
fn over_origins<const N: usize>(groups: &[Group<N>], band: fn([u64; N]) -> u64) -> ByClass<N> {
    let mut all = BTreeMap::new();
    for Group { start, sums } in groups {
        let own = all.entry((start.class, band(*sums))).or_insert([0; N]);
        own.iter_mut().zip(sums).for_each(|(sum, more)| *sum += more);
    }
    all.into_iter().map(|((class, _), sums)| (class, sums)).collect()
}

pub fn write_ranked_travel(folder: &Writer, seeds: &[RankedSeed]) -> Result<()> {
    write_batches(folder, LINK_VOLUMES, seeds.iter().map(RankedSeed::volumes))?;
    write_batches(folder, TRIP_SUMS, seeds.iter().flat_map(|it| it.sums(TripGroup::SUMS, |it| &it.trips)))?;
    write_batches(folder, SPEED_SUMS, seeds.iter().flat_map(|it| it.sums(SpeedGroup::SUMS, |it| &it.speeds)))
}

impl<'a> RankedSeed<'a> {
    /// Given both cases' simulated vehicles, by the link's number.
    pub fn new(
        project: &'a Project,
        seed: u32,
        cases: [&'a Travel; 2],
        simulated: [Vec<u32>; 2],
        expansion: f64,
    ) -> Self {
        let real = |case: usize, link: u32| {
            (expansion * f64::from(simulated[case].get(link as usize).copied().unwrap_or(0))).round() as u32
        };
        let all = (0..simulated[0].len().max(simulated[1].len()) as u32)
            .map(|link| [link, real(0, link), real(1, link)]);
        let volumes =
            all.filter(|[link, base, own]| base != own || project.changes.contains_key(link)).collect();
        Self { project, seed, cases, volumes }
    }

    fn keys<Row>(&self, rows: &[Row]) -> Columns {
        vec![column("project_name", rows, |_| &*self.project.name), column("seed", rows, |_| self.seed)]
    }

    fn volumes(&self) -> Columns {
        let mut columns = self.keys(&self.volumes);
        columns.extend(
            [("link", 0), (BASE, 1), (PROJECT, 2)]
                .map(|(name, at)| column(name, &self.volumes, |row| row[at])),
        );
        columns
    }

    fn sums<const N: usize>(&self, names: [&'static str; N], of: fn(&Travel) -> &ByClass<N>) -> [Columns; 2] {
        [(BASE, of(self.cases[0])), (PROJECT, of(self.cases[1]))].map(|(case, rows)| {
            let mut columns = self.keys(rows);
            columns.extend([column("case", rows, |_| case), column("class", rows, |row| row.0)]);
            columns.extend((0..N).map(|at| column(names[at], rows, |row| row.1[at] as i64)));
            columns
        })
    }
}
