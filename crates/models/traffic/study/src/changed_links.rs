//! What a project does to each link, in words and in the user's units, so that a planner can see a mistake in it.

use serde::{Deserialize, Serialize};
use tidewarp_assign::{Changes, LinkChange};
use tidewarp_report::Roads;

use crate::changed_rules::{changed_rules, link_id};

/// A terminal gets no more. The page and `comparison.json` have them all.
const MOST_LINES: usize = 12;

#[derive(Clone, Serialize, Deserialize)]
pub struct ChangedLink {
    /// Its number in the tables.
    pub link: u32,
    pub link_id: String,
    pub from: String,
    pub to: String,
    pub street: String,
    pub length_m: f32,
    pub change: String,
    /// The number of the link that the project has split, if it is a piece of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub piece_of: Option<u32>,
}

/// `flow_factor` is what a sample's capacities were multiplied by.
pub fn describe(
    changes: &Changes,
    roads: &Roads,
    flow_factor: f64,
    piece_of: impl Fn(u32) -> Option<u32>,
) -> Vec<ChangedLink> {
    let mut touched = roads.rules.clone();
    touched.retain(|link| changes.contains_key(&link));
    let describe = |(&link, after): (&u32, &LinkChange)| {
        let before = after.added_as.is_none().then(|| roads.link(link, after.to)).flatten();
        let before = before.map(|before| LinkChange::of(&before));
        let rules =
            after.rules.iter().flat_map(|rules| changed_rules(&touched.of_link(link), rules, roads, changes));
        let mut words =
            Vec::from_iter(in_words(before.as_ref(), after, flow_factor).into_iter().chain(rules));
        words.extend(after.loses_signal.then(|| "no longer its usual signal".into()));
        ChangedLink {
            link,
            link_id: link_id(link, roads, changes),
            from: roads.intersection_name(after.from),
            to: roads.intersection_name(after.to),
            street: roads.street(link).into(),
            length_m: after.length_m,
            change: if words.is_empty() { "left as it was".into() } else { words.join("; ") },
            piece_of: piece_of(link),
        }
    };
    changes.iter().map(describe).collect()
}

fn in_words(before: Option<&LinkChange>, after: &LinkChange, flow_factor: f64) -> Option<String> {
    let figures = |link: &LinkChange| {
        let capacity = 3_600_000.0 / f64::from(link.headway_ms) / flow_factor;
        let kph = 3600.0 * link.length_m / link.free_flow_ms as f32;
        [
            ("lanes", link.lanes.to_string(), ""),
            ("capacity", format!("{capacity:.0}"), " an hour"),
            ("speed", ((10.0 * kph).round() / 10.0).to_string(), " km/h"),
        ]
    };
    let Some(before) = before else {
        return Some(format!(
            "added: {}",
            figures(after).map(|(name, new, unit)| format!("{name} {new}{unit}")).join(", ")
        ));
    };
    let differing = figures(before).into_iter().zip(figures(after)).filter(|(old, new)| old != new);
    let words = Vec::from_iter(
        differing.map(|((name, old, unit), (_, new, _))| format!("{name} {old} → {new}{unit}")),
    );
    match (after.closed, words.is_empty()) {
        (true, _) => Some("closed".into()),
        (false, true) => None,
        (false, false) => Some(words.join(", ")),
    }
}

/// A count, and then a line for each of the first few.
pub fn listing(links: &[ChangedLink]) -> String {
    let line = |ChangedLink { link_id, from, to, length_m, change, .. }: &ChangedLink| {
        format!("\n    `{link_id}` from {from} to {to}, {:.2} km: {change}", length_m / 1000.0)
    };
    let rest = (links.len() > MOST_LINES).then(|| format!("\n    and {} more", links.len() - MOST_LINES));
    let lines = String::from_iter(links.iter().take(MOST_LINES).map(line).chain(rest));
    format!("{} {}{lines}", links.len(), if links.len() == 1 { "link" } else { "links" })
}
