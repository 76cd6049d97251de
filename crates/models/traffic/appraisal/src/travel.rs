//! The tables in which a ranking or a comparison keeps how far each case drove.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use tidewarp_report::measures::{LINK_VOLUMES, SPEED_SUMS, TRIP_SUMS};
use tidewarp_report::{Roads, batches, numbers};
use tidewarp_results::Folder;
use tidewarp_study::Judgement;

use crate::inputs::Inputs;

pub struct Travel {
    /// By number, without any project.
    links: Vec<Link>,
    /// `link`, and the vehicles in the `base` and with the `project`.
    pub volumes: Rows<3>,
    /// `class`, `trips` and `distance_m`.
    pub trips: Rows<3>,
    /// `class`, `distance_dm` and `travel_ms`.
    pub speeds: Rows<3>,
}

#[derive(Clone, Default)]
struct Link {
    id: String,
    facility_type: String,
    length_m: f64,
}

/// By the project's name, which a comparison leaves out. `None` if there is no such table.
pub struct Rows<const N: usize>(Option<HashMap<String, Vec<Row<N>>>>);

pub struct Row<const N: usize> {
    /// From 0.
    pub seed: usize,
    /// What its figures count for in a saving: 1 in the base, and -1 with the project.
    pub sign: f64,
    pub figures: [i64; N],
}

/// The distance that is no longer driven on one link under one seed.
pub struct LinkSaving<'a> {
    pub seed: usize,
    pub id: &'a str,
    pub facility_type: &'a str,
    pub metres: f64,
}

impl Travel {
    pub fn read(folder: &Folder, roads: &Roads, inputs: &Inputs) -> Result<Self> {
        let types =
            roads.labels().map(|labels| labels.facility_types()).transpose().map_err(anyhow::Error::msg)?;
        let mut links = Vec::new();
        for link in roads.links() {
            let number = link.id as usize;
            links.resize(links.len().max(number + 1), Link::default());
            let (id, imported) = (roads.link_id(link.id), types.as_ref().and_then(|types| types.get(number)));
            let imported = imported.map_or("", String::as_str);
            let facility_type =
                inputs.crashes.as_ref().map_or(imported, |it| it.type_of(&id, imported)).into();
            links[number] = Link { id, facility_type, length_m: link.length_m.into() };
        }
        let speeds = || Rows::read(folder, SPEED_SUMS, ["class", "distance_dm", "travel_ms"]);
        // A ranking of a generated city has these two tables, with no rows.
        let is_imported = roads.is_imported();
        Ok(Self {
            links,
            volumes: Rows::read(folder, LINK_VOLUMES, ["link", "base", "project"])?,
            trips: if is_imported {
                Rows::read(folder, TRIP_SUMS, ["class", "trips", "distance_m"])?
            } else {
                Rows(None)
            },
            speeds: if is_imported && inputs.rates.is_some() { speeds()? } else { Rows(None) },
        })
    }

    /// The ids and the types of all links, with those that projects add. There are none unless crashes are counted.
    pub fn names(&self, inputs: &Inputs, projects: &[Judgement]) -> (BTreeSet<String>, BTreeSet<String>) {
        let Some(crashes) = &inputs.crashes else { return Default::default() };
        let added =
            projects.iter().flat_map(|it| &it.changes).filter(|it| it.link as usize >= self.links.len());
        let all =
            self.links.iter().map(|it| (&it.id, &*it.facility_type)).chain(added.map(|it| (&it.link_id, "")));
        all.map(|(id, imported)| (id.clone(), crashes.type_of(id, imported).to_owned())).unzip()
    }

    /// `None` if the volumes were not kept, or if an early release did not list the links that the project adds.
    pub fn by_link<'a>(&'a self, judgement: &'a Judgement) -> Option<Vec<LinkSaving<'a>>> {
        let changed = BTreeMap::from_iter(judgement.changes.iter().map(|it| (it.link as usize, it)));
        let saving = |&Row { seed, figures: [link, base, project], .. }: &Row<3>| {
            let (before, after) = (self.links.get(link as usize), changed.get(&(link as usize)));
            let (id, length_m) = after
                .map(|it| (&it.link_id, it.length_m.into()))
                .or(before.map(|it| (&it.id, it.length_m)))?;
            let metres = base as f64 * before.map_or(0.0, |it| it.length_m) - project as f64 * length_m;
            let road = before.or_else(|| self.links.get(after?.piece_of? as usize));
            Some(LinkSaving { seed, id, facility_type: road.map_or("", |it| &it.facility_type), metres })
        };
        self.volumes.of(judgement)?.iter().map(saving).collect()
    }
}

impl<const N: usize> Rows<N> {
    fn read(folder: &Folder, file: &str, columns: [&str; N]) -> Result<Self> {
        if !folder.has(file)? {
            return Ok(Self(None));
        }
        let mut projects = HashMap::<String, Vec<_>>::new();
        for batch in batches(folder, file)? {
            let seeds = numbers(&batch, "seed")?;
            let figures = columns.iter().map(|name| numbers(&batch, name)).collect::<Result<Vec<_>>>()?;
            for (at, &seed) in seeds.iter().enumerate() {
                projects.entry(text(&batch, "project_name", at).into()).or_default().push(Row {
                    seed: usize::try_from(seed - 1).with_context(|| format!("{file} has a seed {seed}"))?,
                    sign: if text(&batch, "case", at) == "project" { -1.0 } else { 1.0 },
                    figures: std::array::from_fn(|column| figures[column][at]),
                });
            }
        }
        Ok(Self(Some(projects)))
    }

    pub fn of(&self, judgement: &Judgement) -> Option<&[Row<N>]> {
        let projects = self.0.as_ref()?;
        Some(projects.get(&judgement.project).or(projects.get("")).map_or(&[], Vec::as_slice))
    }
}

/// Nothing, if there is no such column.
fn text<'a>(batch: &'a RecordBatch, column: &str, row: usize) -> &'a str {
    batch.column_by_name(column).and_then(|array| array.as_string_opt::<i32>()).map_or("", |it| it.value(row))
}
