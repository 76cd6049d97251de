//! A project file: changes to a network, in the user's own ids. `docs/reference/projects.md` describes it.

mod additions;
mod connections;
mod corridor;
mod editor;
mod figures;
mod links;
mod opened_turns;
mod rules;
mod signal_flows;
mod signals;
mod splits;
mod toll_roads;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use editor::Editor;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewarp::{Scenario, ScenarioError, Setting, Time};
use tidewarp_assign::Changes;
use tidewarp_import::{Provenance, weigh_tolls};

use crate::changed_links::{self, ChangedLink};
use crate::guessed_units::GuessedUnits;
use crate::names::{roads_of, sample_factors};
use crate::study::left_out;

#[derive(Clone, Serialize, Deserialize)]
pub struct Project {
    pub name: String,
    /// What it takes to build, in any unit, if the file says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cost: Option<f64>,
    pub changes: Changes,
    #[serde(default)]
    pub changed_links: Vec<ChangedLink>,
    /// The import's guesses that the project confirms, and that its results therefore do not warn of.
    #[serde(default)]
    pub confirmed: Vec<String>,
    /// What it leaves open itself, and its results warn of.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<String>,
    /// The latest `to` of its tables. Only a day needs it, which stores no project.
    #[serde(skip)]
    pub(crate) last_hour: Time,
    /// The trips that have a route only with it. Only a comparison drives them.
    #[serde(default)]
    pub connected_trips: u64,
}

/// What gives a scenario's roads these changes.
pub(crate) fn as_override(changes: &Changes) -> Result<String> {
    Ok(format!("project={}", serde_json::to_string(&serde_json::to_string(changes)?)?))
}

type Edit = fn(&mut Editor, &Setting) -> Result<(), ScenarioError>;

/// The kinds of table in the order in which they take effect, with their keys.
const TABLES: [(&str, Edit, &str); 10] = [
    ("node", additions::node, "id x y"),
    (
        "add",
        additions::link,
        "id from to length_m length_km length_ft length_mi speed_kph speed_mph lanes capacity two_way",
    ),
    ("close", links::close, "links street ends one_way lift from to"),
    ("widen", links::widen, "links street ends one_way lanes from to"),
    (
        "change",
        links::change,
        "links street ends one_way lanes capacity capacity_factor speed_kph speed_mph speed_factor from to",
    ),
    ("toll", rules::toll, "links street ends one_way cordon price classes from to"),
    ("toll_road", toll_roads::join, "links part_of"),
    ("restrict", rules::restrict, "links street ends one_way classes allow from to"),
    ("ban", rules::ban, "links nodes classes penalty lift from to"),
    ("signal", signals::signal, "node cycle offset greens remove from to"),
];

impl Project {
    /// Reads a project for the network of a scenario.
    pub fn read(path: &Path, scenario: &Scenario) -> Result<Self> {
        let file = path.display().to_string();
        let text =
            std::fs::read_to_string(path).with_context(|| format!("{file}: cannot read the project"))?;
        // It is read as a scenario is, for errors that name the line and what is allowed.
        let source = Scenario { file, text: text.into(), ..Scenario::default() };
        let (root, factors) = (source.root()?, sample_factors(scenario)?);
        let name = root.get("name").optional().map(|name| name.text()).transpose()?;
        let cost = root.get("cost").optional().map(|cost| cost.number(0.0..=1e18)).transpose()?;
        let (confirm, Provenance { caveats, currency, .. }) =
            (root.get("confirm"), Provenance::of(scenario)?);
        let (guessed, confirmed) = GuessedUnits::read(&confirm, caveats.guesses)?;
        let trusts_lengths = confirm.get("lengths").or(false).flag()?;
        // A wrong key is named first, since it is the cause of whatever else would seem to be missing.
        let (mut edits, mut strays) = (Vec::new(), Vec::new());
        for (kind, edit, keys) in TABLES {
            for table in root.get(kind).list()? {
                keys.split(' ').for_each(|key| drop(table.get(key)));
                let has = |key| keys.contains("street") && table.get(key).optional().is_some();
                if let Some(key) = ["ends", "one_way"].into_iter().find(|key| has(key) && !has("street")) {
                    strays.push(table.get(key).error("expected a `street` beside it"));
                }
                edits.push((kind, edit, table));
            }
        }
        for signal in root.get("signal").list()? {
            signal
                .get("greens")
                .list()?
                .iter()
                .for_each(|green| drop(signals::GREEN_KEYS.map(|key| green.get(key))));
        }
        root.refuse_unknown_keys()?;
        strays.into_iter().try_for_each(Err)?;
        if edits.is_empty() {
            let kinds = TABLES.map(|(kind, ..)| format!("[[{kind}]]"));
            return Err(root
                .error(format!("it changes nothing; expected one of {}", kinds.join(", ")))
                .into());
        }
        let roads = roads_of(scenario)?;
        let mut editor = Editor::new(&roads, guessed, trusts_lengths, factors);
        for (kind, ..) in TABLES {
            let mut own = edits.iter().filter(|it| it.0 == kind);
            own.try_for_each(|(_, edit, table)| {
                if ["toll", "toll_road", "ban"].contains(&kind) {
                    splits::refuse_whole_roads(&editor, table)?;
                }
                edit(&mut editor, table)
            })?;
            match kind {
                "node" => splits::find(&mut editor, &root)?,
                "add" => {
                    splits::hand_on(&mut editor, &scenario.root()?.get("incident").list()?)?;
                    signal_flows::follow(&mut editor, &root)?;
                }
                _ => {}
            }
        }
        additions::refuse_lone_nodes(&editor, &root.get("node").list()?)?;
        opened_turns::light(&mut editor).map_err(|problem| root.error(problem))?;
        toll_roads::charge_after_repriced(&mut editor);
        // A generated city's tolls are in the unit of its value of time.
        let currency = currency.as_deref().or((!roads.is_imported()).then_some("USD"));
        let before = weigh_tolls(&roads.rules, currency);
        let guess = weigh_tolls(editor.rules(), currency)
            .or_else(|doubt| {
                if before.is_err() && editor.rules().tolls == roads.rules.tolls {
                    Ok(None)
                } else {
                    Err(doubt)
                }
            })
            .map_err(|(problem, fix)| root.error(format!("{problem}; {fix}")))?
            .filter(|guess| Ok(Some(guess)) != before.as_ref().map(Option::as_ref));
        let guess = guess.map(|guess| format!("The project's tolls rest on a guess: {guess}."));
        let doubts = guess
            .into_iter()
            .chain(toll_roads::unpriced_beside_one(&editor))
            .chain(editor.doubts.take())
            .collect();
        let pieces = std::mem::take(&mut editor.pieces);
        let changes = editor.finish();
        let piece_of = |link| pieces.get(&link).map(|piece| piece.of.id);
        let name = name.unwrap_or_else(|| path.file_stem().unwrap_or_default().to_string_lossy().into());
        let ends = edits.iter().filter_map(|(.., table)| figures::hours(table).ok()).map(|hours| hours.to);
        Ok(Self {
            last_hour: ends.filter(|&to| to < u32::MAX).max().unwrap_or(0).into(),
            name,
            cost,
            changed_links: changed_links::describe(&changes, &roads, factors[0], piece_of),
            connected_trips: connections::connected_trips(scenario, &changes)?,
            changes,
            confirmed,
            doubts,
        })
    }

    /// Each of these files, a few at a time. One takes seconds and hundreds of megabytes in a large network.
    pub fn read_all(paths: &[PathBuf], scenario: &Scenario) -> Vec<Result<Self>> {
        const AT_ONCE: usize = 4;
        let read =
            |some: &[PathBuf]| Vec::from_par_iter(some.par_iter().map(|path| Self::read(path, scenario)));
        paths.chunks(AT_ONCE).flat_map(read).collect()
    }

    /// What a comparison must say of the scenario's network and demand.
    pub(crate) fn warnings(&self, scenario: &Scenario) -> Vec<String> {
        let mut provenance = Provenance::of(scenario).unwrap_or_default();
        provenance.caveats.guesses.retain(|guess| !self.confirmed.contains(&guess.text));
        [provenance.warnings(), left_out(scenario), self.doubts.clone()].concat()
    }
}
