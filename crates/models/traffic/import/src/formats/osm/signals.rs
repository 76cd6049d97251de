//! Plans for the signals. The map says where they stand and nothing of their timing, so that is made up.
//!
//! Mappers put signals on a junction's node, or on the stop lines before it, and draw a junction of divided
//! roads as several nodes. So nodes that short links join are taken together as one junction.

use std::collections::{BTreeMap, HashMap, HashSet};

use petgraph::unionfind::UnionFind;
use tidewarp_model::hash::mix;
use tidewarp_traffic::Signal;

use super::extract::Extract;
use super::streets::Stretch;
use crate::notes::Notes;
use crate::roads::{Point, distance_along, metres_per_degree};

const CYCLE_S: u8 = 60;
/// Two phases share the cycle equally, and each loses 3 s.
const GREEN_S: u8 = CYCLE_S / 2 - 3;
/// How far before its junction a stop line may be, and how far apart the nodes of one junction.
const REACH_M: f64 = 30.0;

/// The signal at the end of each stretch.
pub fn plan(stretches: &[Stretch], extract: &Extract, notes: &mut Notes) -> Vec<Option<Signal>> {
    let mut signals = vec![None; stretches.len()];
    let mut junctions = 0;
    for approaches in approaches_by_junction(stretches, extract) {
        let first = &stretches[approaches[0]];
        let crosses = |&approach: &usize| {
            let ([x, y], [east, north]) = (heading(first), heading(&stretches[approach]));
            (x * north - y * east).abs() > (x * east + y * north).abs()
        };
        // Where no roads cross, the signals are for people on foot.
        if approaches.iter().any(crosses) {
            junctions += 1;
            let offset_s = (mix(first.ends()[1] as u64) % u64::from(CYCLE_S / 2)) as u8;
            for approach in &approaches {
                let offset_s = offset_s + if crosses(approach) { CYCLE_S / 2 } else { 0 };
                signals[*approach] = Some(Signal { cycle_s: CYCLE_S, offset_s, green_s: GREEN_S });
            }
        }
    }
    if junctions > 0 {
        notes.guess(format!(
            "{junctions} junctions have signals, with a made-up plan: two phases in {CYCLE_S} s"
        ));
    }
    signals
}

/// For each junction with signals, the stretches that enter it from outside.
fn approaches_by_junction(stretches: &[Stretch], extract: &Extract) -> impl Iterator<Item = Vec<usize>> {
    let mut entering = HashMap::<i64, Vec<usize>>::new();
    stretches
        .iter()
        .zip(0..)
        .for_each(|(stretch, number)| entering.entry(stretch.ends()[1]).or_default().push(number));
    let has_stop_line = |stretch: &Stretch| {
        let is_signal = |at: &usize| extract.nodes[&stretch.nodes[*at]].has_signals;
        let last = (0..stretch.nodes.len()).rev().find(is_signal);
        last.is_some_and(|at| {
            let [before_m, after_m] =
                [&stretch.shape[..=at], &stretch.shape[at..]].map(|line| distance_along(line, true));
            // On a street that runs both ways, a signal nearer to the start is for the junction there. One at the
            // very start is a stop line at which the way happens to be split.
            let is_split = at == 0 && entering[&stretch.nodes[0]].len() <= 2;
            after_m <= REACH_M && (after_m <= before_m || is_split || stretch.is_one_way())
        })
    };
    let signalled: HashSet<i64> =
        stretches.iter().filter(|stretch| has_stop_line(stretch)).map(|stretch| stretch.ends()[1]).collect();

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

/// Metres east and north along a stretch's last straight piece.
fn heading(stretch: &Stretch) -> Point {
    let [before, end] = [2, 1].map(|back| stretch.shape[stretch.shape.len() - back]);
    let scale = metres_per_degree(end[1]);
    [0, 1].map(|axis| (end[axis] - before[axis]) * scale[axis])
}
