//! Studies and verdicts on networks that are drawn by chance, each set against an answer that is reached another way.
//!
//! `DRAWN_SEEDS=1000..1500` draws other cases than the usual ones, and `--nocapture` shows each.

mod audits;
mod bans;
mod borrowing;
mod clones;
mod days;
mod edits;
mod news;
mod regions;
mod samples;
mod settling;
mod true_gaps;
mod u_turns;

use std::ops::Range;
use std::sync::Mutex;
use std::{env, fs, thread};

use fastrand::Rng;

use crate::rig::Rig;

const THREADS: usize = 4;

/// Its two nodes, such as `OF`, its metres, and its vehicles an hour. It is driven at 60 km/h.
type Link = (&'static str, u32, u32);
/// Two nodes likewise, and the trips between them.
type Trips = (&'static str, u32);

fn each_case<T: Send>(usual: Range<u64>, judge: impl Fn(u64, &mut Rng) -> T + Sync) -> Vec<T> {
    let seeds = env::var("DRAWN_SEEDS").map_or(usual, |text| {
        let (first, end) = text.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (seeds, outcomes) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            let outcome = judge(seed, &mut Rng::with_seed(seed));
            outcomes.lock().unwrap().push(outcome);
        }
    };
    thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(work))));
    outcomes.into_inner().unwrap()
}

/// Half the time it is 0.
fn perhaps(dice: &mut Rng, range: Range<u32>) -> u32 {
    if dice.bool() { dice.u32(range) } else { 0 }
}

fn ends(pair: &str) -> String {
    format!("{},{}", &pair[..1], &pair[1..])
}

fn network(links: &[Link], trips: &[Trips]) -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed\nmeter,kph\n");
    let nodes = std::collections::BTreeSet::from_iter(links.iter().flat_map(|link| link.0.chars()));
    write_table(&rig, "node", "node_id", nodes.into_iter().map(String::from));
    let rows =
        links.iter().map(|(id, metres, capacity)| format!("{id},{},{metres},{capacity},1,60", ends(id)));
    write_table(&rig, "link", "link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed", rows);
    write_trips(&rig, "demand", trips);
    rig
}

fn write_trips(rig: &Rig, name: &str, trips: &[Trips]) {
    let rows = trips.iter().filter(|it| it.1 > 0).map(|(pair, count)| format!("{},{count}", ends(pair)));
    write_table(rig, name, "o_node_id,d_node_id,volume", rows);
}

fn write_table(rig: &Rig, name: &str, heading: &str, rows: impl IntoIterator<Item = String>) {
    let rows = String::from_iter(rows.into_iter().map(|row| row + "\n"));
    rig.write(&format!("files/{name}.csv"), &format!("{heading}\n{rows}"));
}

fn write_turns(rig: &Rig, turns: &[&str]) {
    let rows = turns.iter().map(|id| format!("{id},{},{},{}", &id[1..2], &id[..2], &id[1..]));
    write_table(rig, "movement", "mvmt_id,node_id,ib_link_id,ob_link_id", rows);
}

/// Each has two phases in a cycle of 90 s, with their turns.
fn add_signals(rig: &Rig, first_s: u32, signals: &[[&[&str]; 2]]) {
    let (mut plans, mut greens, mut turns) = (Vec::new(), Vec::new(), Vec::new());
    for phases in signals {
        let node = &phases[0][0][1..2];
        plans.push(format!("{node},{node},90"));
        greens.extend([
            format!("{node}0,{node},2,{first_s},0,1,1,1"),
            format!("{node}1,{node},4,{},0,2,1,1", 90 - first_s),
        ]);
        for (id, own) in phases.iter().enumerate() {
            turns.extend(own.iter().map(|turn| format!("{node}{id},{turn}")));
        }
    }
    write_table(rig, "signal_timing_plan", "timing_plan_id,controller_id,cycle_length", plans);
    let heading = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,barrier,ring,position";
    write_table(rig, "signal_timing_phase", heading, greens);
    write_table(rig, "signal_phase_mvmt", "timing_phase_id,mvmt_id", turns);
}
