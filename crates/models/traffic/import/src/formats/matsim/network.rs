//! A MATSim network.

use std::path::Path;

use super::xml::{Tag, Xml};
use crate::checks::map::MapScale;
use crate::options::Options;
use crate::problem::{Located, Notes, Place, Result};
use crate::roads::{Curve, Link, Node, Roads, standard_crs};
use crate::units::{HOUR, LengthUnit, SpeedUnit};

pub fn read(path: &Path, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let units =
        (options.length_unit.unwrap_or(LengthUnit::Metres), options.speed_unit.unwrap_or(SpeedUnit::Mps));
    let mut xml = Xml::open(path)?;
    let mut capacity_period = HOUR;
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
                let for_cars =
                    xml.get("modes").is_none_or(|modes| modes.split(',').any(|mode| mode.trim() == "car"));
                roads.add_link(link, for_cars, &xml, notes)?;
            }
            Tag::Close(name)
                if name == "attribute" && xml.get("name") == Some("coordinateReferenceSystem") =>
            {
                roads.crs = roads.crs.take().or_else(|| standard_crs(xml.text()));
            }
            _ => {}
        }
    }
    let lengths = roads.links.iter().map(|link| ([link.from, link.to], link.length_m / units.0.metres()));
    let lengths: Vec<_> = lengths.collect();
    MapScale::measure(roads, &lengths).map_or(Ok(()), |map| map.confirm(units.0, Place::whole(path), notes))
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
