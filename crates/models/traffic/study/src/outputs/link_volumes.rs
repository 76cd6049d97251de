//! A comparison's links: their volumes under each seed, and the changes that stand out from the noise.

use anyhow::Result;
use tidewarp::ModelSet;
use tidewarp_report::measures::LINK_VOLUMES;
use tidewarp_results::Writer;

use super::parquet_file::{column, write, write_batches};
use crate::interval::{Confidence, mean};
use crate::names::roads_of;
use crate::verdict::{Case, PROJECT, Seed};

pub fn write_link_volumes(folder: &Writer, models: &ModelSet, seeds: &[Seed]) -> Result<()> {
    let roads = roads_of(&models.open_run(&folder.within(PROJECT))?.scenario)?;
    let volume = |case: &Case, link: u32| case.volumes.get(link as usize).copied().unwrap_or(0);
    let is_used =
        |link: &u32| seeds.iter().any(|seed| volume(&seed.base, *link) + volume(&seed.project, *link) > 0);
    let links: Vec<u32> = roads.links().map(|link| link.id).filter(is_used).collect();
    let batch = |(number, seed): (u32, &Seed)| {
        vec![
            column("seed", &links, |_| number),
            column("link", &links, |&link| link),
            column("base", &links, |&link| volume(&seed.base, link)),
            column("project", &links, |&link| volume(&seed.project, link)),
        ]
    };
    write_batches(folder, LINK_VOLUMES, (1..).zip(seeds).map(batch))?;

    let confidence = Confidence::for_links(seeds.len());
    let change =
        |seed: &Seed, link| f64::from(volume(&seed.project, link)) - f64::from(volume(&seed.base, link));
    let changes: Vec<_> =
        links.iter().map(|&link| confidence.interval(seeds.iter().map(|seed| change(seed, link)))).collect();
    let columns = vec![
        column("link", &links, |&link| link),
        column("link_id", &links, |&link| roads.link_id(link)),
        column("base", &links, |&link| mean(seeds.iter().map(|seed| volume(&seed.base, link).into()))),
        column("change", &changes, |change| change.mean),
        column("margin", &changes, |change| change.margin()),
        column("is_clear", &changes, |change| change.excludes_zero()),
    ];
    write(folder, "link_changes.parquet", columns)
}
