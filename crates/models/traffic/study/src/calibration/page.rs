//! `report.html` of a calibration.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::json;
use tidewarp::{Chain, Folder};

use super::CalibrationRecord;
use crate::counts::Count;
use crate::names::roads_of;
use crate::validation::{base_map, line};
use crate::{Purpose, page};

pub fn write_page(folder: &Folder) -> Result<PathBuf> {
    let Some(record) = CalibrationRecord::of(folder)? else { return page::write_empty(folder) };
    let Purpose::Calibration(asked) = Chain::purpose_in(folder)? else {
        bail!("{} holds no calibration", folder.path().display())
    };
    let roads = roads_of(&Chain::scenario_in(folder)?)?;
    let ends = HashMap::<_, _>::from_iter(roads.links().map(|link| (link.id, [link.from, link.to])));
    let place = |count: &Count| {
        let link = count.links.first().filter(|_| !count.link_id.is_empty())?;
        Some(json!({ "street": roads.street(*link), "line": line(&roads, *ends.get(link)?) }))
    };
    let places = Vec::from_iter(asked.counts.all.iter().filter(|count| !count.is_a_sum).map(place));
    let (body, script) =
        (include_str!("../../assets/calibration.html"), include_str!("../../assets/calibration.js"));
    page::write(
        folder,
        body,
        &[script],
        json!({ "calibration": record, "places": places, "map": base_map(&roads) }),
    )
}
