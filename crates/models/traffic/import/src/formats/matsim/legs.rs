//! How the legs of plans become trips.
//!
//! As in MATSim, a car starts at the downstream end of its departure link and drives all of its arrival link.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use tidewarp_model::Time;
use tidewarp_traffic::rules::ClassId;

use super::config::Config;
use super::fleet::Fleet;
use super::nearest::Nearest;
use super::plans::{Activity, Plan, PlannedLeg, Route};
use super::teleporting::{Pace, pace};
use super::uses::Uses;
use crate::demand::{Demand, Journey, Leg, Period, Reason, Target, Trip};
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Place, Result};
use crate::roads::{Point, Roads, distance_along};
use crate::routing::OneByOne;
use crate::units::LATEST;

pub struct Legs<'a> {
    demand: Demand,
    persons: HashSet<String>,
    /// The legs of each mode that is not driven, and its pace.
    other_modes: BTreeMap<String, (u64, Option<Pace>)>,
    config: &'a Config,
    fleet: &'a mut Fleet,
    uses: &'a Uses,
    is_in_degrees: bool,
    day: Range<Time>,
    roads: &'a Roads,
    notes: &'a mut Notes,
    /// The fastest link from one node to another.
    between: HashMap<[usize; 2], usize>,
    /// Where the links that were left out end.
    left_out: HashMap<&'a str, Option<Point>>,
    /// These two are built when first needed.
    map: Option<Nearest>,
    router: Option<OneByOne<'a>>,
}

impl<'a> Legs<'a> {
    pub fn new(
        roads: &'a Roads,
        config: &'a Config,
        fleet: &'a mut Fleet,
        uses: &'a Uses,
        notes: &'a mut Notes,
    ) -> Result<Self> {
        let mut between = HashMap::new();
        for (number, link) in roads.links.iter().enumerate() {
            let fastest = between.entry([link.from, link.to]).or_insert(number);
            if link.free_flow_s < roads.links[*fastest].free_flow_s {
                *fastest = number;
            }
        }
        let left_out = roads.left_out.iter().map(|link| (link.id.as_str(), roads.nodes[link.to].position));
        let (demand, left_out) = (Demand::default(), left_out.collect());
        let (persons, other_modes) = Default::default();
        Ok(Self {
            day: config.day()?,
            demand,
            persons,
            other_modes,
            config,
            fleet,
            uses,
            is_in_degrees: roads.in_degrees(),
            roads,
            notes,
            between,
            left_out,
            map: None,
            router: None,
        })
    }

    /// `crs` is the coordinate system that the plans state.
    pub fn finish(self, crs: Option<String>) -> Result<Demand> {
        self.map.map_or(Ok(()), |map| map.check([crs.as_deref(), self.roads.crs.as_deref()], self.notes))?;
        let modes =
            Vec::from_iter(self.other_modes.iter().map(|(mode, (legs, _))| format!("{mode} ({legs})")));
        if !modes.is_empty() {
            self.notes.unused(format!(
                "legs of modes that are not driven, even if they use the roads: {}",
                modes.join(", ")
            ));
        }
        Ok(self.demand)
    }

    /// Departures are fixed here, by playing the plan through on an empty network.
    pub fn add(&mut self, plan: Plan) -> Result<()> {
        if let Some(first) = plan.activities.first().filter(|_| !self.persons.insert(plan.person.clone())) {
            self.notes.tally(
                Kind::Guess,
                "persons who repeat another's id, and are taken for others",
                &first.place,
            );
        }
        let mut arrival = 0;
        for (index, (planned, ends)) in plan.legs.iter().zip(plan.activities.windows(2)).enumerate() {
            let leaves = self.end_of(&ends[0], arrival, plan.is_old)?;
            let depart = leaves.or(planned.depart).filter(|&depart| depart <= LATEST).ok_or_else(|| {
                ends[0].place.clone().error("this activity never ends", "give it an end_time or a duration")
            })?;
            let depart = depart.max(arrival).max(self.day.start);
            if depart > self.day.end {
                self.notes.tally(
                    Kind::Unused,
                    "the endTime of the simulation, for legs that leave after it",
                    planned,
                );
            }
            let leg = Leg { person: plan.person.clone(), number: index as u32 + 1 };
            let travel = if self.fleet.modes.contains(&planned.mode) {
                self.drive(&plan, planned, ends, depart, leg)?
            } else {
                self.skip(Reason::OtherMode, ends, leg);
                self.teleport(planned, ends, index + 1 < plan.legs.len())?
            };
            arrival = (depart + travel).min(LATEST);
        }
        Ok(())
    }

    /// By `activityDurationInterpretation`. Plans of the oldest format were made when the earlier of the two counted.
    fn end_of(&mut self, activity: &Activity, arrival: Time, is_old: bool) -> Result<Option<Time>> {
        let (end, after) = (activity.end, activity.duration.map(|duration| arrival + duration));
        let earlier = end.into_iter().chain(after).min();
        Ok(
            match self
                .config
                .parameter("plans", "activityDurationInterpretation")
                .or(self.config.parameter("vspexperimental", "activityDurationInterpretation"))
            {
                Some((rule, _)) if rule == "minOfDurationAndEndTime" => earlier,
                Some((rule, _)) if rule == "tryEndTimeThenDuration" => end.or(after),
                // A change of vehicles has only a duration, of nothing.
                Some((rule, _)) if rule == "endTimeOnly" => end.or(after.filter(|&after| after == arrival)),
                Some((rule, place)) => {
                    let fix = "write tryEndTimeThenDuration, minOfDurationAndEndTime or endTimeOnly";
                    return Err(place.error(format!("activityDurationInterpretation is `{rule}`"), fix));
                }
                None if is_old && earlier != end.or(after) => {
                    let guess = "activities that end after their duration, before their end_time, as plans_v4 used to (activityDurationInterpretation)";
                    self.notes.tally(Kind::Guess, guess, &activity.place);
                    earlier
                }
                None => end.or(after),
            },
        )
    }

    /// Counts a leg that is not driven, and returns its time if that `matters`.
    fn teleport(&mut self, planned: &PlannedLeg, ends: &[Activity], matters: bool) -> Result<Time> {
        if !self.other_modes.contains_key(&planned.mode) {
            self.other_modes.insert(planned.mode.clone(), (0, pace(self.config, &planned.mode)?));
        }
        let (legs, pace) = self.other_modes.get_mut(&planned.mode).expect("it was added above");
        *legs += 1;
        if planned.travel.is_some() || !matters {
            return Ok(planned.travel.unwrap_or(0));
        }
        let roads = self.roads;
        let seconds = match *pace {
            Some(Pace::Straight(seconds)) => {
                let line = ends.iter().map(|end| self.position_of(end)).collect::<Option<Vec<_>>>();
                line.map(|line| seconds * distance_along(&line, self.is_in_degrees))
            }
            Some(Pace::LikeACar(factor)) => {
                let [first, last] =
                    [0, 1].map(|end| self.link_at(ends[end].link.as_deref(), "car", &ends[end]).ok());
                first.zip(last).map(|((first, _), (last, _))| match first == last {
                    true => 0.0,
                    false => factor * self.fastest_ms(journey(roads, [first, last], 0)) as f64 / 1000.0,
                })
            }
            None => None,
        };
        if seconds.is_none() {
            let guess = "legs that take no time, for want of a trav_time, of places or of their mode's speed";
            self.notes.tally(Kind::Guess, guess, planned);
        }
        Ok((seconds.unwrap_or(0.0) as Time).min(LATEST) * 1000)
    }

    /// Its own, or else the middle of its link.
    fn position_of(&self, activity: &Activity) -> Option<Point> {
        activity.position.or_else(|| {
            let id = activity.link.as_deref()?;
            let Some(&link) = self.roads.links_named(id)?.first() else { return *self.left_out.get(id)? };
            let [from, to] = [self.roads.links[link].from, self.roads.links[link].to]
                .map(|end| self.roads.nodes[end].position);
            from.zip(to).map(|(from, to)| [0, 1].map(|axis| from[axis].midpoint(to[axis])))
        })
    }

    fn fastest_ms(&mut self, journey: Journey) -> Time {
        let router = self.router.get_or_insert_with(|| OneByOne::new(self.roads));
        self.roads.free_flow_ms(&router.route(journey).unwrap_or_default())
    }

    fn skip(&mut self, reason: Reason, ends: &[Activity], leg: Leg) {
        self.demand.skip(
            reason,
            [0, 1].map(|end| ends[end].link.as_deref().unwrap_or_default()),
            1,
            Some(leg),
        );
    }

    /// Adds a leg that is driven, and returns its time at free flow.
    fn drive(
        &mut self,
        plan: &Plan,
        planned: &PlannedLeg,
        ends: &[Activity],
        depart: Time,
        leg: Leg,
    ) -> Result<Time> {
        let mode = self.uses.mode_on_links(&planned.mode);
        let listed = match &planned.route {
            Some(Route::Links(ids)) => [ids.split_whitespace().next(), ids.split_whitespace().last()],
            _ => [None, None],
        };
        let [first, last] = [0, 1].map(|end| {
            let named = planned.ends[end].as_deref().or(ends[end].link.as_deref()).or(listed[end]);
            self.link_at(named, mode, &ends[end])
        });
        let ((first, first_moved), (last, last_moved)) = (first?, last?);
        let given = match &planned.route {
            Some(route) if !first_moved && !last_moved => self.given_route(route, [first, last], planned)?,
            _ => None,
        };
        let given =
            given.filter(|links| links.iter().all(|&link| self.uses.allow(&self.roads.links[link].id, mode)));
        for (end, _) in ends.iter().zip([first_moved, last_moved]).filter(|(_, is_moved)| *is_moved) {
            self.notes.tally(
                Kind::Guess,
                "ends of trips without a link for cars, put on the nearest",
                &end.place,
            );
        }
        if given.as_ref().map_or(first == last, Vec::is_empty) {
            self.skip(Reason::SamePlace, ends, leg);
            return Ok(0);
        }
        if planned.route.is_some() && given.is_none() {
            self.notes.tally(
                Kind::Guess,
                "routes replaced because they use a link that was left out",
                planned,
            );
        }
        let journey = journey(self.roads, [first, last], self.fleet.class_of(plan, planned)?);
        let travel = match &given {
            Some(links) => self.roads.free_flow_ms(links),
            None => self.fastest_ms(Journey { class: 0, ..journey }),
        };
        let route = given.map(|links| self.demand.add_route(links));
        self.demand.trips.push(Trip {
            period: Period::new(depart..depart),
            journey,
            route,
            leg: Some(self.demand.legs.len()),
            zones: None,
        });
        self.demand.legs.push(leg);
        self.demand.departure_links.push(first);
        Ok(travel)
    }

    /// The link where an activity's car is, and whether that had to be found on the map.
    fn link_at(&mut self, named: Option<&str>, mode: &str, activity: &Activity) -> Result<(usize, bool)> {
        let is_open = |link: usize| self.uses.allow(&self.roads.links[link].id, mode);
        if let Some(link) = named.map(|id| self.usable_link(id, &activity.place)).transpose()?.flatten()
            && is_open(link)
        {
            return Ok((link, false));
        }
        let map = self.map.get_or_insert_with(|| Nearest::new(self.roads));
        let position = activity.position.or_else(|| *self.left_out.get(named?)?);
        let nearest = position.and_then(|position| map.link(position, is_open, &activity.place, self.notes));
        let nowhere =
            || activity.place.clone().error("cannot place this activity", "give it a link, or x and y");
        Ok((nearest.ok_or_else(nowhere)?, true))
    }

    /// `None` for a link that was left out.
    fn usable_link(&self, id: &str, place: &Place) -> Result<Option<usize>> {
        let unknown = || place.clone().error(format!("there is no link `{id}`"), MISMATCH_FIX);
        Ok(self.roads.links_named(id).ok_or_else(unknown)?.first().copied())
    }

    /// The links to drive, or `None` if one of them was left out.
    fn given_route(
        &self,
        route: &Route,
        [first, last]: [usize; 2],
        leg: &PlannedLeg,
    ) -> Result<Option<Vec<usize>>> {
        let links = match route {
            Route::Links(ids) => ids.split_whitespace().map(|id| self.usable_link(id, &leg.place)).collect(),
            Route::Nodes(ids) => self.links_through(ids, leg),
        };
        let Some(mut links): Option<Vec<usize>> = links? else { return Ok(None) };
        // Lists of links hold both end links, and lists of nodes neither.
        let lists_links = matches!(route, Route::Links(_));
        if !lists_links || links.first() != Some(&first) {
            links.insert(0, first);
        }
        if !lists_links || links.last() != Some(&last) {
            links.push(last);
        }
        let link = |number: usize| &self.roads.links[number];
        if let Some(gap) = links.windows(2).find(|pair| link(pair[0]).to != link(pair[1]).from) {
            let problem = format!("the route jumps from link `{}` to `{}`", link(gap[0]).id, link(gap[1]).id);
            return Err(leg.error(problem, ROUTE_FIX));
        }
        Ok(Some(links.split_off(1)))
    }

    fn links_through(&self, ids: &str, leg: &PlannedLeg) -> Result<Option<Vec<usize>>> {
        let node = |id| {
            self.roads.node(id).ok_or_else(|| leg.error(format!("there is no node `{id}`"), MISMATCH_FIX))
        };
        let nodes = ids.split_whitespace().map(node).collect::<Result<Vec<_>>>()?;
        let step = |ends: &[usize]| match self.between.get(ends) {
            Some(&link) => Ok(Some(link)),
            None if self.roads.left_out.iter().any(|link| [link.from, link.to] == ends) => Ok(None),
            None => {
                let [from, to] = [0, 1].map(|end| &self.roads.nodes[ends[end]].id);
                Err(leg.error(format!("no link leads from node `{from}` to `{to}`"), ROUTE_FIX))
            }
        };
        nodes.windows(2).map(step).collect()
    }
}

fn journey(roads: &Roads, [first, last]: [usize; 2], class: ClassId) -> Journey {
    Journey { origin: roads.links[first].to, class, target: Target::Link(last) }
}

const MISMATCH_FIX: &str = "correct the id, or choose the network that these plans were made for (--network)";
const ROUTE_FIX: &str = "correct the route, or delete it so that one is computed";
