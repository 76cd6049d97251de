//! A project file: changes to a network, in the user's own ids. `docs/guide/studies.md` describes it.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp::{LpId, Scenario, ScenarioError, Setting};
use tidewarp_assign::{Changes, LinkChange};
use tidewarp_import::{BadName, Provenance};
use tidewarp_report::Roads;
use tidewarp_traffic::{Link, MAX_DEGREE};

use crate::changed_links::{self, ChangedLink};
use crate::guessed_units::{GuessedUnits, OF_CAPACITIES, OF_SPEEDS};
use crate::names::{links_named, roads_of, sample_factors};
use crate::study::left_out;

const HOUR_MS: f64 = 3_600_000.0;
const LANE_CAPACITY: f64 = 1800.0;
const SPEEDS_KPH: RangeInclusive<f64> = 1.0..=300.0;
const CAPACITIES: RangeInclusive<f64> = 1.0..=1_000_000.0;
const FACTORS: RangeInclusive<f64> = 0.001..=1000.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct Project {
    pub name: String,
    pub changes: Changes,
    #[serde(default)]
    pub changed_links: Vec<ChangedLink>,
    /// The import's guesses that the project confirms, and that its results therefore do not warn of.
    #[serde(default)]
    pub confirmed: Vec<String>,
}

type Edit = fn(&Editor, &Setting, &mut LinkChange) -> Result<(), ScenarioError>;

/// The tables that change existing links, in the order in which they take effect.
const EDITS: [(&str, Edit); 3] = [("close", close), ("widen", widen), ("change", change)];

impl Project {
    /// Reads a project for the network of a scenario.
    pub fn read(path: &Path, scenario: &Scenario) -> Result<Self> {
        let file = path.display().to_string();
        let text =
            std::fs::read_to_string(path).with_context(|| format!("{file}: cannot read the project"))?;
        // It is read as a scenario is, for errors that name the line and what is allowed.
        let source = Scenario { file, text: text.into(), ..Scenario::default() };
        let (root, [flow_factor, storage_factor]) = (source.root()?, sample_factors(scenario)?);
        let guesses = Provenance::of(scenario)?.caveats.guesses;
        let (guessed, confirmed) = GuessedUnits::read(&root.get("confirm"), guesses)?;
        let (roads, changes) = (roads_of(scenario)?, Changes::new());
        let mut editor = Editor { roads, guessed, flow_factor, storage_factor, changes };
        let name = root.get("name").optional().map(|name| name.text()).transpose()?;
        editor.edit_links(&root)?;
        root.get("add").list()?.iter().try_for_each(|table| editor.add(table))?;
        root.refuse_unknown_keys()?;
        if editor.changes.is_empty() {
            return Err(root
                .error("it changes nothing; expected [[close]], [[widen]], [[change]] or [[add]]")
                .into());
        }
        let name = name.unwrap_or_else(|| path.file_stem().unwrap_or_default().to_string_lossy().into());
        let changed_links = changed_links::describe(&editor.changes, &editor.roads, flow_factor);
        Ok(Self { name, changes: editor.changes, changed_links, confirmed })
    }

    /// What a comparison must say of the scenario's network and demand.
    pub(crate) fn warnings(&self, scenario: &Scenario) -> Vec<String> {
        let mut provenance = Provenance::of(scenario).unwrap_or_default();
        provenance.caveats.guesses.retain(|guess| !self.confirmed.contains(&guess.text));
        [provenance.warnings(), left_out(scenario)].concat()
    }
}

struct Editor {
    roads: Roads,
    guessed: GuessedUnits,
    flow_factor: f64,
    storage_factor: f64,
    changes: Changes,
}

fn close(_: &Editor, _: &Setting, link: &mut LinkChange) -> Result<(), ScenarioError> {
    link.closed = true;
    Ok(())
}

fn widen(_: &Editor, table: &Setting, link: &mut LinkChange) -> Result<(), ScenarioError> {
    let (setting, before) = (table.get("lanes").or(1), f64::from(link.lanes));
    let lanes = before + setting.number(-100.0..=100.0)?;
    if lanes <= 0.0 {
        return Err(setting.error(format!("a link has only {before} lanes; to take all away, use [[close]]")));
    }
    link.headway_ms = whole_ms(f64::from(link.headway_ms) * before / lanes);
    link.storage = (f64::from(link.storage) * lanes / before) as u32;
    link.lanes = lanes as f32;
    Ok(())
}

fn change(editor: &Editor, table: &Setting, link: &mut LinkChange) -> Result<(), ScenarioError> {
    let number = |key, range| table.get(key).optional().map(|setting| setting.number(range)).transpose();
    let both = |keys| table.error(format!("expected only one of {keys}"));
    let headway_ms = match (number("capacity", CAPACITIES)?, number("capacity_factor", FACTORS)?) {
        (Some(_), Some(_)) => return Err(both("capacity and capacity_factor")),
        (Some(capacity), None) => {
            editor.guessed.allow(&table.get("capacity"), OF_CAPACITIES)?;
            Some(editor.headway_ms(capacity))
        }
        (None, factor) => factor.map(|factor| whole_ms(f64::from(link.headway_ms) / factor)),
    };
    let time_ms = match (number("speed_kph", SPEEDS_KPH)?, number("speed_factor", FACTORS)?) {
        (Some(_), Some(_)) => return Err(both("speed_kph and speed_factor")),
        (Some(kph), None) => {
            editor.guessed.allow(&table.get("speed_kph"), OF_SPEEDS)?;
            Some(free_flow_ms(link.length_m.into(), kph))
        }
        (None, factor) => factor.map(|factor| whole_ms(f64::from(link.free_flow_ms) / factor)),
    };
    if headway_ms.or(time_ms).is_none() {
        return Err(table.error("expected speed_kph, speed_factor, capacity or capacity_factor"));
    }
    link.headway_ms = headway_ms.unwrap_or(link.headway_ms);
    link.free_flow_ms = time_ms.unwrap_or(link.free_flow_ms);
    Ok(())
}

impl Editor {
    fn edit_links(&mut self, root: &Setting) -> Result<(), ScenarioError> {
        let mut edits = Vec::new();
        for (key, edit) in EDITS {
            for (table, number) in root.get(key).list()?.into_iter().zip(0..) {
                let links = table.get("links").list()?;
                if links.is_empty() {
                    return Err(table.get("links").error("expected a list of link ids"));
                }
                for link in links {
                    edits.push((link.identifier()?, link, table.clone(), edit, (key, number)));
                }
            }
        }
        let named = links_named(&self.roads, edits.iter().map(|(id, ..)| id.clone()));
        let mut done = HashSet::new();
        for (id, setting, table, edit, place) in edits {
            for link in named[&id].as_ref().map_err(|bad| setting.error(bad))? {
                if !done.insert((place, link.id)) {
                    return Err(setting.error("this list names the link twice; expected it once"));
                }
                let mut change = self.changes.remove(&link.id).unwrap_or_else(|| LinkChange::of(link));
                edit(self, &table, &mut change)?;
                self.changes.insert(link.id, change);
            }
        }
        Ok(())
    }

    fn add(&mut self, table: &Setting) -> Result<(), ScenarioError> {
        let id = table.get("id").identifier()?;
        let is_added = self.changes.values().any(|change| change.added_as.as_ref() == Some(&id));
        if is_added || !matches!(links_named(&self.roads, [id.clone()])[&id], Err(BadName::Unknown(_))) {
            return Err(table
                .get("id")
                .error(format!("a link has the id {id:?} already; expected a new one")));
        }
        let (from, to) = (self.intersection(&table.get("from"))?, self.intersection(&table.get("to"))?);
        let length_m = table.get("length_m").number(1.0..=1_000_000.0)?;
        let free_flow_ms = free_flow_ms(length_m, table.get("speed_kph").number(SPEEDS_KPH)?);
        let lanes = table.get("lanes").or(1).number(0.5..=100.0)?;
        let headway_ms = self.headway_ms(table.get("capacity").or(lanes * LANE_CAPACITY).number(CAPACITIES)?);
        self.guessed.allow(table, &[OF_SPEEDS, OF_CAPACITIES].concat())?;
        let storage = Link::storage_for(length_m as f32, (lanes * self.storage_factor) as f32);
        let directions = if table.get("two_way").or(false).flag()? { 2 } else { 1 };
        for [from, to] in [[from, to], [to, from]].into_iter().take(directions) {
            let (number, exit, approach) = self.next_places(from, to);
            if usize::from(exit.max(approach)) >= MAX_DEGREE {
                return Err(table.error(format!("a node may have {MAX_DEGREE} links at most")));
            }
            let (added_as, length_m, lanes) = (Some(id.clone()), length_m as f32, lanes as f32);
            let link = LinkChange {
                added_as,
                closed: false,
                from,
                to,
                exit,
                approach,
                length_m,
                lanes,
                free_flow_ms,
                headway_ms,
                storage,
            };
            self.changes.insert(number, link);
        }
        Ok(())
    }

    /// The first number, exit and approach after all that are taken.
    fn next_places(&self, from: LpId, to: LpId) -> (u32, u16, u16) {
        let existing = self.roads.links().map(|link| (link.id, LinkChange::of(&link)));
        existing.chain(self.changes.clone()).fold((0, 0, 0), |(number, exit, approach), (id, link)| {
            let after =
                |free: u16, is_here: bool, place: u16| if is_here { free.max(place + 1) } else { free };
            (
                number.max(id + 1),
                after(exit, link.from == from, link.exit),
                after(approach, link.to == to, link.approach),
            )
        })
    }

    fn intersection(&self, setting: &Setting) -> Result<LpId, ScenarioError> {
        let id = setting.identifier()?;
        let found = (0..self.roads.intersections).find(|&lp| self.roads.intersection_name(lp) == id);
        found.ok_or_else(|| setting.error(format!("no node has the id {id:?}")))
    }

    /// For a capacity in vehicles an hour, of the whole population.
    fn headway_ms(&self, capacity: f64) -> u32 {
        whole_ms(HOUR_MS / (capacity * self.flow_factor))
    }
}

fn free_flow_ms(length_m: f64, speed_kph: f64) -> u32 {
    whole_ms(length_m / 1000.0 / speed_kph * HOUR_MS)
}

fn whole_ms(ms: f64) -> u32 {
    ms.round().clamp(1.0, 24.0 * HOUR_MS) as u32
}
