//! The file of links, in its own units.

use std::collections::HashMap;
use std::path::Path;

use tidewarp_traffic::rules::{Classes, Hours, Rules, Toll};

use super::columns::{Columns, FIXED};
use super::rows::{Rows, node_number};
use crate::checks::{Sample, capacity};
use crate::formats::table::{Term, says_something, unused_columns};
use crate::notes::{Kind, Notes};
use crate::options::{CapacityPer, Centroids, Options};
use crate::problem::{Located, Place, Result};
use crate::roads::{Curve, LANE_CAPACITY, Link, Node, Point, Roads};
use crate::units::LengthUnit;

/// The ways in which a header says that capacities are for one lane.
const PER_LANE: [&str; 5] = ["per lane", "per_lane", "/lane", "/ln", "phpl"];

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
    lanes: Option<f64>,
    toll: f64,
    /// How many fields it has, and those after the fixed ones.
    fields: usize,
    rest: Vec<String>,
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
            ends: [node_number(from, file)?, node_number(to, file)?],
            capacity: file.amount("the capacity", capacity)?,
            length: file.amount("the length", length)?,
            // Such a link is refused later, unless its time is made anew from its speed.
            time: if time == "inf" { f64::INFINITY } else { file.amount("the free-flow time", time)? },
            curve: match rest {
                [b, power, ..] => Curve { b: file.amount("B", b)?, power: file.amount("the power", power)? },
                _ => Curve::USUAL,
            },
            speed: rest.get(2).and_then(|speed| file.amount("the speed", speed).ok()).unwrap_or(0.0),
            lanes: None,
            toll: 0.0,
            fields: file.fields().count(),
            rest: file.fields().skip(FIXED).map(String::from).collect(),
        })
    }

    /// The capacity stays in the file's unit, of which `scale` makes vehicles an hour.
    fn capacity_and_lanes(&self, per: CapacityPer, scale: f64, notes: &mut Notes) -> (f64, f64) {
        match (self.lanes, per) {
            // A capacity of 1 only marks that the real one is folded into B.
            (Some(lanes), CapacityPer::Lane) if self.capacity != 1.0 => (self.capacity * lanes, lanes),
            (Some(lanes), _) => (self.capacity, lanes),
            (None, CapacityPer::Lane) => {
                notes.tally(
                    Kind::Guess,
                    "links with a lane's capacity and no count of lanes, given one",
                    self,
                );
                (self.capacity, 1.0)
            }
            (None, CapacityPer::Link) => {
                notes.tally(
                    Kind::Guess,
                    "links without a count of lanes, given one for each 1800 vehicles an hour",
                    self,
                );
                (self.capacity, (self.capacity * scale / LANE_CAPACITY).round().max(1.0))
            }
        }
    }

    pub fn nodes(&self, roads: &Roads) -> [usize; 2] {
        self.ends.map(|end| roads.node(&end.to_string()).expect("the nodes were made from the links' ends"))
    }
}

impl Net {
    pub fn read(path: &Path, notes: &mut Notes) -> Result<Self> {
        let (mut file, mut rows) = (Rows::open(path)?, Vec::new());
        while file.advance()? {
            rows.push(NetRow::read(&file)?);
        }
        let count = rows.iter().map(|row| row.fields).max().unwrap_or(0);
        let columns = Columns::find(&file.headers, count, Place::whole(path))?;
        if columns.lanes().is_none() && file.headers.contains("lanes") {
            notes.unused("the lanes that the header speaks of, since no heading has a name for each column");
        }
        for row in &mut rows {
            let lanes = columns.lanes().and_then(|at| row.rest.get(at));
            let lanes = lanes.map(|text| row.amount("the count of lanes", text)).transpose()?;
            row.lanes = lanes.filter(|&lanes| lanes > 0.0);
            let toll = columns.toll().and_then(|at| row.rest.get(at));
            row.toll = toll.map_or(Ok(0.0), |text| row.amount("the toll", text))?;
        }
        let filled = |at: usize| {
            rows.iter().filter(|row| row.rest.get(at).is_some_and(|text| says_something(text))).count()
        };
        let unused = columns.unused().map(|(at, name)| (name.clone(), filled(at) as u64));
        unused_columns(path, unused).into_iter().for_each(|line| notes.unused(line));
        if toll_terms(&file.headers).contains(&Term::PerLength) && rows.iter().any(|row| row.toll > 0.0) {
            let fix = "multiply it by the length, and take the unit out of the heading";
            return Err(Place::whole(path).error("the toll is a price by distance", fix));
        }
        if file.declared("DISTANCE FACTOR").is_some_and(|factor| factor != 0.0) {
            notes.unused("<DISTANCE FACTOR>, since drivers weigh nothing but time and tolls");
        }
        // Parallel links are named in this order.
        rows.sort_by_key(|row| {
            (
                row.ends,
                [row.time, row.length, row.capacity, row.curve.b, row.lanes.unwrap_or(0.0), row.toll]
                    .map(f64::to_bits),
            )
        });
        match file.declared("NUMBER OF LINKS") {
            Some(declared) if declared > rows.len() as f64 => {
                let problem = format!("the file ends after {} of its {declared} links", rows.len());
                Err(file.error(
                    problem,
                    "copy the file again; correct <NUMBER OF LINKS> only if links were taken out on purpose",
                ))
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
        let first_through = match (centroids, self.file.declared("FIRST THRU NODE")) {
            (None, Some(first)) => first as u32,
            (None, None) => {
                notes.guess(
                    "routes may pass through zones, since there is no <FIRST THRU NODE> (--centroids)",
                );
                0
            }
            (Some(Centroids::Zones), _) => zones + 1,
            (Some(Centroids::None), first) => {
                if first.is_some_and(|first| first > 1.0) {
                    notes.unused(
                        "<FIRST THRU NODE>, so routes may take short cuts through zones (--centroids)",
                    );
                }
                0
            }
        };
        let mut numbers: Vec<u32> = (1..=zones).chain(self.rows.iter().flat_map(|row| row.ends)).collect();
        numbers.sort_unstable();
        numbers.dedup();
        for number in numbers {
            let (position, centroid) = (positions.get(&number).copied(), number < first_through);
            roads.add_node(
                Node {
                    id: number.to_string(),
                    position,
                    centroid,
                    zone: (number <= zones).then(|| number.to_string()),
                },
                &self.file,
                notes,
            )?;
        }
        Ok(())
    }

    /// The format's capacities are the whole link's, but those that come with a column of lanes may not be.
    pub fn capacity_per(&self, options: &Options, place: &Place, notes: &mut Notes) -> Result<CapacityPer> {
        if let Some(per) = options.capacity_per {
            return Ok(per);
        }
        let is_stated = PER_LANE.iter().any(|words| self.file.headers.contains(words));
        let stated = if is_stated { CapacityPer::Lane } else { CapacityPer::Link };
        let links = self.rows.iter().filter_map(|row| Some((row.capacity, row.lanes?)));
        let Some(per) = capacity::likely_per(links, options.capacity_scale, place, notes)? else {
            return Ok(stated);
        };
        if !(is_stated && per == stated) {
            capacity::note_guess(per, notes);
        }
        Ok(per)
    }

    /// Whether the tolls are in cents, if their heading says.
    fn are_cents(&self) -> Option<bool> {
        let terms = toll_terms(&self.file.headers);
        [true, false].into_iter().find(|&is_cents| terms.contains(&Term::Money { is_cents }))
    }

    /// The money in a unit of the tolls, which the format leaves open.
    fn toll_unit(&self) -> f64 {
        let tolls = Sample::of(self.rows.iter().map(|row| row.toll));
        if self.are_cents().unwrap_or(tolls.is_some_and(|tolls| tolls.median() >= 10.0)) { 0.01 } else { 1.0 }
    }

    /// `<TOLL FACTOR>` is the time that a unit of toll is worth, in a unit of so many seconds.
    pub fn weigh_tolls(&self, seconds: f64, rules: &mut Rules, notes: &mut Notes) {
        match self.file.declared("TOLL FACTOR") {
            _ if rules.tolls.is_empty() => {}
            Some(factor) if factor > 0.0 => {
                if rules.classes.is_empty() {
                    rules.class_named("car");
                }
                for class in &mut rules.classes {
                    class.value_of_time.get_or_insert(self.toll_unit() * 3600.0 / (factor * seconds));
                }
            }
            Some(_) => {
                notes.unused("the tolls, which a <TOLL FACTOR> of 0 gives no weight");
                rules.tolls.clear();
            }
            None => {}
        }
        if self.are_cents().is_none() && self.toll_unit() != 1.0 && !rules.tolls.is_empty() {
            notes.guess("tolls are read as cents, since most are 10 or more");
        }
    }

    pub fn add_links(
        &self,
        (length, seconds): (LengthUnit, f64),
        capacity_per: CapacityPer,
        capacity_scale: f64,
        roads: &mut Roads,
        notes: &mut Notes,
    ) -> Result<()> {
        let toll_unit = self.toll_unit();
        for parallel in self.rows.chunk_by(|a, b| a.ends == b.ends) {
            for (row, count) in parallel.iter().zip(1..) {
                let ([tail, head], [from, to]) = (row.ends, row.nodes(roads));
                let (capacity, lanes) = row.capacity_and_lanes(capacity_per, capacity_scale, notes);
                let link = Link {
                    street: String::new(),
                    facility_type: String::new(),
                    signal: None,
                    // Links have no ids of their own here, so they are named after their ends.
                    id: if count == 1 { format!("{tail}-{head}") } else { format!("{tail}-{head}-{count}") },
                    from,
                    to,
                    length_m: row.length * length.metres(),
                    free_flow_s: row.time * seconds,
                    capacity,
                    lanes,
                    curve: row.curve,
                    shape: Vec::new(),
                };
                let (number, price) = (roads.links.len(), row.toll * toll_unit);
                roads.add_link(link, true, row, notes)?;
                let toll = Toll::new(number as u32, Classes::ALL, Hours::ALWAYS, price);
                roads.rules.tolls.extend((price > 0.0 && number < roads.links.len()).then_some(toll));
            }
        }
        Ok(())
    }
}

/// The unit in a heading such as `toll (cents)`.
fn toll_terms(headers: &str) -> Vec<Term> {
    let unit = headers
        .split("toll")
        .skip(1)
        .find_map(|rest| rest.trim_start_matches(' ').strip_prefix('(')?.split_once(')'));
    unit.map_or(Vec::new(), |(unit, _)| Term::all_in(unit))
}
