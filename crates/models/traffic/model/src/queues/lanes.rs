//! Approaches under a signal plan. Each lane group is an approach of its own, with its own queue, headway and lights, so a
//! vehicle that waits for an arrow holds up nobody who has a green. They all share the link's storage and its rows.

use std::collections::HashMap;

use tidewarp_model::{LpId, LpSet, Time};

use super::constants::Approach;
use super::intersection::Intersection;
use crate::rules::{Ban, Classes, Hours, LaneGroup, Lights, Rulebook};
use crate::{Link, MAX_DEGREE, Network};

/// A lane group, as the link that it would be alone. The main one keeps the link's place among the approaches.
pub struct StopLine {
    pub link: Link,
    pub lights: Lights,
    /// `None` if it is the link's only one.
    pub split: Option<Split>,
}

#[derive(Clone)]
pub struct Split {
    /// The approaches that the link has become, with the main one first.
    pub approaches: Vec<u16>,
    by_exit: Vec<u16>,
}

/// Those of the links that enter these intersections. `links` has all that touch them.
pub fn stop_lines(rulebook: &Rulebook, lps: &LpSet, links: &[Link]) -> Vec<StopLine> {
    let mut lit = Vec::from_iter(
        links.iter().filter(|link| lps.contains(link.to) && !rulebook.lane_groups(link.id).is_empty()),
    );
    lit.sort_by_key(|link| (link.to, link.approach));
    let mut around =
        HashMap::<LpId, (u16, Vec<&Link>)>::from_iter(lit.iter().map(|link| (link.to, Default::default())));
    for link in links {
        around
            .entry(link.to)
            .and_modify(|(approaches, _)| *approaches = (*approaches).max(link.approach + 1));
        around.entry(link.from).and_modify(|(_, exits)| exits.push(link));
    }
    let (mut stop_lines, unlit) = (Vec::new(), LaneGroup::default());
    for link in lit {
        let (groups, (taken, exits)) = (rulebook.lane_groups(link.id), around.entry(link.to).or_default());
        let mut by_exit = vec![0; exits.iter().map(|exit| usize::from(exit.exit) + 1).max().unwrap_or(0)];
        if usize::from(*taken) + groups.len() <= MAX_DEGREE {
            exits.iter().for_each(|exit| by_exit[usize::from(exit.exit)] = group_for(rulebook, link, exit));
        }
        let others = by_exit.iter().copied().max().unwrap_or(0) as u16;
        let approaches = Vec::from_iter(std::iter::once(link.approach).chain(*taken..*taken + others));
        *taken += others;
        let split =
            Split { by_exit: by_exit.into_iter().map(|group| approaches[group]).collect(), approaches };
        for (group, &approach) in groups.iter().chain([&unlit]).zip(&split.approaches) {
            let link = if approach == link.approach {
                main_stop_line(rulebook, link).0
            } else {
                Link { approach, ..with_lanes(link, group.lanes.unwrap_or(1.0)) }
            };
            stop_lines.push(StopLine {
                link,
                lights: group.lights.clone(),
                split: (others > 0).then(|| split.clone()),
            });
        }
    }
    stop_lines
}

/// A link's main lane group, or the link itself if it has no plan.
pub fn main_stop_line<'a>(rulebook: &'a Rulebook, link: &Link) -> (Link, &'a Lights) {
    let all = f64::from(link.lanes);
    match rulebook.lane_groups(link.id) {
        [] => (*link, Lights::NONE),
        [only] => (with_lanes(link, only.lanes.unwrap_or(all).max(all)), &only.lights),
        [main, ..] => (with_lanes(link, main.lanes.unwrap_or(all)), &main.lights),
    }
}

/// A plan takes the place of the link's own signal, with which it might never be green at once.
fn with_lanes(link: &Link, lanes: f64) -> Link {
    Link {
        headway_ms: (f64::from(link.headway_ms) * f64::from(link.lanes) / lanes).round() as u32,
        signal: None,
        ..*link
    }
}

/// The movements that have no light make one more group. Turning back does not, or it would be a way past every red.
fn group_for(rulebook: &Rulebook, link: &Link, exit: &Link) -> usize {
    let (groups, links) = (rulebook.lane_groups(link.id), vec![link.id, exit.id]);
    let is_unused =
        rulebook.of(exit.id).bans.contains(&Ban { links, classes: Classes::ALL, hours: Hours::ALWAYS });
    let unlisted = if is_unused || exit.to == link.from { 0 } else { groups.len() };
    groups.iter().position(|group| group.exits.contains(&exit.id)).unwrap_or(unlisted)
}

impl Split {
    /// A trip that ends here is in the main group.
    pub fn approach_for(&self, exit: u16) -> u16 {
        self.by_exit.get(usize::from(exit)).copied().unwrap_or(self.approaches[0])
    }
}

impl<'b, N: Network> Intersection<'_, 'b, N> {
    /// `None` unless an approach's link has several lane groups.
    #[inline(always)]
    pub fn split(&self, approach: u16) -> Option<&'b Split> {
        self.model.network.rulebook().and_then(|_| self.lp.constants.split::<N>(self.span, approach))
    }

    /// Its link's place among the approaches.
    #[inline(always)]
    pub fn main_approach(&self, approach: u16) -> u16 {
        self.split(approach).map_or(approach, |split| split.approaches[0])
    }

    #[inline(always)]
    pub fn lights(&self, road: &Approach) -> &'b Lights {
        self.model.network.rulebook().map_or(Lights::NONE, |_| self.lp.constants.lights(road.incidents))
    }

    /// [`Approach::next_crossing`], with the lights of any plan.
    #[inline(always)]
    pub fn next_crossing(&self, road: &Approach, now: Time, last_exit: i64) -> Time {
        if self.lights(road).is_none() {
            return road.next_crossing(self.incidents(road.incidents), now, last_exit);
        }
        self.next_crossing_by_plan(road, now, last_exit)
    }

    #[inline(never)]
    fn next_crossing_by_plan(&self, road: &Approach, now: Time, last_exit: i64) -> Time {
        let (road, mut time) = (self.for_sample(road, now), now);
        loop {
            let crossing =
                road.next_crossing(self.incidents(road.incidents), time, last_exit - (time - now) as i64);
            time = self.lights(&road).next_green(crossing);
            if time == crossing {
                return time;
            }
        }
    }

    /// With the headway and the red that a sample allows for, under the plan of this hour. See [`Link::headway_for`].
    #[inline(always)]
    pub fn for_sample(&self, road: &Approach, time: Time) -> Approach {
        let lights = self.lights(road);
        if self.model.network.sample().is_none() || lights.is_none() {
            return *road;
        }
        road.over_cycle(lights.green_share(time), lights.red_ms(time))
    }

    /// Moves the bin's tallies of a link's lane groups to its main one. Gives the part of their time that routes charge to
    /// turns, and not to the link: each vehicle's mean wait for green.
    pub fn gather_lane_groups(&mut self, main: u16) -> u64 {
        let waits_ms = |here: &Self, approach| {
            let wait_ms =
                here.lights(here.approach(approach)).mean_wait_ms(here.lp.state.bin_end.saturating_sub(1));
            here.outflow(approach).volume() * u64::from(wait_ms)
        };
        let mut total_ms = waits_ms(self, main);
        let split = self.split(main).filter(|split| split.approaches[0] == main);
        for &other in split.map_or(&[][..], |split| &split.approaches[1..]) {
            let (outflow, queue) = (self.outflow(other), self.queue_length(other));
            if outflow.volume() > 0 {
                total_ms += waits_ms(self, other);
                self.outflow_mut(main).add_tally(outflow);
                self.outflow_mut(other).begin_bin();
                self.outflow_mut(other).note_queue(queue);
            }
        }
        total_ms
    }
}
