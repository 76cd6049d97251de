//! A table of demand, read in the terms of a network that has been imported.

use std::path::Path;

use clap::Parser;
use tidewarp_traffic::rules::{Class, ClassId, Rules};

use super::saved::Terms;
use crate::demand::Period;
use crate::formats::demand_tables::{self, DemandFile};
use crate::notes::{Notes, file_name};
use crate::od_table::{Volume, Zone};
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
    /// How the last table was read, which is the import's own at first.
    pub terms: Terms,
}

pub struct Table {
    pub place: Place,
    pub volumes: Vec<Volume>,
    /// With those that it names and gives no trips.
    pub classes: Vec<ClassId>,
    /// A class, and a time in all or part of which it has no trips. `None` stands for any.
    pub empty_periods: Vec<(Option<ClassId>, Option<Period>)>,
    /// Whether its rows are trips or moments.
    pub is_a_list: bool,
    pub reading: Vec<String>,
    pub warnings: Vec<String>,
}

impl Setting {
    /// Reads a table as the last one was read, but for what it states itself.
    pub fn read(&mut self, path: &Path) -> Result<Table> {
        let (place, name, terms) = (Place::whole(path), file_name(path), &mut self.terms);
        let format = if terms.is_tntp { "tntp" } else { "gmns" };
        let arguments =
            ["import", format, "--out=.", "."].into_iter().chain(terms.options.iter().map(String::as_str));
        let options = Options::try_parse_from(arguments).map_err(|error| {
            place.clone().error(
                format!("the study's `demand_options` are wrong: {}", error.kind()),
                "import the network again",
            )
        })?;
        let options = Options {
            path: path.into(),
            period: terms.period,
            demand_scale: terms.scale,
            are_inherited: true,
            inherited_period: Some(if terms.assumes_morning { Period::MORNING } else { self.span }),
            ..options
        };
        let (mut notes, mut rules) = (Notes::new(&[]), Rules::default());
        notes.decimal_mark = options.decimal_mark;
        let files = demand_tables::in_place_of(&terms.files, path, &mut notes)?;
        let mut table = demand_tables::read(&files, &options, &mut rules, &mut notes)?;
        terms.files = std::mem::take(&mut notes.reading.files);
        let mut classes = same_classes(&classes_of(&rules), &classes_of(&self.roads.rules), &place)?;
        check_figures(&classes_of(&rules), &classes, &classes_of(&self.roads.rules), &terms.files, &place)?;
        if terms.takes_nodes_for_zones {
            table.take_nodes_for_zones();
        }
        let (cells, _) = table.place(&mut self.zones, &self.roads, |place, id| {
            place.error(
                format!("the study has no zone `{id}`"),
                "use the zones of the table that was imported",
            )
        })?;
        let mut volumes = cells.volumes(Some).expect("the cells were made here");
        volumes.iter_mut().for_each(|it| it.class = classes[usize::from(it.class)]);
        let (zeros, known) = (std::mem::take(&mut notes.reading.zeros), classes_of(&self.roads.rules));
        let is_emptied =
            |class: &Class| zeros.classes.iter().any(|it| it.name.eq_ignore_ascii_case(&class.name));
        classes
            .extend((0..).zip(&known).filter(|(_, class)| is_emptied(class)).map(|(id, _): (ClassId, _)| id));
        classes.sort_unstable();
        classes.dedup();
        // A zero for a class that the study lacks ends nothing. Its only class may go by another name.
        let in_study = |(name, period): (Option<String>, _)| match name.filter(|_| known.len() > 1) {
            Some(name) => Some((
                Some(known.iter().position(|it| it.name.eq_ignore_ascii_case(&name))? as ClassId),
                period,
            )),
            None => Some((None, period)),
        };
        let empty_periods = zeros.periods.into_iter().filter_map(in_study).collect();

        let mut reading = std::mem::take(&mut notes.reading.lines);
        reading.extend(terms.files.iter().filter_map(|file| {
            let scale = file.scale.unwrap_or(1.0) * terms.scale.unwrap_or(1.0);
            (scale != 1.0)
                .then(|| format!("in {}, every figure times {}", file_name(&file.path), scale as f32))
        }));
        let caveats = notes.finish().1;
        let doubts = caveats.guesses.into_iter().map(|it| format!("{name} rests on a guess: {}.", it.text));
        let unused = caveats.unused.into_iter().map(|text| format!("Not used of {name}: {text}."));
        Ok(Table {
            place,
            volumes,
            classes,
            empty_periods,
            is_a_list: zeros.are_left_out,
            reading,
            warnings: doubts.chain(unused).collect(),
        })
    }

    pub fn name_of(&self, class: ClassId) -> String {
        classes_of(&self.roads.rules).swap_remove(class.into()).name
    }
}

fn classes_of(rules: &Rules) -> Vec<Class> {
    if rules.classes.is_empty() { vec![Class::named("car")] } else { rules.classes.clone() }
}

/// Both cases have the study's classes, so a list may not give one another size, occupancy or value of time. `ids` are the places
/// of its `own` among the `known`.
fn check_figures(
    own: &[Class],
    ids: &[ClassId],
    known: &[Class],
    files: &[DemandFile],
    place: &Place,
) -> Result<()> {
    let figures = |class: &Class| [Some(class.size), Some(class.occupancy), class.value_of_time];
    for (own, known) in own.iter().zip(ids.iter().map(|&id| &known[usize::from(id)])) {
        for (at, key) in ["pce", "occupancy", "vot"].into_iter().enumerate() {
            let stated = figures(own)[at].filter(|&it| files.iter().any(|file| file.figures[at] == Some(it)));
            if let Some(stated) = stated.filter(|&it| figures(known)[at] != Some(it)) {
                return Err(place.clone().error(
                    format!("it gives `{}` a {key} of {stated}, and the study's class has another", own.name),
                    "leave that out, since both cases must have the same classes. For other vehicles, import a class of their own",
                ));
            }
        }
    }
    Ok(())
}

/// Whether it is the table that a calibration writes, or a list of that. It is of vehicles, at the study's own scale.
pub fn is_calibrated(path: &Path) -> Result<bool> {
    let has_factors = |file: &DemandFile| {
        let table = crate::formats::table::Table::open(&file.path, &["o_zone_id"], None);
        table.is_ok_and(|it| it.headings().eq(["o_zone_id", "d_zone_id", "class", "volume", "factor"]))
    };
    Ok(demand_tables::in_place_of(&[], path, &mut Notes::new(&[]))?.iter().any(has_factors))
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
