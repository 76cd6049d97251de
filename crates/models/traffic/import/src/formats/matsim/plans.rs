//! The selected plan of each person, as it is written.

use std::collections::HashMap;
use std::path::Path;

use tidewarp_model::Time;

use super::PLANS_ROOTS;
use super::xml::{Tag, Xml};
use crate::problem::{Located, Place, Result};
use crate::roads::{Point, standard_crs};

#[derive(Default)]
pub struct Plan {
    pub person: String,
    pub subpopulation: Option<String>,
    selected: bool,
    /// Whether it is in the format `plans_v4`.
    pub is_old: bool,
    /// By mode: the id of the person's vehicle, and its type.
    pub vehicles: [HashMap<String, String>; 2],
    /// Leg `i` leads from activity `i` to activity `i + 1`.
    pub activities: Vec<Activity>,
    pub legs: Vec<PlannedLeg>,
}

pub struct Activity {
    pub place: Place,
    pub link: Option<String>,
    pub position: Option<Point>,
    pub end: Option<Time>,
    pub duration: Option<Time>,
}

pub struct PlannedLeg {
    pub place: Place,
    pub mode: String,
    pub depart: Option<Time>,
    pub travel: Option<Time>,
    /// The first and last links, if the route names them.
    pub ends: [Option<String>; 2],
    pub route: Option<Route>,
    pub vehicle: Option<String>,
}

/// Ids separated by white space.
pub enum Route {
    /// From the end of the departure link to the start of the arrival link.
    Nodes(String),
    Links(String),
}

impl Located for PlannedLeg {
    fn place(&self) -> Place {
        self.place.clone()
    }
}

/// Hands over each person's selected plan: the last if several are, and the first if none is. Gives the coordinate
/// system that the file states.
pub fn read(
    path: &Path,
    facilities: &Facilities,
    mut take: impl FnMut(Plan) -> Result<()>,
) -> Result<Option<String>> {
    let mut xml = Xml::open(path)?;
    let routes_list_nodes = match xml.next_tag()? {
        Some(Tag::Open(root)) if PLANS_ROOTS.contains(&root.as_str()) => root == "plans",
        _ => {
            return Err(
                xml.error("this file holds no plans", "give one that begins with <population> or <plans>")
            );
        }
    };
    let (mut person, mut plan, mut chosen) = (String::new(), Plan::default(), None::<Plan>);
    let (mut crs, mut subpopulation, mut vehicles) = (None, None, <[HashMap<_, _>; 2]>::default());
    while let Some(tag) = xml.next_tag()? {
        match tag {
            Tag::Open(name) => match name.as_str() {
                "person" => person = xml.required("id")?.into(),
                "plan" => {
                    let selected = matches!(xml.get("selected"), Some("yes" | "true"));
                    plan = Plan {
                        person: person.clone(),
                        selected,
                        is_old: routes_list_nodes,
                        ..Plan::default()
                    };
                }
                "act" | "activity" => plan.add_activity(&xml, facilities)?,
                "leg" => plan.add_leg(&xml)?,
                _ => {}
            },
            Tag::Close(name) => match name.as_str() {
                "attribute" if xml.get("name") == Some("coordinateReferenceSystem") => {
                    crs = standard_crs(xml.text())
                }
                "attribute" if xml.get("name") == Some("subpopulation") => {
                    subpopulation = Some(xml.text().into())
                }
                "attribute" if let Some(name @ ("vehicles" | "vehicleTypes")) = xml.get("name") => {
                    vehicles[usize::from(name != "vehicles")] =
                        serde_json::from_str(xml.text()).unwrap_or_default();
                }
                "route" => plan.add_route(&xml, routes_list_nodes)?,
                "plan" if plan.legs.len() >= plan.activities.len().max(1) => {
                    return Err(xml.error("this plan ends with a leg", "add the activity that it leads to"));
                }
                "plan" if plan.selected || chosen.is_none() => {
                    chosen = Some(std::mem::take(&mut plan));
                }
                "person" => {
                    let (vehicles, subpopulation) = (std::mem::take(&mut vehicles), subpopulation.take());
                    chosen.take().map_or(Ok(()), |plan| take(Plan { vehicles, subpopulation, ..plan }))?;
                }
                _ => {}
            },
        }
    }
    Ok(crs)
}

/// By id, the link and the place of each.
pub type Facilities = HashMap<String, (Option<String>, Option<Point>)>;

pub fn read_facilities(path: &Path) -> Result<Facilities> {
    let (mut xml, mut facilities) = (Xml::within(path, "facilities")?, Facilities::new());
    while let Some(tag) = xml.next_tag()? {
        if matches!(tag, Tag::Open(name) if name == "facility") {
            facilities
                .insert(xml.required("id")?.into(), (xml.get("linkId").map(String::from), xml.position()?));
        }
    }
    Ok(facilities)
}

impl Plan {
    fn add_activity(&mut self, xml: &Xml, facilities: &Facilities) -> Result<()> {
        if self.activities.len() != self.legs.len() {
            return Err(xml.error("two activities follow each other", "put a leg between them"));
        }
        let (link, position) =
            xml.get("facility").and_then(|id| facilities.get(id)).cloned().unwrap_or_default();
        self.activities.push(Activity {
            place: xml.place(),
            link: xml.get("link").map(String::from).or(link),
            position: xml.position()?.or(position),
            end: xml.time("end_time")?,
            duration: xml.time("max_dur")?.or(xml.time("dur")?),
        });
        Ok(())
    }

    fn add_leg(&mut self, xml: &Xml) -> Result<()> {
        if self.activities.len() != self.legs.len() + 1 {
            return Err(xml.error("this leg does not follow an activity", "put an activity before it"));
        }
        self.legs.push(PlannedLeg {
            place: xml.place(),
            mode: xml.required("mode")?.into(),
            depart: xml.time("dep_time")?,
            travel: xml.time("trav_time")?,
            ends: [None, None],
            route: None,
            vehicle: None,
        });
        Ok(())
    }

    fn add_route(&mut self, xml: &Xml, lists_nodes: bool) -> Result<()> {
        let stray = || xml.error("this route is outside a leg", "move it into its <leg>");
        let leg = self.legs.last_mut().ok_or_else(stray)?;
        leg.travel = xml.time("trav_time")?.or(leg.travel);
        leg.vehicle = xml.get("vehicleRefId").filter(|&id| id != "null").map(String::from);
        leg.ends = ["start_link", "end_link"].map(|name| xml.get(name).map(String::from));
        if !xml.text().is_empty() && xml.get("type").is_none_or(|kind| kind == "links") {
            leg.route = Some(if lists_nodes { Route::Nodes } else { Route::Links }(xml.text().into()));
        }
        Ok(())
    }
}
