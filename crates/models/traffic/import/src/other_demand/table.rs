//! A table of demand, read in the terms of a network that has been imported.

use std::collections::HashMap;
use std::path::Path;

use clap::Parser;
use tidewarp_model::LpId;
use tidewarp_traffic::rules::{Class, ClassId, Rules};

use super::matching::Wanted;
use crate::demand::{Period, Target, Trip};
use crate::formats::demand_tables;
use crate::notes::{Notes, file_name};
use crate::od_table::{Rounding, Volume, Zone};
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::Roads;

/// What the import has settled.
pub struct Setting {
    pub roads: Roads,
    /// The nodes that any table names come after the import's zones.
    pub zones: Vec<Zone>,
    /// When its trips leave.
    pub span: Period,
    pub scale: f64,
    pub options: Vec<String>,
}

pub struct Table {
    pub place: Place,
    /// As an import would round them, and as they are. Neither has those within a zone.
    pub trips: Vec<Wanted>,
    pub volumes: Vec<Volume>,
    pub classes: Vec<ClassId>,
    pub rounding: Rounding,
    pub reading: Vec<String>,
    pub warnings: Vec<String>,
}

impl Setting {
    pub fn read(&mut self, path: &Path) -> Result<Table> {
        let (place, name) = (Place::whole(path), file_name(path));
        let arguments =
            ["import", "gmns", "--out=.", "."].into_iter().chain(self.options.iter().map(String::as_str));
        let options = Options::try_parse_from(arguments).map_err(|error| {
            place.clone().error(
                format!("the study's `demand_options` are wrong: {}", error.kind()),
                "import the network again",
            )
        })?;
        let mut options = Options { are_inherited: true, ..options };
        (options.path, options.period, options.demand_scale) =
            (path.into(), Some(self.span), Some(self.scale));
        let (mut notes, mut rules) = (Notes::new(&[]), Rules::default());
        notes.decimal_mark = options.decimal_mark;
        let files = demand_tables::named(path.into(), &mut notes)?;
        let table = demand_tables::read(&files, &options, &mut rules, &mut notes)?;
        let classes = same_classes(&classes_of(&rules), &classes_of(&self.roads.rules), &place)?;
        let (rounding, mut volumes) = (table.rounding(), table.volumes(&mut self.zones, &self.roads));
        volumes.iter_mut().for_each(|it| it.class = classes[usize::from(it.class)]);

        let zones = self.zones.iter().map(|zone| Zone { id: zone.id.clone(), nodes: zone.nodes.clone() });
        let demand = table.into_trips(zones.collect(), &self.roads, |place, id| {
            place.error(
                format!("the study has no zone `{id}`"),
                "use the zones of the table that was imported",
            )
        })?;
        let places = HashMap::<_, u32>::from_iter(self.zones.iter().map(|zone| &zone.id).zip(0..));
        let places = Vec::from_iter(demand.zoning.zones.iter().map(|zone| places.get(&zone.id).copied()));
        let want = |&Trip { period, journey, zones, .. }: &Trip| {
            let (Target::Node(destination), [from, to]) = (journey.target, zones?) else { return None };
            let (class, zones) =
                (classes[usize::from(journey.class)], [places[from as usize]?, places[to as usize]?]);
            Some(Wanted {
                class,
                zones,
                period,
                ends: [journey.origin, destination].map(|node| node as LpId),
            })
        };
        let trips = Vec::from_iter(demand.trips.iter().filter_map(want));

        let reading = std::mem::take(&mut notes.reading.lines);
        let caveats = notes.finish().1;
        let doubts = caveats.guesses.into_iter().map(|it| format!("{name} rests on a guess: {}.", it.text));
        let unused = caveats.unused.into_iter().map(|text| format!("Not used of {name}: {text}."));
        Ok(Table {
            place,
            trips,
            volumes,
            classes,
            rounding,
            reading,
            warnings: doubts.chain(unused).collect(),
        })
    }

    pub fn names_of(&self, classes: &[ClassId]) -> String {
        let all = classes_of(&self.roads.rules);
        Vec::from_iter(classes.iter().map(|&it| &*all[usize::from(it)].name)).join(" and ")
    }
}

fn classes_of(rules: &Rules) -> Vec<Class> {
    if rules.classes.is_empty() { vec![Class::named("car")] } else { rules.classes.clone() }
}

/// For each of a table's classes, the network's.
fn same_classes(own: &[Class], known: &[Class], place: &Place) -> Result<Vec<ClassId>> {
    let find = |class: &Class| {
        let is_same = |it: &Class| {
            it.name.eq_ignore_ascii_case(&class.name)
                || (own.len() + known.len() == 2 && it.kind == class.kind)
        };
        known.iter().position(is_same).map(|at| at as ClassId).ok_or_else(|| {
            let names = Vec::from_iter(known.iter().map(|it| &*it.name)).join(", ");
            let fix = format!("give each table one of its classes in a demand.toml: {names}");
            place.clone().error(format!("the study has no class `{}`", class.name), fix)
        })
    };
    own.iter().map(find).collect()
}
