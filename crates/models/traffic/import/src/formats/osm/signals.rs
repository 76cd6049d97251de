//! Plans for the signals. The map says where they stand and nothing of their timing, so that is made up.
//!
//! Mappers put signals on a junction's node, or on the stop lines before it, and draw a junction of divided
//! roads as several nodes. So nodes that short links join are taken together as one junction.

use std::collections::{BTreeMap, HashMap, HashSet};

use petgraph::unionfind::UnionFind;
use tidewarp_model::hash::mix;
use tidewarp_traffic::Signal;

use super::conditions::Tags;
use super::extract::Extract;
use super::streets::Stretch;
use crate::notes::Notes;
use crate::roads::{Point, distance_along};

const CYCLE_S: u8 = 60;
/// Two phases share the cycle equally, and each loses 3 s.
const GREEN_S: u8 = CYCLE_S / 2 - 3;
/// How far before its junction a stop line may be, and how far apart the nodes of one junction.
const REACH_M: f64 = 30.0;
/// Approaches at a smaller angle are carriageways of one road.
const LEAST_SLANT_DEGREES: f64 = 10.0;

/// Kinds of signal that do not give the roads of a junction their turns.
const SPECIAL: [&str; 15] = [
    "blinker",
    "bridge",
    "bus_priority",
    "continuous_green",
    "crossing",
    "crossing_only",
    "cyclist_crossing",
    "emergency",
    "level_crossing",
    "movable_bridge",
    "pedestrian_crossing",
    "ramp_meter",
    "stop",
    "tram_priority",
    "tunnel",
];

pub fn are_special(kinds: &str) -> bool {
    kinds.split(';').all(|kind| SPECIAL.contains(&kind.trim()))
}

/// Whether a node has a junction's signals for those who go along its way, and against it.
pub fn faced(tags: &Tags) -> [bool; 2] {
    if tags.get("highway") != Some(&"traffic_signals")
        || tags.get("traffic_signals").is_some_and(|kinds| are_special(kinds))
    {
        return [false; 2];
    }
    let direction = tags.get("traffic_signals:direction").or(tags.get("direction"));
    ["backward", "forward"].map(|other| direction != Some(&other))
}

/// Whether a stretch's traffic faces signals at one of its nodes, and if so whether those face nobody else.
fn faces_signals(stretch: &Stretch, at: usize, extract: &Extract) -> Option<bool> {
    let faced = extract.nodes[&stretch.nodes[at]].signals;
    // Where ways meet, a direction does not say which of them it is of.
    if at == 0 || at + 1 == stretch.nodes.len() {
        return faced.contains(&true).then_some(stretch.is_one_way());
    }
    faced[stretch.side].then_some(stretch.is_one_way() || !faced[1 - stretch.side])
}

/// The signal at the end of each stretch.
pub fn plan(stretches: &[Stretch], extract: &Extract, notes: &mut Notes) -> Vec<Option<Signal>> {
    let mut signals = vec![None; stretches.len()];
    let mut junctions = 0;
    for approaches in approaches_by_junction(stretches, extract) {
        let headings = Vec::from_iter(
            approaches.iter().map(|&at| stretches[at].heading_into(stretches[at].nodes.len() - 1)),
        );
        // Where no roads cross, the signals are for people on foot.
        let Some(crossing) = second_phase(&headings) else { continue };
        junctions += 1;
        let offset_s = (mix(stretches[approaches[0]].ends()[1] as u64) % u64::from(CYCLE_S / 2)) as u8;
        for (approach, crosses) in approaches.into_iter().zip(crossing) {
            let offset_s = offset_s + if crosses { CYCLE_S / 2 } else { 0 };
            signals[approach] = Some(Signal { cycle_s: CYCLE_S, offset_s, green_s: GREEN_S });
        }
    }
    if junctions > 0 {
        notes.guess(format!(
            "{junctions} junctions have signals, with a made-up plan: two phases in {CYCLE_S} s"
        ));
    }
    signals
}

/// For each approach, whether it is in the other phase than the first. `None` if they all lie along one road.
fn second_phase(headings: &[Point]) -> Option<Vec<bool>> {
    // From 0 for the same heading to 180 for the opposite.
    let degrees = |[x, y]: Point, [east, north]: Point| {
        libm::atan2((x * north - y * east).abs(), x * east + y * north).to_degrees()
    };
    let slant = |one, other| 90.0 - (90.0 - degrees(one, other)).abs();
    let square = Vec::from_iter(headings.iter().map(|&heading| slant(headings[0], heading) > 45.0));
    if square.contains(&true) {
        return Some(square);
    }
    // One road may bend, but two approaches that converge are of two roads.
    let mut pairs = headings.iter().flat_map(|&one| headings.iter().map(move |&other| (one, other)));
    let (one, other) =
        pairs.find(|&(one, other)| (LEAST_SLANT_DEGREES..90.0).contains(&degrees(one, other)))?;
    Some(headings.iter().map(|&heading| slant(heading, other) < slant(heading, one)).collect())
}

/// For each junction with signals, the stretches that enter it from outside.
fn approaches_by_junction(stretches: &[Stretch], extract: &Extract) -> impl Iterator<Item = Vec<usize>> {
    let mut entering = HashMap::<i64, Vec<usize>>::new();
    stretches
        .iter()
        .zip(0..)
        .for_each(|(stretch, number)| entering.entry(stretch.ends()[1]).or_default().push(number));
    let has_stop_line = |stretch: &Stretch| {
        let last =
            (0..stretch.nodes.len()).rev().find_map(|at| Some((at, faces_signals(stretch, at, extract)?)));
        last.is_some_and(|(at, is_own)| {
            let [before_m, after_m] =
                [&stretch.shape[..=at], &stretch.shape[at..]].map(|line| distance_along(line, true));
            // On a street that runs both ways, a signal nearer to the start is for the junction there. One at the
            // very start is a stop line at which the way happens to be split.
            let is_split = at == 0 && entering[&stretch.nodes[0]].len() <= 2;
            after_m <= REACH_M && (after_m <= before_m || is_split || is_own)
        })
    };
    let mut signalled: HashSet<i64> =
        stretches.iter().filter(|stretch| has_stop_line(stretch)).map(|stretch| stretch.ends()[1]).collect();
    signalled.extend(beyond_stop_lines(stretches, &entering, extract));
    // A light on a ramp alone is a meter, whatever its tags say.
    let is_unlit =
        |stretch: &&Stretch| stretch.nodes.iter().all(|node| extract.nodes[node].signals == [false; 2]);
    let motorways = stretches.iter().filter(|stretch| stretch.way.road.is_motorway);
    let lit: HashSet<i64> = motorways.clone().filter(|it| !is_unlit(it)).map(|it| it.ends()[1]).collect();
    let goes_on: HashSet<i64> = motorways.clone().map(|stretch| stretch.nodes[0]).collect();
    for [from, to] in motorways.filter(is_unlit).map(Stretch::ends) {
        if goes_on.contains(&to) && !lit.contains(&from) && !lit.contains(&to) {
            signalled.remove(&to);
        }
    }

    // A node goes by the first stretch that enters it.
    let number = |node: i64| entering[&node][0];
    let mut junctions = UnionFind::new(stretches.len());
    for stretch in stretches.iter().filter(|stretch| stretch.length_m <= REACH_M) {
        let [from, to] = stretch.ends();
        if signalled.contains(&from) && signalled.contains(&to) {
            junctions.union(number(from), number(to));
        }
    }
    let mut approaches = BTreeMap::<usize, Vec<usize>>::new();
    for (approach, stretch) in
        stretches.iter().enumerate().filter(|(_, stretch)| signalled.contains(&stretch.ends()[1]))
    {
        let [from, to] = stretch.ends().map(|node| junctions.find(number(node)));
        if from != to {
            approaches.entry(to).or_default().push(approach);
        }
    }
    approaches.into_values()
}

/// Ways are often split where a turning lane begins. These are the nodes from a stop line to its junction, wherever
/// the road to that junction is split.
fn beyond_stop_lines(
    stretches: &[Stretch],
    entering: &HashMap<i64, Vec<usize>>,
    extract: &Extract,
) -> Vec<i64> {
    let mut neighbours = HashMap::<i64, HashSet<i64>>::new();
    for Stretch { nodes, .. } in stretches {
        neighbours.entry(nodes[0]).or_default().insert(nodes[1]);
        neighbours.entry(nodes[nodes.len() - 1]).or_default().insert(nodes[nodes.len() - 2]);
    }
    let is_split = |node: i64| neighbours[&node].len() == 2;
    let before = |later: &[i64]| {
        let mut earlier = entering[&later[0]].iter().map(|&number| &stretches[number]);
        earlier.find(|earlier| is_split(later[0]) && earlier.nodes[earlier.nodes.len() - 2] != later[1])
    };
    let from_stop_line = |last: &Stretch| {
        // The road from the junction before, backwards. It cannot be a ring, since it ends at a junction.
        let road = Vec::from_iter(std::iter::successors(Some(last), |later| before(&later.nodes)));
        let (length_m, mut after_m) = (road.iter().map(|stretch| stretch.length_m).sum::<f64>(), 0.0);
        for (count, stretch) in road.iter().enumerate() {
            if let Some((at, is_own)) =
                (1..stretch.nodes.len()).rev().find_map(|at| Some((at, faces_signals(stretch, at, extract)?)))
            {
                after_m += distance_along(&stretch.shape[at..], true);
                let is_ours = after_m <= REACH_M && (2.0 * after_m <= length_m || is_own);
                return is_ours
                    .then(|| Vec::from_iter(road[..=count].iter().map(|stretch| stretch.ends()[1])));
            }
            after_m += stretch.length_m;
        }
        None
    };
    let last = stretches.iter().filter(|stretch| !is_split(stretch.ends()[1]));
    last.filter_map(from_stop_line).flatten().collect()
}
