//! A network with a project must be the one that is imported from the same files, once those are edited alike.

use std::collections::BTreeMap;
use std::fs;

use fastrand::Rng;
use tidewarp_model::{Scenario, Time};
use tidewarp_study::{Project, roads_of};
use tidewarp_traffic::rules::Rulebook;
use tidewarp_traffic::{Link, capacity_at};

use super::{each_case, write_table};
use crate::pbf::with_relations;
use crate::rig::Rig;

const BLOCK_M: f64 = 600.0;
/// The roads of a grid of nine nodes, which are numbered by rows from 1. The trips take the first.
const ROADS: [[i64; 2]; 12] =
    [[1, 2], [2, 3], [4, 5], [5, 6], [7, 8], [8, 9], [1, 4], [4, 7], [2, 5], [5, 8], [3, 6], [6, 9]];
const HOUR: Time = 3_600_000;

fn place(node: i64) -> [f64; 2] {
    [(node - 1) % 3, (node - 1) / 3].map(|along| BLOCK_M * along as f64)
}

/// The roads that are cut, each at one or two new nodes.
#[derive(Default)]
struct Cuts(BTreeMap<usize, i64>);

impl Cuts {
    fn drawn(dice: &mut Rng) -> Self {
        Self((0..3).map(|_| (dice.usize(1..ROADS.len()), dice.i64(1..=2))).collect())
    }

    /// From one of a road's ends to the other.
    fn nodes(&self, [from, to]: [i64; 2]) -> Vec<i64> {
        let road = ROADS.iter().position(|it| *it == [from.min(to), from.max(to)]).unwrap();
        let new = (1..=self.0.get(&road).copied().unwrap_or(0)).map(|cut| 100 * road as i64 + cut);
        let mut nodes = Vec::from_iter([from.min(to)].into_iter().chain(new).chain([from.max(to)]));
        if from > to {
            nodes.reverse();
        }
        nodes
    }

    fn places(&self) -> BTreeMap<i64, [f64; 2]> {
        let along = |ends: [i64; 2]| {
            let (nodes, [from, to]) = (self.nodes(ends), ends.map(place));
            let steps = nodes.len() as f64 - 1.0;
            let at = move |step: i32| {
                [0, 1].map(|axis| from[axis] + (to[axis] - from[axis]) * f64::from(step) / steps)
            };
            nodes.into_iter().zip((0..).map(at))
        };
        ROADS.into_iter().flat_map(along).collect()
    }

    /// `closed` gives the ids of a road's links, and `point` the network's coordinates.
    fn project(&self, closed: impl Fn([i64; 2]) -> String, point: impl Fn([f64; 2]) -> [f64; 2]) -> String {
        let mut text = String::new();
        for (node, [x, y]) in self.places().into_iter().filter(|it| it.0 > 9).map(|it| (it.0, point(it.1))) {
            text += &format!("[[node]]\nid = {node}\nx = {x}\ny = {y}\n");
        }
        for ends in self.0.keys().map(|&road| ROADS[road]) {
            text += &format!("[[close]]\nlinks = [{}]\n", closed(ends));
            let nodes = self.nodes(ends);
            for [from, to] in nodes.windows(2).map(|it| [it[0], it[1]]) {
                let length_m = BLOCK_M / (nodes.len() - 1) as f64;
                text += &format!(
                    "[[add]]\nid = 'p{from}_{to}'\nfrom = {from}\nto = {to}\nlength_m = {length_m}\nspeed_kph = 50\ntwo_way = true\n"
                );
            }
        }
        text
    }
}

fn neighbours(node: i64) -> Vec<i64> {
    ROADS.iter().filter(|ends| ends.contains(&node)).map(|ends| ends[0] + ends[1] - node).collect()
}

/// All that a driver can meet, by the nodes that lead there. Walks never turn back at a new node.
fn figures(rig: &Rig, project: Option<&str>) -> BTreeMap<String, f64> {
    let scenario = Scenario::load(&rig.path("roads/scenario.toml"), &[] as &[&str]).unwrap();
    let changes = project.map_or_else(Default::default, |text| {
        rig.write("project.toml", text);
        Project::read(&rig.path("project.toml"), &scenario)
            .unwrap_or_else(|error| panic!("{error}\n{text}"))
            .changes
    });
    let roads = roads_of(&scenario).unwrap();
    let (mut rules, mut links) =
        (roads.rules.clone(), BTreeMap::from_iter(roads.links().map(|it| (it.id, it))));
    let mut names = BTreeMap::from_iter((0..roads.intersections).map(|lp| (lp, roads.intersection_name(lp))));
    rules.retain(|link| changes.get(&link).is_none_or(|change| change.rules.is_none()));
    for (&id, change) in &changes {
        let added = Link { id, from: change.from, to: change.to, signal: None, ..links[&0] };
        links.insert(id, change.applied_to(links.get(&id).copied().unwrap_or(added)));
        names.extend(change.new_ends.iter().map(|node| (node.lp, node.id.clone())));
        change.rules.iter().for_each(|own| rules.extend((**own).clone()));
    }
    let (all, book) = (Vec::from_iter(links.values().copied()), Rulebook::new(rules));
    links.retain(|id, _| changes.get(id).is_none_or(|change| !change.closed));
    let name = |link: &Link| {
        let is_reserved =
            links.get(&link.id.wrapping_sub(1)).is_some_and(|it| (it.from, it.to) == (link.from, link.to));
        format!("{}>{}{}", names[&link.from], names[&link.to], if is_reserved { "r" } else { "" })
    };
    let is_old = |node| names[&node].len() == 1;
    let mut figures = BTreeMap::new();
    for time in [6 * HOUR, 15 * HOUR / 2, 17 * HOUR / 2] {
        for link in links.values() {
            let now = book.of(link.id).in_force(link, time);
            let green = link.signal.map_or_else(
                || book.green_share(link.id, link.lanes.into(), &link.onward(&all), time),
                |signal| f64::from(signal.green_s) / f64::from(signal.cycle_s),
            );
            let is_open = capacity_at(&Vec::from_iter(book.of(link.id).incidents()), time).0 > 0.0;
            let own = [
                ("lanes", now.lanes.into()),
                ("free flow", now.free_flow_ms.into()),
                ("headway", now.headway_ms.into()),
                ("green", green),
                ("open", f64::from(u8::from(is_open))),
            ];
            figures.extend(own.map(|(what, figure)| (format!("{what} of {} at {time}", name(link)), figure)));
        }
        let mut walks =
            Vec::from_iter(links.values().filter(|link| is_old(link.from)).map(|link| vec![link]));
        while let Some(walk) = walks.pop() {
            let (ids, last) = (Vec::from_iter(walk.iter().map(|link| link.id)), walk[walk.len() - 1]);
            let path = Vec::from_iter(walk.iter().map(|link| name(link))).join(" ");
            for class in 0..2 {
                let entry = book.entry(&ids[..ids.len() - 1], last.id, class, time, 0);
                let wait_ms = walk
                    .iter()
                    .rev()
                    .nth(1)
                    .filter(|it| !book.entry(&[], it.id, class, time, 0).is_banned)
                    .map_or(0, |before| match before.signal {
                        Some(signal) => signal.mean_wait_ms(),
                        None => book.signal_wait_ms([before.id, last.id], class, time),
                    });
                let own = [("ban", f64::from(u8::from(entry.is_banned))), ("toll", entry.toll as f64)];
                let own = own.into_iter().chain([("wait", f64::from(entry.penalty_ms + wait_ms))]);
                figures.extend(
                    own.map(|(what, figure)| (format!("{what} on {path} for {class} at {time}"), figure)),
                );
            }
            let may_follow = |next: &&Link| next.from == last.to && (is_old(last.to) || next.to != last.from);
            let is_short = walk.iter().filter(|link| is_old(link.to)).count() < 3;
            walks.extend(
                links
                    .values()
                    .filter(|_| is_short)
                    .filter(may_follow)
                    .map(|next| [&walk[..], &[next]].concat()),
            );
        }
    }
    figures
}

fn assert_alike(seed: u64, [before, edited]: [Rig; 2], project: &str) {
    let (found, expected) = (figures(&before, Some(project)), figures(&edited, None));
    let is_near = |(what, figure): &(&String, &f64)| {
        found.get(*what).is_some_and(|it| (it - *figure).abs() <= 0.004 * *figure)
    };
    let wrong = expected.iter().filter(|it| !is_near(it)).map(|(what, it)| (what, it, found.get(what)));
    assert_eq!(Vec::from_iter(wrong.take(5)), [], "seed {seed}:\n{project}");
    assert_eq!(found.len(), expected.len(), "seed {seed}:\n{project}");
}

fn map(seed: u64, cuts: &Cuts, signals: &[i64]) -> Rig {
    let (rig, mut dice) = (Rig::new(), Rng::with_seed(seed));
    let (mut ways, mut relations) = (Vec::new(), Vec::new());
    let way = |one: i64, other: i64| (1000 * one.min(other) + one.max(other)) as u64;
    for (road, ends) in ROADS.into_iter().enumerate() {
        let class = dice.choice(["residential", "tertiary", "primary"]).unwrap();
        let mut tags = format!("highway={class},maxspeed=50,lanes={}", 2 * dice.u8(1..=2));
        for rule in [
            "hgv=no",
            "toll=yes,charge=3 EUR",
            "maxspeed:conditional=30 @ (07:00-08:00)",
            "motor_vehicle:conditional=no @ (08:00-09:00)",
        ] {
            if dice.u8(0..3) == 0 && road > 0 {
                tags += &format!(",{rule}");
            }
        }
        ways.extend(cuts.nodes(ends).windows(2).map(|it| (way(it[0], it[1]), it.to_vec(), tags.clone())));
    }
    for _ in 0..5 {
        let (via, is_long) = (dice.i64(4..=9), dice.bool());
        let mut arms = neighbours(via);
        dice.shuffle(&mut arms);
        let (before, middle) = (cuts.nodes([via, arms[0]]), cuts.nodes([via, arms[1]]));
        let end = *neighbours(arms[1]).iter().find(|&&node| node != via).unwrap();
        let rest = if is_long {
            let along = String::from_iter(middle.windows(2).map(|it| format!("via=w{},", way(it[0], it[1]))));
            format!("{along}to=w{}", way(arms[1], cuts.nodes([arms[1], end])[1]))
        } else {
            format!("via=n{via},to=w{}", way(via, middle[1]))
        };
        relations.push(format!("from=w{},{rest}", way(via, before[1])));
    }
    let tags = |node| if signals.contains(&node) { "highway=traffic_signals" } else { "" };
    let nodes = Vec::from_iter(cuts.places().into_iter().map(|(node, place)| (node, place, tags(node))));
    let ways = Vec::from_iter(ways.iter().map(|(id, nodes, tags)| (*id, nodes.clone(), tags.as_str())));
    let relations =
        Vec::from_iter(relations.iter().map(|it| (it.as_str(), "type=restriction,restriction=no_left_turn")));
    fs::create_dir(rig.path("files")).unwrap();
    fs::write(rig.path("files/map.osm.pbf"), with_relations(&nodes, &ways, &relations)).unwrap();
    rig.write("files/demand.csv", "origin,destination,class,trips\n1,2,car,5\n1,2,truck,5\n");
    rig.ok(&format!(
        "import osm files --period 07:00-08:00 --capacity-scale {} --out roads",
        [1.0, 0.9][seed as usize % 2]
    ));
    rig
}

#[test]
fn a_map_with_a_project_is_the_map_that_is_edited_alike() {
    each_case(0..12, |seed, dice| {
        let [before, after] = [(); 2].map(|()| Vec::from_iter((1..=9).filter(|_| dice.bool())));
        let cuts = if seed % 4 == 0 { Cuts::default() } else { Cuts::drawn(dice) };
        let id = |from: i64, to: i64| {
            format!("'{}-1{}'", 1000 * from.min(to) + from.max(to), if from > to { "r" } else { "" })
        };
        let degrees = |[east, north]: [f64; 2]| [10.0 + east / 55_597.5, 60.0 + north / 111_195.0];
        let mut project = String::new();
        for node in (1..=9).filter(|node| before.contains(node) != after.contains(node)) {
            let approach = |from: i64| match cuts.nodes([node, from])[1] {
                next if next == from => id(from, node),
                next if from < node => format!("'p{next}_{node}'"),
                next => format!("'p{node}_{next}'"),
            };
            let from = Vec::from_iter(neighbours(node).into_iter().map(approach)).join(", ");
            let plan = format!("cycle = 60\ngreens = [{{ from = [{from}], start = 0, length = 27 }}]");
            project += &format!(
                "[[signal]]\nnode = {node}\n{}\n",
                if after.contains(&node) { &plan } else { "remove = true" }
            );
        }
        project += &cuts.project(|[from, to]| format!("{}, {}", id(from, to), id(to, from)), degrees);
        assert_alike(seed, [map(seed, &Cuts::default(), &before), map(seed, &cuts, &after)], &project);
    });
}

fn tables(seed: u64, cuts: &Cuts) -> Rig {
    let (rig, mut dice) = (Rig::new(), Rng::with_seed(seed));
    let [mut links, mut lanes, mut timed, mut turns, mut lit] = [const { Vec::new() }; 5];
    for (road, ends) in
        ROADS.into_iter().enumerate().flat_map(|(road, [a, b])| [(road, [a, b]), (road, [b, a])])
    {
        let [bars, tolls, varies, reserves] = [(); 4].map(|()| dice.u8(0..3) == 0 && road > 0);
        let (count, capacity, nodes) = (dice.u8(2..=3), 100 * dice.u32(8..20), cuts.nodes(ends));
        for (piece, [from, to]) in nodes.windows(2).map(|it| [it[0], it[1]]).enumerate() {
            let (id, metres) = (format!("{from}_{to}"), BLOCK_M / (nodes.len() - 1) as f64);
            let reserves = reserves && !bars && !tolls;
            let (uses, toll) = (if bars { "car" } else { "all" }, u8::from(tolls && piece == 0));
            links.push(format!("{id},{from},{to},true,{metres},{count},50,{capacity},{uses},{toll}"));
            timed.extend((varies && !reserves).then(|| format!("{id},{id},11111111_0700_0800,1,30")));
            let uses = |lane| if lane == 1 { "truck" } else { "all" };
            lanes.extend(
                (1..=count)
                    .filter(|_| reserves)
                    .map(|lane| format!("{id}_{lane},{id},{lane},{}", uses(lane))),
            );
        }
    }
    for node in 2..=9 {
        let arms = Vec::from_iter(neighbours(node).into_iter().map(|end| cuts.nodes([node, end])[1]));
        for (from, to) in arms.iter().flat_map(|from| arms.iter().map(move |to| (from, to))) {
            let (id, penalty, phase) = (turns.len(), 10 * dice.u8(0..3), dice.u8(0..2));
            if dice.u8(0..5) > 0 {
                turns.push(format!("{id},{node},{from}_{node},{node}_{to},{penalty}"));
                lit.extend((node % 3 == 2).then(|| format!("{node}{phase},{id}")));
            }
        }
    }
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed,currency\nmeter,kph,USD\n");
    rig.write("files/demand.csv", "o_node_id,d_node_id,class,volume\n1,2,car,5\n1,2,truck,5\n");
    let nodes = cuts.places().into_iter().map(|(node, [x, y])| format!("{node},{x},{y}")).collect();
    let phases = [2, 5, 8].into_iter().flat_map(|at| [0, 1].map(|it| format!("{at}{it},{at},40,5")));
    for (name, heading, rows) in [
        ("node", "node_id,x_coord,y_coord", nodes),
        (
            "link",
            "link_id,from_node_id,to_node_id,directed,length,lanes,free_speed,capacity,allowed_uses,toll",
            links,
        ),
        ("lane", "lane_id,link_id,lane_num,allowed_uses", lanes),
        ("link_tod", "link_tod_id,link_id,time_day,lanes,free_speed", timed),
        ("movement", "mvmt_id,node_id,ib_link_id,ob_link_id,penalty", turns),
        (
            "signal_timing_plan",
            "timing_plan_id,controller_id,cycle_length",
            [2, 5, 8].map(|at| format!("{at},{at},90")).into(),
        ),
        ("signal_timing_phase", "timing_phase_id,timing_plan_id,min_green,clearance", phases.collect()),
        ("signal_phase_mvmt", "timing_phase_id,mvmt_id", lit),
    ] {
        write_table(&rig, name, heading, rows);
    }
    rig.import("");
    rig
}

#[test]
fn tables_with_a_project_are_the_tables_that_are_edited_alike() {
    each_case(0..12, |seed, dice| {
        let cuts = Cuts::drawn(dice);
        let project = cuts.project(|[from, to]| format!("'{from}_{to}', '{to}_{from}'"), |point| point);
        assert_alike(seed, [tables(seed, &Cuts::default()), tables(seed, &cuts)], &project);
    });
}
