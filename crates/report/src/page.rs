//! Puts the sums into the page, whose scripts are in `assets/`.

use anyhow::Result;
use serde_json::{Value, json};

use crate::Run;
use crate::engine::Engine;
use crate::survey::Survey;

const SCRIPTS: [&str; 5] = [
    include_str!("../assets/marks.js"),
    include_str!("../assets/map.js"),
    include_str!("../assets/traffic.js"),
    include_str!("../assets/engine.js"),
    include_str!("../assets/report.js"),
];

pub fn html(run: &Run, baseline: Option<&Run>, survey: Option<&Survey>) -> Result<String> {
    let runs = std::iter::once(run).chain(baseline).map(describe).collect::<Result<Vec<_>>>()?;
    let mut data = json!({ "runs": runs });
    data["traffic"] = survey.map_or(Value::Null, Survey::to_json);
    Ok(tidewarp_pages::page(include_str!("../assets/report.html"), &serde_json::to_string(&data)?, &SCRIPTS))
}

/// Only the last part of each path is shown, since a report gets passed around.
fn describe(Run { folder, scenario, outline }: &Run) -> Result<Value> {
    let last_name =
        |path: &std::path::Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    Ok(json!({
        "name": last_name(&folder.path().canonicalize()?),
        "model": scenario.model,
        "scenario": last_name(scenario.file.as_ref()),
        "overrides": scenario.overrides,
        "outline": outline,
        "summary": folder.summary()?,
        "engine": Engine::of(&folder.timeline()?),
    }))
}
