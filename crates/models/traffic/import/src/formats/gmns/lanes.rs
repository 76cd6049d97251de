//! `lane.csv`. A link is one queue, so it keeps the lanes that its traffic may use, and loses the others.

use std::collections::{BTreeMap, HashMap};

use tidewarp_traffic::rules::Classes;

use super::calendar::{Calendar, Timed};
use super::lane_changes::{self, Lane, LaneChange, Layout, layouts};
use super::links::LinkRow;
use super::uses::{Purpose, Uses};
use crate::formats::table::Table;
use crate::notes::{Kind, Notes};
use crate::problem::{Errors, Located, Result};

/// Of the lanes that `link.csv` counts, those that are not for the link's traffic.
#[derive(Clone, Copy, Default)]
pub struct LostLanes {
    pub all: f64,
    /// Those for other motor vehicles, which `link_tod.csv` counts too.
    pub reserved: f64,
}

/// A link's lanes while `lane_tod.csv` changes them.
#[derive(Clone, Copy)]
pub struct OpenLanes {
    /// All that its traffic may use, and those of them that have rows.
    left: f64,
    listed: f64,
    reserved: f64,
    /// The classes that the link itself admits, and those that it loses by its lanes.
    of_link: Classes,
    barred: Classes,
}

impl OpenLanes {
    /// `stated` is the count of `link_tod.csv`, which may tell of the same change.
    pub fn count(self, stated: Option<f64>) -> f64 {
        match stated {
            Some(all) => (all - self.reserved).max(all.min(self.listed.max(1.0))),
            // With no lane it admits nobody, and those who are on it drive out.
            None => self.left.max(1.0),
        }
    }

    /// `stated` is what `link_tod.csv` admits.
    pub fn admitted(self, stated: Option<Classes>) -> Classes {
        stated.unwrap_or(self.of_link).without(self.barred)
    }
}

/// A link's lanes by their numbers, with their allowed uses.
#[derive(Default)]
struct Lanes(BTreeMap<i8, (Purpose, String)>);

pub fn read(
    mut table: Table,
    changes: Option<Table>,
    links: &mut [LinkRow],
    uses: &mut Uses,
    calendar: &Calendar,
    notes: &mut Notes,
) -> Result<()> {
    let [id, number] = table.required_columns([&["link_id"], &["lane_num", "lane_number", "lane_no"]])?;
    let [list, lane_id, ..] =
        ["allowed_uses", "lane_id", "width", "r_barrier", "l_barrier"].map(|name| table.column(&[name]));
    let mut by_link: HashMap<_, _> = links.iter().map(|link| (link.id.clone(), Lanes::default())).collect();
    let (mut purposes, mut by_id) = (BTreeMap::new(), HashMap::<_, Vec<_>>::new());
    table.each_row(|row| {
        let (id, list) = (row.required_id(id)?, row.text(list).unwrap_or_default());
        let unknown =
            || row.error(format!("there is no link `{id}`"), "correct the link_id, or delete the row");
        let lanes = by_link.get_mut(id).ok_or_else(unknown)?;
        let wrong = |_| row.wrong(number, "number the lanes from 1, from left to right");
        let number = row.required_id(number)?.parse().map_err(wrong)?;
        if !purposes.contains_key(list) {
            purposes.insert(list.to_owned(), uses.purpose(list, row)?);
        }
        if lanes.0.entry(number).or_insert((purposes[list], list.into())).1 != list {
            return Err(row.error("another row gives this lane other uses", "give each lane one row"));
        }
        if let Some(lane) = row.id(lane_id).filter(|_| changes.is_some()) {
            by_id.entry(lane.to_owned()).or_default().push((id.to_owned(), number));
        }
        Ok(())
    })?;
    table.note_unused(notes);

    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for link in &*links {
        let lanes = &by_link[&link.id];
        let of_lanes = Vec::from_iter(lanes.lists().map(|list| if list.is_empty() { "all" } else { list }));
        let list = if lanes.are_all_of(link) { of_lanes.join(",") } else { link.uses.clone() };
        lists.entry(list).or_default().push(link.ends);
    }
    uses.settle_auto(&lists, notes);
    let admitted = purposes.keys().map(|list| Ok((list.as_str(), uses.admitted(list, &table)?)));
    let admitted = admitted.collect::<Result<_>>()?;
    let changes = changes.map(|table| lane_changes::read(table, &by_id, uses, calendar, notes));
    let changes = changes.transpose()?.unwrap_or_default();
    let mut errors = Errors::default();
    for link in links.iter_mut().filter(|link| link.for_cars) {
        let lanes = &by_link[&link.id];
        errors.keep(match changes.get(&link.id) {
            Some(changes) => lanes.apply_with_changes(link, changes, &admitted, notes),
            None => lanes.apply(link, &admitted, notes),
        });
    }
    errors.finish()
}

impl Lanes {
    fn lists(&self) -> impl Iterator<Item = &str> {
        self.0.values().map(|(_, list)| list.as_str())
    }

    /// Those with negative numbers are for turning left, and count only if `link.csv` has counted them.
    fn counted(&self, link: &LinkRow) -> impl Iterator<Item = (i8, Purpose)> {
        let for_motors = self.0.values().filter(|(purpose, _)| *purpose > Purpose::NoTraffic).count();
        let first = if for_motors > 1 && link.lanes == Some(for_motors as f64) { i8::MIN } else { 0 };
        self.0.range(first..).map(|(&number, &(purpose, _))| (number, purpose))
    }

    fn count(&self, link: &LinkRow, least: Purpose) -> f64 {
        self.counted(link).filter(|&(_, purpose)| purpose >= least).count() as f64
    }

    /// How many lanes their numbers show, with those that have no row.
    fn span(&self, link: &LinkRow) -> f64 {
        let last = self.counted(link).last().map_or(0, |(number, _)| number.max(0));
        f64::from(last) + self.counted(link).filter(|&(number, _)| number < 1).count() as f64
    }

    /// A table may list only the lanes that are special.
    fn are_all_of(&self, link: &LinkRow) -> bool {
        let (listed, for_motors) =
            (self.count(link, Purpose::NoTraffic), self.count(link, Purpose::OtherVehicles));
        match link.lanes {
            Some(stated) => listed > 0.0 && (for_motors >= stated || listed >= stated.max(self.span(link))),
            None => listed == self.span(link) && self.count(link, Purpose::Traffic) > 0.0,
        }
    }

    fn apply_with_changes(
        &self,
        link: &mut LinkRow,
        changes: &[Timed<LaneChange>],
        admitted: &HashMap<&str, Classes>,
        notes: &mut Notes,
    ) -> Result<()> {
        let (are_all, of_link) = (self.are_all_of(link), link.admitted);
        let first = self.counted(link).next().map_or(0, |(number, _)| number.min(0));
        self.apply(link, admitted, notes)?;
        let lanes =
            Vec::from_iter(self.0.iter().map(|(&number, (purpose, list))| Lane {
                number,
                uses: (*purpose, admitted[list.as_str()]),
            }));
        let (usual, line) = (layouts(&lanes, first, &[])?[0].1, layouts(&lanes, first, changes)?);
        if line.iter().all(|(_, layout)| *layout == usual) {
            return Ok(());
        }
        if link.may_run_both_ways() {
            let problem = "this link runs both ways, and lane_tod.csv cannot say which of them changes";
            return Err(link.error(problem, "give each direction a link of its own"));
        }
        let empty = || link.error("lanes is empty, and lane_tod.csv changes them", "fill it in");
        let usually_left = link.lanes.ok_or_else(empty)? - link.lost_lanes.all;
        let open = |it: Layout| if are_all && it.for_traffic == 0.0 { it.with_buses } else { it.for_traffic };
        let changed = |layout: Layout| {
            let listed = open(layout);
            let left = (usually_left + listed - open(usual)).max(listed.min(1.0));
            let admitted = if are_all { layout.admitted } else { Classes::ALL };
            let barred = if left > 0.0 { Classes::ALL.without(admitted) } else { Classes::ALL };
            OpenLanes { left, listed, reserved: layout.for_motors - listed, of_link, barred }
        };
        link.open_lanes =
            Some(line.into_iter().map(|(hours, it)| (hours, (it != usual).then(|| changed(it)))).collect());
        Ok(())
    }

    fn apply(&self, link: &mut LinkRow, admitted: &HashMap<&str, Classes>, notes: &mut Notes) -> Result<()> {
        let are_all = self.are_all_of(link);
        let [listed, for_motors, with_buses, for_traffic] =
            [Purpose::NoTraffic, Purpose::OtherVehicles, Purpose::Buses, Purpose::Traffic]
                .map(|least| self.count(link, least));
        let open = if are_all && for_traffic == 0.0 { with_buses } else { for_traffic };
        let (reserved, span) = (for_motors - open, self.span(link));
        let stated = match link.lanes {
            Some(stated) => stated,
            None if for_motors == 0.0 || (reserved == 0.0 && link.may_run_both_ways()) => return Ok(()),
            None if are_all => for_motors,
            None if reserved == 0.0 => return Ok(()),
            None => {
                let problem = "lanes is empty, and lane.csv may list only some of this link's";
                return Err(link.error(problem, "fill it in, counting the lanes for all motor vehicles"));
            }
        };
        // By the specification `lanes` counts a bus lane, and none for bicycles or parking. The rows may show otherwise.
        let most = if span >= stated { open + span - listed } else { stated };
        let left = (stated - reserved).max(open.min(stated)).min(most);
        if left < stated && link.may_run_both_ways() {
            let problem = "this link runs both ways, and lane.csv cannot say which of them loses a lane";
            return Err(link.error(problem, "give each direction a link of its own"));
        }
        link.lanes = Some(stated);
        link.lost_lanes = LostLanes { all: stated - left, reserved: reserved.min(stated - left) };
        if are_all {
            let barred = self.lists().fold(link.admitted, |barred, list| barred.without(admitted[list]));
            link.admitted = link.admitted.without(barred);
            link.for_cars = open > 0.0;
        }
        let is_for_some = |(purpose, list): &(Purpose, String)| {
            let own = admitted[list.as_str()];
            *purpose >= Purpose::Buses && link.admitted.without(own) != Classes::NONE
        };
        if self.0.values().any(is_for_some) {
            let what = "links with a lane for only some classes, which share one queue with the others";
            notes.tally(Kind::Guess, what, link);
        }
        Ok(())
    }
}
