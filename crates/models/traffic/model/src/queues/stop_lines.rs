//! The approaches that a link with a signal plan becomes.

use std::collections::HashMap;

use tidewarp_model::{LpId, LpSet, Time};

use super::in_force::Pace;
use crate::rules::{Ban, ClassId, Classes, GroupInForce, Hours, LaneGroup, Lights, Rulebook, Timeline};
use crate::{Edition, Incident, Link, MAX_DEGREE, Network, Settings};

/// A place for a lane group, as the link that it would be alone. The main one keeps the link's place among the approaches.
pub struct StopLine {
    pub link: Link,
    pub lights: Lights,
    /// The link's, and the changes of its own lanes from plan to plan.
    pub incidents: Vec<Incident>,
    pub paces: Option<Timeline<Pace>>,
    /// `None` if it is the link's only one all day.
    pub split: Option<Split>,
}

#[derive(Clone)]
pub struct Split {
    /// The approaches that the link has become, with the main one first.
    pub approaches: Vec<u16>,
    /// The exits and classes that are not in the main group, each with its group's place.
    pub others: Timeline<Vec<(u16, Classes, usize)>>,
}

impl Split {
    /// A trip that ends here is in the main group.
    pub fn approach_for(&self, exit: u16, class: ClassId, time: Time) -> u16 {
        let other = self.others.at(time).iter().find(|other| other.0 == exit && other.1.has(class));
        self.approaches[other.map_or(0, |other| other.2)]
    }
}

/// Those of the links that enter these intersections. `links` has all that touch them.
pub fn stop_lines<N: Network>(
    network: &N,
    settings: &Settings,
    lps: &LpSet,
    links: &[Link],
) -> Vec<StopLine> {
    let Some(rulebook) = network.rulebook() else { return Vec::new() };
    let mut lit =
        Vec::from_iter(links.iter().filter(|link| lps.contains(link.to) && rulebook.has_plan(link.id)));
    lit.sort_by_key(|link| (link.to, link.approach));
    let mut around =
        HashMap::<LpId, (u16, Vec<&Link>)>::from_iter(lit.iter().map(|link| (link.to, Default::default())));
    for link in links {
        around
            .entry(link.to)
            .and_modify(|(approaches, _)| *approaches = (*approaches).max(link.approach + 1));
        around.entry(link.from).and_modify(|(_, exits)| exits.push(link));
    }
    let mut stop_lines = Vec::new();
    for link in lit {
        let (taken, exits) = around.entry(link.to).or_default();
        let free = MAX_DEGREE - usize::from(*taken);
        let (own, others) = if settings.edition >= Edition::Corrections {
            plan_by_plan(network, settings, rulebook, link, exits, free)
        } else {
            all_day(network, rulebook, link, exits, free)
        };
        let approaches = Vec::from_iter(std::iter::once(link.approach).chain(*taken..).take(own.len()));
        *taken += own.len() as u16 - 1;
        let split = (own.len() > 1).then(|| Split { approaches: approaches.clone(), others });
        for (line, approach) in own.into_iter().zip(approaches) {
            stop_lines.push(StopLine { link: Link { approach, ..line.link }, split: split.clone(), ..line });
        }
    }
    stop_lines
}

/// A link's main lane group, or the link itself if it has no plan.
pub fn main_stop_line<N: Network>(network: &N, settings: &Settings, link: &Link) -> StopLine {
    let end = LpSet::from(link.to..link.to + 1);
    let has_plan = network.rulebook().is_some_and(|rulebook| rulebook.has_plan(link.id));
    let lines = has_plan.then(|| stop_lines(network, settings, &end, &network.links(&end)));
    let main = lines.into_iter().flatten().find(|line| line.link.id == link.id);
    main.unwrap_or_else(|| StopLine::new(network, *link, Lights::NONE.clone()))
}

/// The lights of the main lane group of a link that has a plan. `around` has the links that leave its end.
pub fn main_lights(rulebook: &Rulebook, link: &Link, around: &[Link]) -> Lights {
    let groups = groups_through_the_day(rulebook, link, &link.onward(around), MAX_DEGREE);
    Lights::in_turn(&Timeline::new(groups.changes(), |time| groups.at(time)[0].light.clone()))
}

fn groups_through_the_day(
    rulebook: &Rulebook,
    link: &Link,
    onward: &[u32],
    most: usize,
) -> Timeline<Vec<GroupInForce>> {
    let bans = onward.iter().flat_map(|&exit| rulebook.of(exit).bans);
    let bans = bans.flat_map(|ban| [ban.hours.from, ban.hours.to]).map(Time::from);
    Timeline::new(rulebook.changes_at_end(link.id).chain(bans), |time| {
        let mut groups = rulebook.lane_groups_at(link.id, link.lanes.into(), onward, time);
        groups.truncate(most);
        groups
    })
}

impl StopLine {
    fn new<N: Network>(network: &N, link: Link, lights: Lights) -> Self {
        Self { link, lights, incidents: network.incidents(&link), paces: None, split: None }
    }
}

type Lines = (Vec<StopLine>, Timeline<Vec<(u16, Classes, usize)>>);

/// There are as many as the link ever has groups at once, and `free` more than one at most.
fn plan_by_plan<N: Network>(
    network: &N,
    settings: &Settings,
    rulebook: &Rulebook,
    link: &Link,
    exits: &[&Link],
    free: usize,
) -> Lines {
    let (rules, onward) = (rulebook.of(link.id), link.onward(exits.iter().copied()));
    let groups = groups_through_the_day(rulebook, link, &onward, free + 1);
    // A plan takes the place of the link's own signal, with which it might never be green at once.
    let whole = Link { signal: None, ..*link };
    let line = |place: usize| {
        let paces = Timeline::new(groups.changes().chain(Pace::changes(link, rules)), |time| {
            Pace::of_link(&whole, rules, time, (settings, network.sample())).of_group(groups.at(time), place)
        });
        let usual = Link { headway_ms: paces.at(Time::MAX).headway_ms, ..whole };
        let lights = Timeline::new(groups.changes(), |time| groups.at(time).get(place)?.light.clone());
        let mut line = StopLine::new(network, usual, Lights::in_turn(&lights));
        // With the rules' own factors, these give the very headway of each spell.
        let factors = Timeline::new(paces.changes().chain(rules.changes()), |time| {
            let (headway_ms, by_rules) = (paces.at(time).headway_ms, rules.capacity_if_open(time));
            let is_usual = headway_ms == usual.headway_ms && by_rules == 1.0;
            (!is_usual).then(|| f64::from(usual.headway_ms) / (f64::from(headway_ms) + 1e-6) / by_rules)
        });
        let change = |from| Some(Incident { from, to: factors.until(from), capacity: (*factors.at(from))? });
        line.incidents.extend(factors.changes().filter_map(change));
        line.paces = Some(paces);
        line
    };
    let others = Timeline::new(groups.changes(), |time| others_of(groups.at(time), exits));
    let most = groups.changes().map(|time| groups.at(time).len()).max().unwrap_or(1);
    ((0..most).map(line).collect(), others)
}

fn others_of(groups: &[GroupInForce], exits: &[&Link]) -> Vec<(u16, Classes, usize)> {
    let turns = groups
        .iter()
        .enumerate()
        .skip(1)
        .flat_map(|(place, it)| it.turns.iter().map(move |turn| (turn, place)));
    turns
        .filter_map(|(&(id, classes), place)| {
            Some((exits.iter().find(|it| it.id == id)?.exit, classes, place))
        })
        .collect()
}

/// Before [`Edition::Corrections`], one set of groups serves all the day's plans.
fn all_day<N: Network>(network: &N, rulebook: &Rulebook, link: &Link, exits: &[&Link], free: usize) -> Lines {
    let (groups, all, unlit) = (rulebook.lane_groups(link.id), f64::from(link.lanes), LaneGroup::default());
    let place_of = |exit: &Link| {
        let ban = Ban { links: vec![link.id, exit.id], classes: Classes::ALL, hours: Hours::ALWAYS };
        let is_main = rulebook.of(exit.id).bans.contains(&ban) || exit.to == link.from;
        let listed = groups.iter().position(|group| group.exits.contains(&exit.id));
        listed.unwrap_or(if is_main { 0 } else { groups.len() })
    };
    let others = exits.iter().map(|exit| (exit.exit, Classes::ALL, place_of(exit)));
    let others = Vec::from_iter(others.filter(|other| other.2 > 0 && groups.len() <= free));
    let line = |(place, group): (usize, &LaneGroup)| {
        let lanes = group.lanes.unwrap_or(if place == 0 { all } else { 1.0 });
        let lanes = if place == 0 && groups.len() == 1 { lanes.max(all) } else { lanes };
        let headway_ms = (f64::from(link.headway_ms) * all / lanes).round() as u32;
        StopLine::new(network, Link { headway_ms, signal: None, ..*link }, group.lights.clone())
    };
    let count = 1 + others.iter().map(|other| other.2).max().unwrap_or(0);
    let lines = groups.iter().chain([&unlit]).take(count).enumerate().map(line).collect();
    (lines, Timeline::new([], |_| others.clone()))
}
