//! `link.csv`.

mod columns;
mod conventions;

use std::collections::HashSet;
use std::path::Path;

use clap::ValueEnum;
use tidewarp_traffic::rules::{Ban, Classes, Hours};

use super::calendar::Timed;
use super::geometry::read_geometry;
use super::lanes::Layout;
use super::link_day::LinkDay;
use super::link_rules::{Change, LinkRules, Tolls};
use super::segments::Segment;
use super::settings::Settings;
use super::units::Units;
use crate::checks::capacity::UNLIMITED;
use crate::formats::modes::Modes;
use crate::formats::table::{Column, Table, Term};
use crate::money::currency_in;
use crate::notes::{Kind, Notes};
use crate::options::{CapacityPer, Options};
use crate::problem::{Errors, Located, Place, Result};
use crate::roads::{Curve, LANE_CAPACITY, Link, Point, Roads, distance_along};
use crate::units::{LengthUnit, SpeedUnit};
use columns::{Columns, FROM_NODE};
pub use conventions::{open_connectors, settle_directions};

const DEFAULT_METRES_A_SECOND: f64 = 50.0 / 3.6;

/// A row of `link.csv`, in the file's own units.
pub struct LinkRow {
    place: Place,
    pub id: String,
    street: String,
    pub ends: [usize; 2],
    direction: Direction,
    pub uses: String,
    /// These follow from the uses, once the classes are known. The last also heeds those of its lanes.
    pub admitted: Classes,
    pub for_traffic: bool,
    pub for_cars: bool,
    pub tolls: Tolls,
    /// DTALite's uses and tolls for each of its periods, in order.
    pub by_period: Vec<(Option<String>, Tolls)>,
    pub changes: Vec<Timed<Change>>,
    /// DTALite bans turns by the nodes that they lead to.
    barred_nodes: Vec<usize>,
    pub length: Option<f64>,
    pub speed: Option<f64>,
    pub capacity: Option<f64>,
    pub lanes: Option<f64>,
    pub layout: Layout,
    pub segments: Vec<Segment>,
    /// These four come from columns of static assignment, whose units are fixed.
    pub miles: Option<f64>,
    pub mph: Option<f64>,
    pub minutes: Option<f64>,
    pub link_capacity: Option<f64>,
    curve: Curve,
    /// What each column of types calls it, in lower case.
    pub types: [String; 3],
    /// Whether its name is just that of a connector. Real roads have names such as Airport Connector.
    pub named_connector: bool,
    is_unlimited: bool,
    shape: Vec<Point>,
}

#[derive(PartialEq)]
enum Direction {
    OneWay,
    BothWays,
    /// A `dir_flag` of 0 means both ways to some tools, and only that there is no shape to others.
    BothWaysUnlessListed,
    /// One way, with a `dir_flag` of -1 and no word on which.
    Flagged,
}

impl Located for LinkRow {
    fn place(&self) -> Place {
        self.place.clone()
    }
}

pub fn read(
    path: &Path,
    geometry: Option<&Path>,
    modes: &Modes,
    settings: &mut Settings,
    options: &Options,
    roads: &Roads,
    notes: &mut Notes,
) -> Result<Vec<LinkRow>> {
    let shapes = geometry.map(|path| read_geometry(path, notes)).transpose()?.unwrap_or_default();
    let (mut table, mut rows) = (Table::of_import(path, &FROM_NODE, notes)?, Vec::new());
    let columns = Columns::find(&mut table, modes)?;
    settings.long_length =
        table.length_unit(columns.length).or(unit_in_name(&table, columns.length)).or(settings.long_length);
    settings.speed =
        table.speed_unit(columns.speed).or(unit_in_name(&table, columns.speed)).or(settings.speed);
    settings.capacity_per =
        table.heed(columns.capacity, |term| if let Term::Per(what) = term { Some(what) } else { None });
    let tolls = table.headings().enumerate().filter(|(_, heading)| heading.contains("toll"));
    let mut currencies = tolls.filter_map(|(at, _)| currency_in(table.label(at)));
    settings.currency = currencies.next().or(settings.currency.take());
    drop(currencies);
    table.states(columns.link_capacity, Term::Per(CapacityPer::Link));
    let lanes = table.headings().position(|heading| heading == "lanes");
    table.states(lanes, Term::Per(CapacityPer::Link));
    let [is_daily, whole_is_daily] = [columns.capacity, columns.link_capacity].map(|it| table.is_daily(it));
    if (is_daily || whole_is_daily && columns.capacity.is_none()) && options.capacity_scale.is_none() {
        let fix = "give the --capacity-scale that makes them vehicles an hour";
        return Err(table.heading_place().error("the capacities are for a day, or in an unknown unit", fix));
    }
    table.each_row(|table| columns.row(table, &shapes, roads).map(|row| rows.push(row)))?;
    if settings.flags_turn_links {
        let listed: HashSet<[usize; 2]> = rows.iter().map(|row| row.ends).collect();
        for row in
            rows.iter_mut().filter(|row| row.direction == Direction::Flagged && !listed.contains(&row.back()))
        {
            notes.tally(Kind::Guess, "links that are turned round, as DTALite reads a dir_flag of -1", row);
            row.ends.reverse();
        }
    }
    // Of rows that repeat an id and its ends, the one that is kept must not depend on their order.
    let figures =
        |row: &LinkRow| [row.length, row.speed, row.capacity, row.lanes].map(|n| n.map(f64::to_bits));
    rows.sort_by_key(|row| (row.ends, figures(row)));
    // Parallel links without ids are named as those of TNTP are.
    for parallel in rows.chunk_by_mut(|a, b| a.ends == b.ends) {
        for (row, count) in parallel.iter_mut().filter(|row| row.id.is_empty()).zip(1..) {
            let [from, to] = row.ends.map(|node| &roads.nodes[node].id);
            row.id = if count == 1 { format!("{from}-{to}") } else { format!("{from}-{to}-{count}") };
        }
    }
    Ok(rows)
}

/// As in `length_km`.
fn unit_in_name<Unit: ValueEnum>(table: &Table, column: Column) -> Option<Unit> {
    Unit::from_str(table.heading(column).rsplit('_').next()?, true).ok()
}

pub fn add(
    rows: &[LinkRow],
    units: &Units,
    rules: &LinkRules,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<()> {
    let (mut errors, mut barred_turns) = (Errors::default(), Vec::new());
    let mut add = |row: &LinkRow| {
        let day_of =
            |notes: &mut Notes| LinkDay::new(row, row.link(units, roads, notes)?, rules, units, notes);
        // No result rests on what is guessed of a footpath.
        let path = (!row.for_cars).then(|| day_of(&mut Notes::default())).transpose()?;
        let day = path.filter(|day| !day.is_ever_driven()).map_or_else(|| day_of(notes), Ok)?;
        let (links, is_driven) = (day.links(), day.is_ever_driven());
        let turn_round = |link: &Link| Link {
            from: link.to,
            to: link.from,
            shape: link.shape.iter().rev().copied().collect(),
            ..link.clone()
        };
        let back = row.stands_for_the_way_back(rows, notes).then(|| links.iter().map(turn_round).collect());
        for links in std::iter::once(links).chain(back) {
            let first = roads.links.len();
            roads.add_with_reserved_lanes(links, is_driven, row, notes)?;
            for ((place, link), number) in roads.links[first..].iter().enumerate().zip(first as u32..) {
                day.add_rules(place, link, number, &mut roads.rules);
                let barred = row.barred_nodes.iter().filter(|_| link.to == row.ends[1]);
                barred_turns.extend(barred.map(|&node| ([link.to, node], number)));
            }
        }
        Ok(())
    };
    rows.iter().for_each(|row| _ = errors.keep(add(row)));
    barred_turns.sort_unstable();
    for (exit, number) in roads.links.iter().zip(0..) {
        let later = &barred_turns[barred_turns.partition_point(|(ends, _)| *ends < [exit.from, exit.to])..];
        for &(_, from) in later.iter().take_while(|(ends, _)| *ends == [exit.from, exit.to]) {
            roads.rules.bans.push(Ban {
                links: vec![from, number],
                classes: Classes::ALL,
                hours: Hours::ALWAYS,
            });
        }
    }
    errors.finish()
}

impl LinkRow {
    pub fn may_run_both_ways(&self) -> bool {
        matches!(self.direction, Direction::BothWays | Direction::BothWaysUnlessListed)
    }

    pub fn back(&self) -> [usize; 2] {
        [self.ends[1], self.ends[0]]
    }

    /// The rows that run against it. All are in the order of their ends.
    fn against<'a>(&self, rows: &'a [Self]) -> &'a [Self] {
        let later = &rows[rows.partition_point(|row| row.ends < self.back())..];
        &later[..later.partition_point(|row| row.ends == self.back())]
    }

    fn is_as_long_as(&self, other: &Self) -> bool {
        match (self.length, other.length) {
            (Some(own), Some(other)) => (own - other).abs() <= 0.01 * own,
            (own, other) => own == other,
        }
    }

    /// It does not if the way back has a row of its own.
    fn stands_for_the_way_back(&self, rows: &[Self], notes: &mut Notes) -> bool {
        let against = self.against(rows);
        let (stands, guess) = match self.direction {
            Direction::OneWay | Direction::Flagged => return false,
            Direction::BothWaysUnlessListed if !against.is_empty() => return false,
            Direction::BothWaysUnlessListed => (true, "links that run both ways, by a dir_flag of 0 or 2"),
            Direction::BothWays if against.iter().any(|other| other.id == self.id) => return false,
            Direction::BothWays if !against.iter().any(|other| other.for_cars) => return true,
            Direction::BothWays
                if against
                    .iter()
                    .any(|other| other.admitted == self.admitted && self.is_as_long_as(other)) =>
            {
                (
                    false,
                    "two-way links whose way back is taken to be the row of the same length that runs against them",
                )
            }
            Direction::BothWays => (true, "links that run both ways, although another row runs against them"),
        };
        notes.tally(Kind::Guess, guess, self);
        stands
    }

    fn link(&self, units: &Units, roads: &Roads, notes: &mut Notes) -> Result<Link> {
        let ([from, to], length_m) = (self.ends, self.length_m(units, roads, notes)?);
        let speed = self.speed.map(|speed| speed * units.speed.metres_a_second());
        let speed = speed.or(self.mph.map(|mph| mph * SpeedUnit::Mph.metres_a_second()));
        let differs =
            |(speed, minutes): (f64, f64)| !(0.8..1.25).contains(&(minutes * 60.0 * speed / length_m));
        if speed.zip(self.minutes).is_some_and(differs) && length_m > 0.0 {
            notes.tally(
                Kind::Unused,
                "links whose VDF_fftt is ignored, because it disagrees with their length and speed",
                self,
            );
        }
        let mut default = |value, note| {
            notes.tally(Kind::Guess, note, self);
            value
        };
        let free_flow_s = speed.map(|speed| length_m / speed).or(self.minutes.map(|minutes| minutes * 60.0));
        let free_flow_s = free_flow_s.unwrap_or_else(|| {
            default(length_m / DEFAULT_METRES_A_SECOND, "links without a speed, given 50 km/h")
        });
        let lanes = self.lanes.unwrap_or_else(|| default(1.0, "links without a count of lanes, given one"));
        let times = if units.capacity_per == CapacityPer::Lane { lanes } else { 1.0 };
        let capacity = self.capacity.map(|capacity| capacity * times).or(self.link_capacity);
        let capacity = capacity.or(self.is_unlimited.then(|| UNLIMITED / units.capacity_scale));
        let capacity = capacity.unwrap_or_else(|| {
            // All capacities are scaled later, and this one is not in the file's unit.
            default(
                LANE_CAPACITY * lanes / units.capacity_scale,
                "links without a capacity, given 1800 an hour a lane",
            )
        });
        if self.link_capacity.is_some_and(|other| other > 0.0 && !(0.8..1.25).contains(&(other / capacity))) {
            let what = "links whose VDF_cap or link_capacity is ignored, because it disagrees with their capacity and lanes";
            notes.tally(Kind::Unused, what, self);
        }
        let (id, shape) = (self.id.clone(), self.shape.clone());
        Ok(Link {
            id,
            street: self.street.clone(),
            facility_type: self.types.iter().find(|it| !it.is_empty()).cloned().unwrap_or_default(),
            signal: None,
            from,
            to,
            length_m,
            free_flow_s,
            capacity,
            lanes,
            curve: self.curve,
            shape,
        })
    }

    /// Its length, if the row gives one.
    pub fn stated_m(&self, unit: LengthUnit) -> Option<f64> {
        let given = self.length.map(|length| length * unit.metres());
        given.or(self.miles.map(|miles| miles * LengthUnit::Miles.metres()))
    }

    fn length_m(&self, units: &Units, roads: &Roads, notes: &mut Notes) -> Result<f64> {
        if let Some(metres) = self.stated_m(units.length) {
            return Ok(metres);
        }
        let [Some(tail), Some(head)] = self.ends.map(|node| roads.nodes[node].position) else {
            return Err(self.error("this link has no length", "give its length, or its nodes' coordinates"));
        };
        notes.tally(Kind::Guess, "links without a length, measured on the map", self);
        let line = [&[tail], &self.shape[..], &[head]].concat();
        Ok(distance_along(&line, units.map_m.is_none()) * units.map_m.unwrap_or(1.0))
    }
}
