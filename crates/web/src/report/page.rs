//! Puts the sums into the page, whose scripts are in `assets/report`.

use std::path::{Component, Path};

use anyhow::Result;
use serde_json::{Value, json};

use super::engine::Engine;
use super::{Run, Section};

const BODY: &str = include_str!("../../assets/report/report.html");
const PLACE_OF_SECTION: &str = "<!-- the model's section -->\n";
const SCRIPTS: [&str; 2] =
    [include_str!("../../assets/report/engine.js"), include_str!("../../assets/report/report.js")];

pub fn html(
    run: &Run,
    baseline: Option<&Run>,
    section: Option<Section>,
    warnings: &[String],
) -> Result<String> {
    let runs = std::iter::once(run).chain(baseline).map(describe).collect::<Result<Vec<_>>>()?;
    let mut data = json!({ "runs": runs, "warnings": warnings });
    let (html, scripts) = section.as_ref().map_or(("", &[][..]), |section| (section.html, section.scripts));
    if let Some(section) = section {
        data["lp_noun"] = section.lp_noun.into();
        data[&run.scenario.model] = section.data;
    }
    let body = BODY.replace(PLACE_OF_SECTION, html);
    Ok(crate::report_page(&body, &serde_json::to_string(&data)?, &[scripts, &SCRIPTS].concat()))
}

fn describe(Run { folder, scenario, spec }: &Run) -> Result<Value> {
    Ok(json!({
        "name": short_name(folder.path()),
        "model": scenario.model,
        "scenario": short_name(scenario.file.as_ref()),
        "overrides": scenario.overrides,
        "spec": spec,
        "summary": folder.summary()?,
        "engine": Engine::of(&folder.timeline()?),
    }))
}

/// A report gets passed around, so of a path from outside the working folder it shows only the end.
fn short_name(path: &Path) -> String {
    let is_inside = path.components().all(|part| matches!(part, Component::Normal(_)));
    let whole = path.canonicalize().unwrap_or_else(|_| path.into());
    let name = if is_inside { path.as_os_str() } else { whole.file_name().unwrap_or_default() };
    name.to_string_lossy().into_owned()
}
