//! `lane.csv`, and how its rows fit the count of lanes in `link.csv`.

use std::collections::{BTreeMap, HashMap};

use tidewarp_traffic::rules::Classes;

use super::calendar::Calendar;
use super::lane_changes::{self, LaneRow, LaneTerms, NUMBER};
use super::links::LinkRow;
use super::section::{Lane, Section};
use super::uses::{Purpose, Uses};
use crate::formats::table::Table;
use crate::notes::Notes;
use crate::problem::{Errors, Located, Result};

pub const BOTH_WAYS_FIX: &str = "give each direction a link of its own";

/// A link's lanes from end to end.
#[derive(Default)]
pub struct Layout {
    pub rows: Vec<LaneRow>,
    /// Lanes that are numbered before this are for turning.
    first: i8,
    /// The general lanes less those that have rows. `None` if the rows say nothing of the link's traffic.
    unlisted: Option<f64>,
    /// The reserved lanes that `link.csv` does not count.
    pub uncounted: f64,
}

/// A link's lanes by their numbers, with their allowed uses and their ids.
#[derive(Clone, Default)]
struct Lanes(BTreeMap<i8, (Purpose, String, String)>);

pub fn read(
    mut table: Table,
    changes: Option<Table>,
    links: &mut [LinkRow],
    uses: &mut Uses,
    calendar: &Calendar,
    notes: &mut Notes,
) -> Result<()> {
    let [id, number] = table.required_columns([&["link_id"], NUMBER])?;
    let ([_, list], lane_id) = (LaneTerms::columns(&mut table), table.column(&["lane_id"]));
    let mut by_link: HashMap<_, _> = links.iter().map(|link| (link.id.clone(), Lanes::default())).collect();
    let mut purposes = BTreeMap::new();
    table.each_row(|row| {
        let (id, list) = (row.required_id(id)?, row.text(list).unwrap_or_default());
        let unknown =
            || row.error(format!("there is no link `{id}`"), "correct the link_id, or delete the row");
        let lanes = by_link.get_mut(id).ok_or_else(unknown)?;
        let number = LaneTerms::read(row, [number, None], uses)?.number.ok_or_else(|| row.empty(number))?;
        if !purposes.contains_key(list) {
            purposes.insert(list.to_owned(), uses.purpose(list, row)?);
        }
        let lane = (purposes[list], list.into(), row.id(lane_id).unwrap_or_default().into());
        if lanes.0.entry(number).or_insert(lane).1 != list {
            return Err(row.error("another row gives this lane other uses", "give each lane one row"));
        }
        Ok(())
    })?;

    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for link in &*links {
        let lanes = &by_link[&link.id];
        let of_lanes = Vec::from_iter(lanes.lists().map(|list| if list.is_empty() { "all" } else { list }));
        let list = if lanes.are_all_of(link) { of_lanes.join(",") } else { link.uses.clone() };
        lists.entry(list).or_default().push(link.ends);
    }
    uses.settle_auto(&lists, notes);
    let admitted = purposes.keys().map(|list| Ok((list.as_str(), uses.admitted(list, &table)?)));
    let admitted: HashMap<_, _> = admitted.collect::<Result<_>>()?;
    for link in &mut *links {
        let lanes = &by_link[&link.id];
        let row = |(&number, (purpose, list, id)): (&i8, &(Purpose, String, String))| LaneRow {
            id: id.clone(),
            number,
            uses: Some((*purpose, admitted[list.as_str()])),
            changes: Vec::new(),
        };
        link.layout.rows = lanes.0.iter().map(row).collect();
    }
    let rows = links.iter_mut().flat_map(|LinkRow { id, layout, .. }| {
        let id = id.as_str();
        layout.rows.iter_mut().map(move |row| (id, row))
    });
    changes.map_or(Ok(()), |table| lane_changes::read(table, "lane_id", rows, uses, calendar, notes))?;
    let mut errors = Errors::default();
    for link in links.iter_mut().filter(|link| link.for_cars) {
        let mut lanes = by_link[&link.id].clone();
        if link.layout.rows.iter().any(|row| row.number == 0 && row.is_absent_at_zero()) {
            lanes.0.remove(&0);
        }
        errors.keep(lanes.fit(link));
    }
    errors.finish()
}

impl Layout {
    fn listed(&self, time: Option<u32>, traffic: Classes) -> Result<Section> {
        let lane = |(place, row): (usize, &LaneRow)| {
            let (number, uses) = row.at(time)?;
            let (purpose, admitted) = uses.unwrap_or((Purpose::Traffic, Classes::ALL));
            let is_dropped = number == 0 && row.is_absent_at_zero();
            Ok(Lane {
                number,
                row: Some(place),
                purpose,
                admitted,
                width: f64::from(number >= self.first && !is_dropped),
            })
        };
        Ok(Section::new(self.rows.iter().enumerate().map(lane).collect::<Result<_>>()?, traffic))
    }
}

impl LinkRow {
    /// As `lane.csv` and `lane_tod.csv` have it, and whether that is as usual. `stated` is its count of lanes.
    pub fn section(&self, time: Option<u32>, stated: f64) -> Result<(Section, bool)> {
        let mut section = self.layout.listed(time, self.admitted)?;
        let is_usual = !self.for_traffic || section.is_like(&self.layout.listed(None, self.admitted)?);
        if !is_usual && self.may_run_both_ways() {
            let problem = "this link runs both ways, and lane_tod.csv cannot say which of them changes";
            return Err(self.error(problem, BOTH_WAYS_FIX));
        }
        let mut unlisted = match self.layout.unlisted {
            Some(unlisted) => unlisted,
            None if !is_usual => {
                return Err(self.error("lanes is empty, and lane_tod.csv changes them", "fill it in"));
            }
            None => {
                section.lanes.iter_mut().for_each(|lane| lane.width = 0.0);
                stated
            }
        };
        if unlisted < 0.0 {
            let least = if is_usual { 0.0 } else { section.general().min(1.0) };
            // The lanes that `link.csv` does not count are the same ones at every time.
            let all = self.layout.listed(None, self.admitted)?;
            let mut counted = all.clone();
            counted.set_general((all.general() + unlisted).max(0.0));
            for (place, width) in counted.lanes.iter().filter_map(|lane| Some((lane.row?, lane.width))) {
                let lane = &mut section.lanes[place];
                lane.width = (lane.width - (all.lanes[place].width - width)).max(0.0);
            }
            section.set_general(section.general().max(least));
        }
        let mut free = (1..i8::MAX).filter(|&number| self.layout.rows.iter().all(|row| row.number != number));
        while unlisted > 0.0 {
            let (number, width) =
                free.next().map_or((i8::MAX, unlisted), |number| (number, unlisted.min(1.0)));
            section.lanes.push(Lane::for_all(number, width));
            unlisted -= width;
        }
        Ok((section, is_usual))
    }
}

impl Lanes {
    fn lists(&self) -> impl Iterator<Item = &str> {
        self.0.values().map(|(_, list, _)| list.as_str())
    }

    /// Those with negative numbers are for turning left, and count only if `link.csv` has counted them.
    fn counted(&self, link: &LinkRow) -> impl Iterator<Item = (i8, Purpose)> + use<'_> {
        let for_motors = self.0.values().filter(|(purpose, ..)| *purpose > Purpose::NoTraffic).count();
        let first = if for_motors > 1 && link.lanes == Some(for_motors as f64) { i8::MIN } else { 0 };
        self.0.range(first..).map(|(&number, &(purpose, ..))| (number, purpose))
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

    fn fit(&self, link: &mut LinkRow) -> Result<()> {
        link.layout.first = self.counted(link).next().map_or(0, |(number, _)| number.min(0));
        let (are_all, section) = (self.are_all_of(link), link.layout.listed(None, link.admitted)?);
        let (listed, for_motors) = (self.count(link, Purpose::NoTraffic), section.motors());
        let is_for_all = |lane: &Lane| lane.purpose >= Purpose::Buses && lane.admitted.include(link.admitted);
        let open = if are_all { section.general() } else { section.width(is_for_all) };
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
            return Err(link.error(problem, BOTH_WAYS_FIX));
        }
        (link.lanes, link.for_cars) = (Some(stated), !are_all || open > 0.0);
        link.layout.unlisted = Some(left - open);
        link.layout.uncounted = (reserved - (stated - left)).max(0.0);
        Ok(())
    }
}
