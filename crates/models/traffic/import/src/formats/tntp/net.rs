//! The file of links, in its own units.

use std::collections::HashMap;
use std::path::Path;

use super::rows::Rows;
use crate::options::Centroids;
use crate::problem::{Located, Notes, Place, Result};
use crate::roads::{Curve, LANE_CAPACITY, Link, Node, Point, Roads};
use crate::units::LengthUnit;

pub struct Net {
    pub file: Rows,
    pub rows: Vec<NetRow>,
}

pub struct NetRow {
    place: Place,
    pub ends: [u32; 2],
    capacity: f64,
    pub length: f64,
    pub time: f64,
    curve: Curve,
    /// Zero in most files.
    pub speed: f64,
}

impl Located for NetRow {
    fn place(&self) -> Place {
        self.place.clone()
    }
}

impl NetRow {
    fn read(file: &Rows) -> Result<Self> {
        let [from, to, capacity, length, time, ref rest @ ..] = file.fields().collect::<Vec<_>>()[..] else {
            let fix = "give at least its tail, head, capacity, length and free-flow time";
            return Err(file.error("this link has too few fields", fix));
        };
        Ok(Self {
            place: file.place(),
            ends: [file.node_number(from)?, file.node_number(to)?],
            capacity: file.amount("the capacity", capacity)?,
            length: file.amount("the length", length)?,
            // Such a link is refused later, unless its time is made anew from its speed.
            time: if time == "inf" { f64::INFINITY } else { file.amount("the free-flow time", time)? },
            curve: match rest {
                [b, power, ..] => Curve { b: file.amount("B", b)?, power: file.amount("the power", power)? },
                _ => Curve::USUAL,
            },
            speed: rest.get(2).and_then(|speed| file.amount("the speed", speed).ok()).unwrap_or(0.0),
        })
    }

    pub fn nodes(&self, roads: &Roads) -> [usize; 2] {
        self.ends.map(|end| roads.node(&end.to_string()).expect("the nodes were made from the links' ends"))
    }
}

impl Net {
    pub fn read(path: &Path) -> Result<Self> {
        let (mut file, mut rows) = (Rows::open(path)?, Vec::new());
        while file.advance()? {
            rows.push(NetRow::read(&file)?);
        }
        // Parallel links are named in this order.
        rows.sort_by_key(|row| {
            (row.ends, [row.time, row.length, row.capacity, row.curve.b].map(f64::to_bits))
        });
        match file.declared("NUMBER OF LINKS") {
            Some(declared) if declared > rows.len() as f64 => {
                let problem = format!("the file ends after {} of its {declared} links", rows.len());
                Err(file.error(problem, "add the rest, or correct <NUMBER OF LINKS>"))
            }
            _ => Ok(Self { file, rows }),
        }
    }

    pub fn add_nodes(
        &self,
        positions: &HashMap<u32, Point>,
        centroids: Option<Centroids>,
        roads: &mut Roads,
        notes: &mut Notes,
    ) -> Result<()> {
        // A zone without links still exists, so that its trips are listed as having no route.
        let plausible = (2 * self.rows.len() + 10_000) as f64;
        let zones = self.file.declared("NUMBER OF ZONES").unwrap_or(0.0).min(plausible) as u32;
        let first_through = match centroids {
            None => self.file.declared("FIRST THRU NODE").unwrap_or(0.0) as u32,
            Some(Centroids::Zones) => zones + 1,
            Some(Centroids::None) => 0,
        };
        let mut numbers: Vec<u32> = (1..=zones).chain(self.rows.iter().flat_map(|row| row.ends)).collect();
        numbers.sort_unstable();
        numbers.dedup();
        for number in numbers {
            let (position, centroid) = (positions.get(&number).copied(), number < first_through);
            roads.add_node(
                Node { id: number.to_string(), position, centroid, zone: None },
                &self.file,
                notes,
            )?;
        }
        Ok(())
    }

    pub fn add_links(
        &self,
        (length, seconds): (LengthUnit, f64),
        roads: &mut Roads,
        notes: &mut Notes,
    ) -> Result<()> {
        for parallel in self.rows.chunk_by(|a, b| a.ends == b.ends) {
            for (row, count) in parallel.iter().zip(1..) {
                let ([tail, head], [from, to]) = (row.ends, row.nodes(roads));
                let link = Link {
                    street: String::new(),
                    signal: None,
                    // Links have no ids of their own here, so they are named after their ends.
                    id: if count == 1 { format!("{tail}-{head}") } else { format!("{tail}-{head}-{count}") },
                    from,
                    to,
                    length_m: row.length * length.metres(),
                    free_flow_s: row.time * seconds,
                    capacity: row.capacity,
                    lanes: (row.capacity / LANE_CAPACITY).round().max(1.0),
                    curve: row.curve,
                    shape: Vec::new(),
                };
                roads.add_link(link, true, row, notes)?;
            }
        }
        Ok(())
    }
}
