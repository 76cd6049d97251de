//! Puts the sums into the page, whose scripts are in `assets/`.

use std::path::{Component, Path};

use anyhow::Result;
use serde_json::{Value, json};

use crate::Run;
use crate::engine::Engine;

const SCRIPTS: [&str; 5] = [
    include_str!("../assets/marks.js"),
    include_str!("../assets/map.js"),
    include_str!("../assets/traffic.js"),
    include_str!("../assets/engine.js"),
    include_str!("../assets/report.js"),
];

pub fn html(run: &Run, baseline: Option<&Run>, traffic: Value) -> Result<String> {
    let runs = std::iter::once(run).chain(baseline).map(describe).collect::<Result<Vec<_>>>()?;
    let mut data = json!({ "runs": runs });
    data["traffic"] = traffic;
    Ok(tidewarp_web::page(include_str!("../assets/report.html"), &serde_json::to_string(&data)?, &SCRIPTS))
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
