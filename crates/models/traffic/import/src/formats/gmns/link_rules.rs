//! A link's allowed uses and tolls, and how other tables change those and its figures through the day.

use std::collections::HashMap;

use tidewarp_traffic::rules::{Ban, Class, Classes, Hours, Rules, Toll, Variation};

use super::calendar::{Calendar, Timed, overlay, timeline};
use super::lanes::OpenLanes;
use super::links::LinkRow;
use super::units::Units;
use super::uses::Uses;
use crate::formats::modes::{Meaning, Modes};
use crate::formats::table::{Column, Table};
use crate::notes::Notes;
use crate::options::CapacityPer;
use crate::problem::{Located, Result};
use crate::roads::{LANE_CAPACITY, Link};

/// The toll for every class, and those for single modes, which DTALite heads `toll_truck`.
#[derive(Clone, Default)]
pub struct Tolls {
    for_all: Option<f64>,
    by_mode: Vec<(String, f64)>,
}

pub struct TollColumns(Column, Vec<(String, Column)>);

impl TollColumns {
    /// `period` is the number that ends their headings, if any.
    pub fn find(table: &mut Table, modes: &Modes, period: &str) -> Self {
        let mode = |(at, heading): (usize, &str)| {
            let heading = heading.trim_start_matches("vdf_").strip_suffix(period)?;
            let heading = heading.strip_suffix("_p").filter(|_| !period.is_empty()).unwrap_or(heading);
            let mode = heading.strip_prefix("toll").or(heading.strip_suffix("toll"))?.trim_matches('_');
            // In `toll_hov2` the number is no period, and in `VDF_tollhov2` it is.
            let is_numbered = table.heading(Some(at)).starts_with("vdf_")
                || table.heading(Some(at)).ends_with(&format!("_p{period}"));
            let fits = if period.is_empty() {
                !is_numbered || !mode.ends_with(char::is_numeric)
            } else {
                is_numbered
            };
            (fits && (modes.defines(mode) || modes.meaning(mode).is_some() && !mode.contains('_')))
                .then(|| (mode.to_owned(), at))
        };
        let by_mode = Vec::from_iter(table.headings().enumerate().filter_map(mode));
        let by_mode = by_mode.into_iter().map(|(mode, at)| (mode, table.take(at))).collect();
        Self(table.column(&[&format!("toll{period}"), &format!("vdf_toll{period}")]), by_mode)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none() && self.1.is_empty()
    }

    pub fn read(&self, row: &Table) -> Result<Tolls> {
        let price = |column| row.price_in(column);
        let by_mode =
            self.1.iter().filter_map(|(mode, at)| price(*at).map(|it| Some((mode.clone(), it?))).transpose());
        Ok(Tolls { for_all: price(self.0)?, by_mode: by_mode.collect::<Result<_>>()? })
    }
}

impl Tolls {
    fn of(&self, class: &Class, modes: &Modes) -> Option<f64> {
        let kind = |name: &str| {
            modes.meaning(name).map(|it| if it == Meaning::LoneDrivers { Meaning::Cars } else { it })
        };
        let own = self.by_mode.iter().find(|(mode, _)| modes.are_alike(mode, &class.name));
        let akin =
            || self.by_mode.iter().find(|(mode, _)| kind(mode).is_some() && kind(mode) == kind(&class.name));
        own.or_else(akin).map(|&(_, price)| price).or(self.for_all)
    }
}

/// A row of `link_tod.csv`, in the units of `link.csv`.
#[derive(Clone, Default)]
pub struct Change {
    capacity: Option<f64>,
    lanes: Option<f64>,
    /// With those that are not for its traffic.
    all_lanes: Option<f64>,
    speed: Option<f64>,
    admitted: Option<Classes>,
    tolls: Tolls,
}

impl LinkRow {
    fn lanes_by_hour(&self) -> &[(Hours, Option<OpenLanes>)] {
        self.open_lanes.as_deref().unwrap_or(&[(Hours::ALWAYS, None)])
    }

    fn opens_a_lane(&self) -> bool {
        self.lanes_by_hour().iter().any(|(_, open)| open.is_some_and(|it| it.admitted(None) != Classes::NONE))
    }

    pub fn is_ever_driven(&self) -> bool {
        self.for_cars
            || self.opens_a_lane()
            || self.changes.iter().any(|it| it.value.admitted.is_some_and(|it| it != Classes::NONE))
    }

    /// Takes off the lanes that are not for its traffic, with their share of a whole link's capacity.
    pub fn lose_lanes(&mut self, units: &Units) {
        let lost = self.lost_lanes;
        let Some(stated) = self.lanes.filter(|&stated| lost.all > 0.0 && lost.all < stated) else { return };
        let usual = [stated - lost.all, stated];
        let share = |capacity: Option<f64>, [left, all]: [f64; 2]| match units.capacity_per {
            CapacityPer::Lane => capacity,
            CapacityPer::Link => capacity.map(|capacity| capacity * left / all),
        };
        (self.lanes, self.capacity) = (Some(usual[0]), share(self.capacity, usual));
        self.link_capacity = self.link_capacity.map(|capacity| capacity * usual[0] / stated);
        for Timed { value: change, .. } in &mut self.changes {
            let own = change.lanes.filter(|&all| all >= 1.0).map(|all| [(all - lost.reserved).max(1.0), all]);
            change.capacity = share(change.capacity, own.unwrap_or(usual));
            change.lanes = own.map(|[left, _]| left).or(change.lanes);
        }
    }

    /// A link that opens only at times, such as a reversible lane, needs figures that its changes can be factors on.
    pub fn widen_if_it_opens(&self, link: &mut Link, units: &Units) {
        let opens = self.changes.iter().any(|it| it.value.lanes > Some(0.0) || it.value.capacity > Some(0.0));
        if (opens || self.opens_a_lane()) && (link.lanes == 0.0 || link.capacity == 0.0) {
            link.lanes = link.lanes.max(1.0);
            link.capacity = link.lanes * LANE_CAPACITY / units.capacity_scale;
        }
    }
}

pub struct LinkRules<'a> {
    uses: &'a Uses,
    bans_by_type: Vec<(String, Classes, Hours)>,
    /// In the currency of values of time.
    toll_unit: f64,
}

impl<'a> LinkRules<'a> {
    pub fn new(uses: &'a Uses, bans_by_type: Vec<(String, Classes, Hours)>, tolls_are_cents: bool) -> Self {
        Self { uses, bans_by_type, toll_unit: if tolls_are_cents { 0.01 } else { 1.0 } }
    }

    /// `periods` are the hours of the settings' periods, in order.
    pub fn change_by_period(&self, links: &mut [LinkRow], periods: &[Hours]) -> Result<()> {
        for link in links {
            for ((uses, tolls), &hours) in std::mem::take(&mut link.by_period).into_iter().zip(periods) {
                let admitted = uses.map(|list| self.uses.admitted(&list, link)).transpose()?;
                let value = Change { admitted, tolls, ..Change::default() };
                link.changes.push(Timed { place: link.place(), hours: vec![hours], value });
            }
        }
        Ok(())
    }

    pub fn read_changes(
        &self,
        mut table: Table,
        links: &mut [LinkRow],
        calendar: &Calendar,
        notes: &mut Notes,
    ) -> Result<()> {
        let ([id], when) = (table.required_columns([&["link_id"]])?, Calendar::columns(&mut table));
        let [_, capacity, lanes, speed, uses] =
            ["link_tod_id", "capacity", "lanes", "free_speed", "allowed_uses"]
                .map(|name| table.column(&[name]));
        let tolls = TollColumns::find(&mut table, &self.uses.modes, "");
        let mut by_id = HashMap::<String, Vec<&mut LinkRow>>::new();
        links.iter_mut().for_each(|link| by_id.entry(link.id.clone()).or_default().push(link));
        table.each_row(|row| {
            let id = row.required_id(id)?;
            let unknown =
                || row.error(format!("there is no link `{id}`"), "correct the link_id, or delete the row");
            let links = by_id.get_mut(id).ok_or_else(unknown)?;
            let value = Change {
                capacity: row.amount_in(capacity)?,
                lanes: row.amount_in(lanes)?,
                all_lanes: row.amount_in(lanes)?,
                speed: row.amount_in(speed)?.filter(|&speed| speed > 0.0),
                admitted: row.text(uses).map(|list| self.uses.admitted(list, row)).transpose()?,
                tolls: tolls.read(row)?,
            };
            let hours = calendar.required_hours(row, when, notes)?;
            for link in links.iter_mut().filter(|_| !hours.is_empty()) {
                link.changes.push(Timed { place: row.place(), hours: hours.clone(), value: value.clone() });
            }
            Ok(())
        })?;
        table.note_unused(notes);
        Ok(())
    }

    /// `link` is what the row has become, and has this number.
    pub fn add(
        &self,
        row: &LinkRow,
        link: &Link,
        number: u32,
        units: &Units,
        rules: &mut Rules,
    ) -> Result<()> {
        let changes = &row.changes[..];
        let by_type = self.bans_by_type.iter().filter(|(kind, ..)| *kind == row.types[2]);
        let stated = timeline(None, changes, |change| change.admitted.map(Some))?;
        let by_use = overlay(&stated, row.lanes_by_hour(), |stated, open| {
            open.map_or(stated.unwrap_or(row.admitted), |open| open.admitted(stated))
        });
        let barred = by_use.into_iter().map(|(hours, admitted)| (self.uses.all().without(admitted), hours));
        for (classes, hours) in barred.chain(by_type.map(|&(_, classes, hours)| (classes, hours))) {
            rules.bans.extend((classes != Classes::NONE).then(|| Ban {
                links: vec![number],
                classes,
                hours,
            }));
        }

        let first = rules.tolls.len();
        for (class, id) in self.uses.classes().iter().zip(0..) {
            let of = |tolls: &Tolls| tolls.of(class, &self.uses.modes).map(|price| price * self.toll_unit);
            let classes = Classes::from_iter([id]);
            for (hours, price) in
                timeline(of(&row.tolls).unwrap_or(0.0), changes, |change| of(&change.tolls))?
            {
                match rules.tolls[first..].iter_mut().find(|toll| (toll.hours, toll.price) == (hours, price))
                {
                    Some(toll) => toll.classes = toll.classes.with(classes),
                    None => rules.tolls.extend((price > 0.0).then_some(Toll {
                        link: number,
                        classes,
                        hours,
                        price,
                    })),
                }
            }
        }
        if changes.is_empty()
            && row.open_lanes.is_none()
            && (row.segments.is_empty() || link.capacity == 0.0 || link.lanes == 0.0)
        {
            return Ok(());
        }

        // Capacity is varied for each lane, so that its factor and that of the lanes multiply.
        let lanes = row.lanes.unwrap_or(link.lanes);
        let for_a_lane = |capacity: f64, lanes: f64| match units.capacity_per {
            CapacityPer::Lane => capacity,
            CapacityPer::Link => capacity / lanes.max(1.0),
        };
        let base = link.capacity / link.lanes;
        let usual = row.capacity.map_or(base, |capacity| for_a_lane(capacity, lanes));
        let of = |hours| Variation::of(number, hours);
        let capacities =
            timeline(usual, changes, |it| Some(for_a_lane(it.capacity?, it.lanes.unwrap_or(lanes))))?;
        let stated = timeline((lanes, None), changes, |change| Some((change.lanes?, change.all_lanes)))?;
        let widths =
            overlay(&stated, row.lanes_by_hour(), |(left, all), open| open.map_or(left, |it| it.count(all)));
        let own = overlay(&widths, &capacities, |width, capacity| (width, capacity));
        // A segment limits what passes, and leaves the room for queues.
        let capacities = row.segments.iter().fold(capacities, |least, segment| {
            let passing = overlay(&own, segment, |(width, capacity), stretch| {
                let all = stretch.lanes.unwrap_or(lanes + row.lost_lanes.all);
                let share = stretch.lanes.filter(|&lanes| lanes < width).map_or(1.0, |lanes| lanes / width);
                stretch.capacity.map_or(capacity, |it| for_a_lane(it, all)) * share
            });
            overlay(&least, &passing, f64::min)
        });
        let capacities =
            capacities.into_iter().map(|(hours, it)| Variation { capacity: it / base, ..of(hours) });
        let widths = widths.into_iter().map(|(hours, lanes)| match lanes / link.lanes {
            0.0 => Variation::closure(number, hours),
            lanes => Variation { capacity: lanes, lanes, ..of(hours) },
        });
        let own_speed = row.speed.unwrap_or(link.length_m / link.free_flow_s / units.speed.metres_a_second());
        let speeds =
            timeline(1.0, changes, |change| Some(change.speed? / own_speed).filter(|it| it.is_normal()))?;
        let speeds = speeds.into_iter().map(|(hours, speed)| Variation { speed, ..of(hours) });
        rules.variations.extend(capacities.chain(widths).chain(speeds).filter(|it| *it != of(it.hours)));
        Ok(())
    }
}
