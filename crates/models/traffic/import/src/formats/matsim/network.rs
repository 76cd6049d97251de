//! A MATSim network.

use std::collections::BTreeMap;
use std::path::Path;

use super::uses::{Uses, lists, modes_for};
use super::xml::{Tag, Xml};
use crate::checks::map::MapScale;
use crate::formats::table::says_something;
use crate::notes::{Kind, Notes, file_name};
use crate::options::Options;
use crate::problem::{Located, Place, Result};
use crate::roads::{Curve, Link, Node, Roads, standard_crs};
use crate::units::{HOUR, LengthUnit, SpeedUnit};

/// Parts of the names of attributes that only describe a link or a node, or that its own figures allow for.
const HARMLESS: [&str; 9] = [
    "name",
    "type",
    "origid",
    "way:id",
    "highway",
    "allowed_speed",
    "coordinatereferencesystem",
    "geom",
    "surface",
];

/// Keeps the links that any of the `driven` modes may use.
pub fn read(
    path: &Path,
    driven: &[String],
    options: &Options,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<Uses> {
    let driven = Vec::from_iter(driven.iter().flat_map(|mode| modes_for(mode)));
    let (mut uses, mut last_link) = (Uses::default(), String::new());
    let units =
        (options.length_unit.unwrap_or(LengthUnit::Metres), options.speed_unit.unwrap_or(SpeedUnit::Mps));
    let mut xml = Xml::open(path)?;
    let (mut capacity_period, mut unused) = (HOUR, BTreeMap::<String, u64>::new());
    while let Some(tag) = xml.next_tag()? {
        match tag {
            Tag::Open(name) if name == "node" => {
                let node = Node {
                    id: xml.required("id")?.into(),
                    position: xml.position()?,
                    centroid: false,
                    zone: None,
                };
                roads.add_node(node, &xml, notes)?;
            }
            Tag::Open(name) if name == "links" => {
                if let Some(size) = xml.get("effectivecellsize").filter(|size| size.parse() != Ok(7.5)) {
                    notes.unused(format!("the effectivecellsize of {size}, so a car takes 7.5 m of a lane (network.storage_factor)"));
                }
                capacity_period = xml.time("capperiod")?.unwrap_or(HOUR);
                if capacity_period == 0 {
                    return Err(xml
                        .error("capperiod is zero", "write the period of the capacities, such as 01:00:00"));
                }
            }
            Tag::Open(name) if name == "link" => {
                let link = link(&xml, roads, units, capacity_period as f64 / HOUR as f64)?;
                let same_ends =
                    |&other: &usize| (roads.links[other].from, roads.links[other].to) == (link.from, link.to);
                if !roads.links_named(&link.id).unwrap_or_default().iter().all(same_ends) {
                    let problem = format!("link `{}` appears twice, with different ends", link.id);
                    return Err(xml.error(problem, "give each link its own id"));
                }
                let modes = xml.get("modes").unwrap_or("car");
                let for_cars = driven.iter().any(|mode| lists(modes, mode));
                last_link.clone_from(&link.id);
                if for_cars {
                    uses.add_link(&link.id, modes);
                }
                if for_cars && xml.get("permlanes").is_none() {
                    notes.tally(Kind::Guess, "links without a count of lanes, given one", &xml);
                }
                roads.add_link(link, for_cars, &xml, notes)?;
            }
            Tag::Close(name)
                if name == "attribute" && xml.get("name") == Some("coordinateReferenceSystem") =>
            {
                roads.crs = roads.crs.take().or_else(|| standard_crs(xml.text()));
            }
            Tag::Close(name) if name == "attribute" && xml.get("name") == Some("disallowedNextLinks") => {
                uses.add_turns(&last_link, &xml)?
            }
            Tag::Close(name) if name == "attribute" && says_something(xml.text()) => {
                let may_matter =
                    |name: &&str| !HARMLESS.iter().any(|part| name.to_lowercase().contains(part));
                if let Some(name) = xml.get("name").filter(may_matter) {
                    *unused.entry(name.into()).or_default() += 1;
                }
            }
            _ => {}
        }
    }
    if !unused.is_empty() {
        let attributes = Vec::from_iter(unused.iter().map(|(name, count)| format!("`{name}` ({count})")));
        notes.unused(format!("attributes in {}: {}", file_name(path), attributes.join(", ")));
    }
    let lengths = roads.links.iter().map(|link| ([link.from, link.to], link.length_m / units.0.metres()));
    let lengths: Vec<_> = lengths.collect();
    MapScale::measure(roads, &lengths)
        .map_or(Ok(()), |map| map.confirm(units.0, Place::whole(path), notes))?;
    Ok(uses)
}

fn link(
    xml: &Xml,
    roads: &Roads,
    (length, speed): (LengthUnit, SpeedUnit),
    period_hours: f64,
) -> Result<Link> {
    let length_m = xml.required_amount("length")? * length.metres();
    // Tools write "Infinity" for links that should never hold anything up.
    let unlimited =
        |name, limit| if xml.get(name) == Some("Infinity") { Ok(limit) } else { xml.required_amount(name) };
    Ok(Link {
        street: String::new(),
        facility_type: String::new(),
        signal: None,
        id: xml.required("id")?.into(),
        from: roads.link_end(xml.required("from")?, xml)?,
        to: roads.link_end(xml.required("to")?, xml)?,
        length_m,
        free_flow_s: length_m / unlimited("freespeed", f64::MAX)? / speed.metres_a_second(),
        capacity: unlimited("capacity", 1e9)? / period_hours,
        lanes: xml.amount("permlanes", xml.get("permlanes").unwrap_or("1"))?,
        shape: Vec::new(),
        curve: Curve::USUAL,
    })
}
