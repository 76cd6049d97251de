//! The user's own ids and coordinates for the numbers in a run's tables.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tidewarp_model::{LpId, Scenario, ScenarioError};
use tidewarp_traffic::Network;

use crate::compiled::{Compiled, LinkRecord};
use crate::demand::Leg;
use crate::formats::osm::shares_when_giving_way;
use crate::network::{Imported, file_error, open};
use crate::provenance::Provenance;
use crate::roads::Point;
use crate::zoning::Zoning;

pub struct Labels {
    /// The coordinate system, such as `EPSG:3735`, if it is known.
    pub crs: Option<String>,
    /// By `lp`.
    pub intersections: Vec<IntersectionLabel>,
    /// By `link`.
    pub links: Vec<LinkLabel>,
    /// By `trip`, for trips that came from plans; otherwise empty.
    pub legs: Vec<Leg>,
    /// The zones of an origin-destination table. Empty for trips that came from plans.
    pub zoning: Zoning,
    pub provenance: Provenance,
    /// The links that end at a signal plan.
    planned: std::collections::HashSet<u32>,
    file: Compiled,
}

#[derive(Serialize, Deserialize)]
pub struct IntersectionLabel {
    pub id: String,
    pub position: Option<Point>,
}

pub struct LinkLabel {
    pub id: String,
    /// The name of its street, or nothing.
    pub street: String,
    pub from: LpId,
    pub to: LpId,
    /// In the user's coordinates, from the upstream end. Empty if the files gave none.
    pub shape: Vec<Point>,
}

/// A row of `links.csv`.
#[derive(Serialize)]
pub struct LinkRow {
    pub link: u32,
    pub link_id: String,
    pub from_node_id: String,
    pub to_node_id: String,
    pub length_m: f32,
    pub free_flow_ms: u32,
    pub capacity_per_hour: f32,
    pub lanes: f32,
    pub street: String,
    pub signal: bool,
}

/// What the compiled file keeps. Straight links have no shape here.
#[derive(Serialize, Deserialize)]
pub struct StoredLabels {
    pub crs: Option<String>,
    pub intersections: Vec<IntersectionLabel>,
    pub shapes: Vec<Vec<Point>>,
    pub streets: Vec<String>,
    /// Each zone with one of its nodes. Empty if a [`Zoning`] follows.
    pub first_nodes: Vec<(String, LpId)>,
    pub legs: Vec<Leg>,
}

impl Labels {
    pub(crate) const TABLES: [&str; 4] = ["intersections.csv", "links.csv", "persons.csv", "classes.csv"];

    /// `None` if the scenario is not an imported one.
    pub fn of(scenario: &Scenario) -> Result<Option<Self>, ScenarioError> {
        if scenario.model != "traffic" || !Imported::accepts(scenario) {
            return Ok(None);
        }
        let root = scenario.root()?;
        let labels = Self::read(open(&root)?).map_err(|problem| file_error(&root, problem))?;
        Ok(Some(Self { provenance: Provenance::read(&root)?, ..labels }))
    }

    pub(crate) fn read(file: Compiled) -> Result<Self, &'static str> {
        let (StoredLabels { crs, intersections, shapes, streets, legs, .. }, zoning) = file.labels()?;
        let label = |(((id, street), mut shape), number): (((String, String), Vec<Point>), u32)| {
            let LinkRecord { from, to, .. } = file.link(number);
            if shape.len() < 2 {
                let ends = [from, to].map(|lp| intersections[lp as usize].position);
                shape = ends.into_iter().collect::<Option<_>>().unwrap_or_default();
            }
            LinkLabel { id, street, from, to, shape }
        };
        let links = file.link_ids()?.into_iter().zip(streets).zip(shapes).zip(0..).map(label).collect();
        let movements = file.rules()?.signal_plans.into_iter().flat_map(|plan| plan.movements);
        let planned = movements.map(|movement| movement.links[0]).collect();
        Ok(Self { crs, intersections, links, legs, zoning, planned, provenance: Provenance::default(), file })
    }

    /// The names and contents of `intersections.csv`, `links.csv`, `persons.csv` for plans, and `classes.csv` for several classes. The first
    /// column of each is the number that a run's tables use.
    pub fn tables(&self) -> Vec<(&'static str, Vec<u8>)> {
        self.tables_with(&[], (0..self.links.len() as u32).map(|link| self.link_row(link)))
    }

    /// What kind of road the files called each link, by its number. There are none if they named no kinds.
    pub fn facility_types(&self) -> Result<Vec<String>, &'static str> {
        self.file.facility_types()
    }

    /// By link, the share of its capacity at a signal that it has without one. `None` unless the network is a map's, since
    /// other files state capacities that do not hang on signals.
    pub fn shares_when_giving_way(&self) -> Option<Vec<f64>> {
        let types = self.facility_types().ok().filter(|types| types.len() == self.links.len())?;
        let links = self.links.iter().zip(&types).zip(0..);
        shares_when_giving_way(links.map(|((label, kind), link)| (&*label.id, &**kind, self.file.link(link))))
    }

    /// A link as it was imported.
    pub fn link_row(&self, link: u32) -> LinkRow {
        let (label, record) = (&self.links[link as usize], self.file.link(link));
        LinkRow {
            link,
            link_id: label.id.clone(),
            from_node_id: self.intersections[label.from as usize].id.clone(),
            to_node_id: self.intersections[label.to as usize].id.clone(),
            length_m: record.length_m,
            free_flow_ms: record.free_flow_ms,
            capacity_per_hour: record.capacity,
            lanes: record.lanes,
            street: label.street.clone(),
            signal: record.signal().is_some() || self.planned.contains(&link),
        }
    }

    /// The same tables, with some more intersections, and these links in place of those that were imported.
    pub fn tables_with(
        &self,
        more: &[IntersectionLabel],
        links: impl Iterator<Item = LinkRow>,
    ) -> Vec<(&'static str, Vec<u8>)> {
        let intersections = self.intersections.iter().chain(more).zip(0_u32..).map(|(intersection, lp)| {
            let (x, y) = intersection.position.map(|[x, y]| (x, y)).unzip();
            (lp, as_id(&intersection.id), x, y)
        });
        let link_headings = "link,link_id,from_node_id,to_node_id,length_m,free_flow_ms,capacity_per_hour,lanes,street,signal";
        let legs = self.legs.iter().zip(0_u32..).map(|(leg, trip)| (trip, as_id(&leg.person), leg.number));
        let persons = (!self.legs.is_empty()).then(|| csv_table("trip,person_id,leg", legs));
        let links = links.map(|link| LinkRow {
            link_id: as_id(&link.link_id).into(),
            from_node_id: as_id(&link.from_node_id).into(),
            to_node_id: as_id(&link.to_node_id).into(),
            street: as_text(&link.street),
            ..link
        });
        let tables = [csv_table("lp,node_id,x,y", intersections), csv_table(link_headings, links)];
        let classes = self.file.rules().map(|rules| rules.classes).unwrap_or_default();
        let rows = (0_u32..)
            .zip(&classes)
            .map(|(id, it)| (id, as_id(&it.name), it.size, it.occupancy, it.value_of_time));
        let classes = (classes.len() > 1).then(|| csv_table("class,class_name,pce,occupancy,vot", rows));
        let tables = tables.into_iter().map(Some).chain([persons, classes]);
        Self::TABLES.into_iter().zip(tables).filter_map(|(name, table)| Some((name, table?))).collect()
    }
}

/// A spreadsheet would run a cell that begins like a formula. One apostrophe can always be taken off again.
pub fn as_text(text: &str) -> String {
    let is_risky = text.trim_start_matches(' ').starts_with(['=', '+', '-', '@', '\t', '\r', '\n', '\'']);
    format!("{}{text}", if is_risky { "'" } else { "" })
}

/// The same for an id, by which programs join tables. One such as `-12` or `-12#3` can call nothing, and stays as it is.
pub fn as_id(id: &str) -> Cow<'_, str> {
    let is_plain = |letter: char| letter.is_alphanumeric() || "-+#_.:".contains(letter);
    if id.chars().all(is_plain) { id.into() } else { as_text(id).into() }
}

pub fn csv_table(headings: &str, mut rows: impl Iterator<Item = impl Serialize>) -> Vec<u8> {
    let mut writer =
        csv::WriterBuilder::new().has_headers(false).from_writer(format!("{headings}\n").into_bytes());
    rows.try_for_each(|row| writer.serialize(row)).expect("the rows are flat, and all of one length");
    writer.into_inner().expect("writing to memory cannot fail")
}
