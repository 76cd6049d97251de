//! `report.html` of a study or a comparison: a section of its own, above the traffic of its last loading.
//! It is made from the folder's files alone, so it can be made again.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidewarp::report::{Run, replace};
use tidewarp::{Chain, Exit, Folder, ModelSet};
use tidewarp_import::Provenance;
use tidewarp_report::measures::LINK_VOLUMES;
use tidewarp_report::{Summed, batches, numbers};

use crate::cases::BASE;
use crate::changed_links::ChangedLink;
use crate::comparison::ComparisonRecord;
use crate::interval::Confidence;
use crate::outputs::{GAP_SAMPLE, ORIGIN_WAITS};
use crate::runner::check_own;
use crate::study::{FINAL, State, StudyRecord};
use crate::validation::Validation;
use crate::verdict::PROJECT;

const BODY: &str = concat!(
    include_str!("../assets/study.html"),
    include_str!("../assets/validation.html"),
    "<h2 id=\"loading-title\"></h2>"
);
const SCRIPT: &str = include_str!("../assets/study.js");
const GAP_PERIOD_MS: i64 = 900_000;

pub fn write_study(folder: &Folder, models: &ModelSet) -> Result<PathBuf> {
    let record = folder.read_json::<StudyRecord>(StudyRecord::NAME).map_err(Exit::BadInput.mark())?;
    let Some(record) = record.filter(|record| !record.history.is_empty()) else { return write_empty(folder) };
    check_own(folder, StudyRecord::NAME, &record.digest)?;
    let driven_gaps: Vec<f64> = record.history.iter().map(|iteration| iteration.driven_gap()).collect();
    if record.state != State::Finished {
        return write(folder, BODY, &[SCRIPT], json!({ "study": record, "driven_gaps": driven_gaps }));
    }
    let last = models.open_run(&folder.within(FINAL))?;
    let mut data =
        json!({ "study": record, "driven_gaps": driven_gaps, "gap_by_period": gap_by_period(folder)? });
    Validation::of_own_files(folder, &record, &last)?.inspect(|validation| validation.add_to(&mut data));
    write_with_traffic(
        folder,
        &Summed::read(&last, None)?.with_origin_waits(&origin_waits(folder)?),
        &[&last],
        data,
    )
}

pub fn write_comparison(folder: &Folder, models: &ModelSet, has_maps: bool) -> Result<PathBuf> {
    let record = folder.read_json::<ComparisonRecord>(ComparisonRecord::NAME)?;
    let Some(record) = record else { return write_empty(folder) };
    check_own(folder, ComparisonRecord::NAME, &record.digest)?;
    if record.state != State::Finished || !has_maps {
        return write(folder, BODY, &[SCRIPT], json!({ "comparison": record }));
    }
    let [project, base] = [PROJECT, BASE].map(|case| models.open_run(&folder.within(case)));
    let (project, base) = (project?, base?);
    let traffic = Summed::read(&project, Some(&base))?;
    let (effects, changed) =
        (effects(folder, &traffic, record.verdict.seeds.len())?, places(&record.changes, &traffic)?);
    let data = json!({ "effects": effects, "changed": changed, "comparison": record });
    write_with_traffic(folder, &traffic, &[&project, &base], data)
}

fn write_with_traffic(folder: &Folder, traffic: &Summed, runs: &[&Run], mut data: Value) -> Result<PathBuf> {
    let section = traffic.section();
    let summaries = runs.iter().map(|run| Ok(json!({ "summary": run.folder.summary()? })));
    data["runs"] = summaries.collect::<Result<_>>()?;
    data["traffic"] = section.data;
    write(folder, &[BODY, section.html].concat(), &[SCRIPT], data)
}

/// For work that has no record yet.
pub fn write_empty(folder: &Folder) -> Result<PathBuf> {
    if Chain::has_finished_in(folder)? {
        let path = folder.path().display();
        return Err(
            Exit::BadInput.because(format!("{path} lacks its record; `tidewarp resume {path}` mends it"))
        );
    }
    let script = "const { name, text } = JSON.parse(byId('data').textContent); showHeader(name, 'Not finished', [text]);";
    let text = "The work has no figures yet. If it has stopped, `tidewarp resume` carries it on.";
    write(folder, "", &[script], json!({ "text": text }))
}

/// Its own scripts come after those of every page of traffic, and find the folder's `name` in the data.
pub fn write(folder: &Folder, body: &str, own: &[&str], mut data: Value) -> Result<PathBuf> {
    data["name"] = folder.place("").canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into();
    let provenance = Chain::scenario_in(folder).ok().and_then(|scenario| Provenance::of(&scenario).ok());
    data["in_miles"] = provenance.is_some_and(|it| it.in_miles).into();
    let html = html(body, own, &data);
    replace(folder, Folder::REPORT, |out| Ok(out.write_all(html.as_bytes())?))
}

pub fn html(body: &str, own: &[&str], data: &Value) -> String {
    let shared = [
        tidewarp_report::PLAIN_MAP,
        include_str!("../assets/counts.js"),
        include_str!("../assets/validation.js"),
        include_str!("../assets/changes.js"),
        include_str!("../assets/demand.js"),
    ];
    tidewarp_web::report_page(
        body,
        &data.to_string(),
        &[&tidewarp_report::SCRIPTS[..], &shared, own].concat(),
    )
}

/// The middle of each period, and the gap of the sampled trips that left in it.
fn gap_by_period(folder: &Folder) -> Result<Vec<(i64, f64)>> {
    let mut sums = BTreeMap::<i64, [f64; 2]>::new();
    for batch in batches(folder, GAP_SAMPLE)? {
        let times = numbers(&batch, "own_ms")?.into_iter().zip(numbers(&batch, "best_ms")?);
        for (depart, (own_ms, best_ms)) in numbers(&batch, "depart")?.into_iter().zip(times) {
            let [own, best] = sums.entry(depart - depart % GAP_PERIOD_MS + GAP_PERIOD_MS / 2).or_default();
            (*own, *best) = (*own + own_ms as f64, *best + best_ms as f64);
        }
    }
    Ok(sums.into_iter().map(|(middle, [own, best])| (middle, (own - best) / best.max(1.0))).collect())
}

/// The milliseconds that trips waited for each link at its start.
fn origin_waits(folder: &Folder) -> Result<HashMap<u32, u64>> {
    let mut sums = HashMap::new();
    for batch in batches(folder, ORIGIN_WAITS)? {
        let times = numbers(&batch, "depart")?.into_iter().zip(numbers(&batch, "entered")?);
        for (link, (depart, entered)) in numbers(&batch, "link")?.into_iter().zip(times) {
            *sums.entry(link as u32).or_default() += depart.abs_diff(entered);
        }
    }
    Ok(sums)
}

/// Where the map shows each of the links that a project changes.
fn places(changes: &[ChangedLink], traffic: &Summed) -> Result<Vec<Value>> {
    let numbers = HashSet::<u32>::from_iter(changes.iter().map(|change| change.link));
    let links = traffic.roads().links().filter(|link| numbers.contains(&link.id));
    let links = HashMap::<_, _>::from_iter(links.map(|link| (link.id, link)));
    let place = |change: &ChangedLink| {
        let link = links.get(&change.link).context("the project changes an unknown link")?;
        Ok(json!({ "mark": traffic.mark(link), "at": traffic.middle(link) }))
    };
    changes.iter().map(place).collect()
}

/// For each line or cell of the map, the mean change in its vehicles and the margin of that.
fn effects(folder: &Folder, traffic: &Summed, seeds: usize) -> Result<Value> {
    let marks: HashMap<u32, usize> =
        traffic.roads().links().map(|link| (link.id, traffic.mark(&link))).collect();
    let mut changes = vec![vec![0.0; seeds]; traffic.marks()];
    for batch in batches(folder, LINK_VOLUMES)? {
        let column = |name| numbers(&batch, name);
        let (seed, link, base, project) =
            (column("seed")?, column("link")?, column("base")?, column("project")?);
        for row in 0..batch.num_rows() {
            let change = marks
                .get(&(link[row] as u32))
                .and_then(|&mark| changes[mark].get_mut((seed[row] as usize).wrapping_sub(1)));
            *change.context("a volume is of an unknown link or seed")? +=
                project[row] as f64 - base[row] as f64;
        }
    }
    let (confidence, to_tenths) =
        (Confidence::for_links(seeds), |number: f64| (10.0 * number).round() / 10.0);
    let intervals = changes.iter().map(|changes| confidence.interval(changes.iter().copied()));
    let (changes, margins): (Vec<f64>, Vec<f64>) =
        intervals.map(|change| (to_tenths(change.mean), to_tenths(change.margin()))).unzip();
    Ok(json!({ "changes": changes, "margins": margins }))
}
