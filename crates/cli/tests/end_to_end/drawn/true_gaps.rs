//! A study that has settled leaves its drivers little to gain, as driving the day again shows.

#[path = "../../../../models/traffic/assign/examples/true_gap/oracle.rs"]
mod oracle;

use std::fs;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use fastrand::Rng;

use super::{add_signals, each_case, network, perhaps, write_table, write_trips, write_turns};
use crate::rig::Rig;

/// Each is the three nodes of a turn.
const TURNS: [&str; 6] = ["OFA", "OFB", "FAM", "AMD", "AME", "BMD"];

/// From `O` to `D`, by a fork at `F` whose ways through `A` and `B` meet at `M`. Some are so small that a trip takes under a minute.
pub fn draw(dice: &mut Rng, lights_ways: bool) -> Rig {
    let (shrunk, half) = (dice.choice([1, 1, 3, 10]).unwrap(), dice.u32(1600..3500));
    let links = [
        ("OF", 2000, 5400),
        ("FA", 1500, 3600),
        ("AM", 1500, dice.u32(500..1500)),
        ("FB", half, 3600),
        ("BM", half, 5400),
        ("MD", 1000, 5400),
        ("ME", 1000, 5400),
    ];
    let trips =
        [("OD", dice.u32(900..1400)), ("OA", perhaps(dice, 100..600)), ("AD", perhaps(dice, 50..250))];
    let rig = network(&links.map(|(id, metres, capacity)| (id, metres / shrunk, capacity)), &trips);

    let has_penalties = dice.bool();
    let turn = |id: &str| {
        let penalty = if has_penalties { perhaps(dice, 10..90) / shrunk } else { 0 };
        format!("{id},{},{},{},{penalty}", &id[1..2], &id[..2], &id[1..])
    };
    write_table(&rig, "movement", "mvmt_id,node_id,ib_link_id,ob_link_id,penalty", TURNS.map(turn));
    if dice.bool() {
        write_trips(&rig, "trucks", &[("OD", dice.u32(50..250))]);
        let tables =
            "[[table]]\nfile = 'demand.csv'\n[[table]]\nfile = 'trucks.csv'\nclass = 'truck'\npce = 3\n";
        rig.write("files/demand.toml", tables);
    }
    match dice.u32(..8) {
        0 => add_signal(&rig, dice.u32(50..75), [&["OFA", "OFB"], &[]]),
        1 if lights_ways => add_signal(&rig, dice.u32(20..70), [&["FAM"], &[]]),
        2 if lights_ways => add_signal(&rig, dice.u32(30..55), [&["AMD", "AME"], &["BMD"]]),
        3 if lights_ways => add_signal(&rig, dice.u32(30..55), [&["AMD"], &["AME", "BMD"]]),
        _ => {}
    }
    rig.import("--accept demand");

    if dice.bool() {
        let (from, capacity) = (dice.u32(10..30), dice.choice([0.0, 0.4, 0.6]).unwrap());
        let hours = format!("from = '07:{from}', to = '07:{}'", from + dice.u32(3..30));
        let scenario = fs::read_to_string(rig.path("roads/scenario.toml")).unwrap();
        let works = format!("incident = [{{ links = ['AM'], {hours}, capacity = {capacity} }}]");
        rig.write("roads/scenario.toml", &format!("{works}\n{scenario}"));
    }
    rig
}

/// The shorter way from `F` has an arrow that may not carry its traffic. Side roads to `E` may keep the fork from seeing the ways meet.
pub fn draw_arrow(dice: &mut Rng) -> Rig {
    let half = dice.u32(1700..3000);
    let mut links = vec![("OF", 2000), ("FA", 1500), ("AM", 1500), ("FB", half), ("BM", half), ("MD", 1000)];
    links.extend([("AE", 500), ("BE", 500)].iter().filter(|_| half.is_multiple_of(2)));
    let links =
        Vec::from_iter(links.iter().map(|&(id, metres)| (id, metres, if id == "OF" { 2400 } else { 3600 })));
    let rig = network(&links, &[("OD", dice.u32(900..1400))]);
    write_turns(&rig, &["OFA", "OFB"]);
    add_signal(&rig, dice.u32(10..30), [&["OFA"], &["OFB"]]);
    rig.import("--accept demand");
    rig
}

/// Two ways merge into a narrow link. Side streets may leave both, with signals on the shorter or on both.
pub fn draw_merge(dice: &mut Rng) -> Rig {
    let (half, has_sides) = (dice.u32(1550..3000), dice.bool());
    let mut links = vec![("OF", 2000, 5400), ("FA", 1500, 3600), ("AM", 1500, 1800), ("FB", half, 3600)];
    links.extend([("BM", half, 1800), ("MN", 300, dice.u32(700..1100)), ("ND", 1000, 3600)]);
    let mut trips = vec![("OD", dice.u32(1200..1500))];
    if has_sides {
        links.extend(["AU", "SA", "BV", "TB"].map(|id| (id, 100, 1800)));
        trips.extend([("OU", 50), ("OV", 50)]);
    }
    let rig = network(&links, &trips);
    if has_sides {
        write_turns(&rig, &["FAM", "FAU", "SAM", "FBM", "FBV", "TBM"]);
        let signals = [[&["FAM", "FAU"][..], &["SAM"]], [&["FBM", "FBV"], &["TBM"]]];
        add_signals(&rig, 60, &signals[..dice.usize(1..=2)]);
    }
    rig.import("--accept demand");
    rig
}

/// Both ways begin with one lane, and come to a signal with room to spare, which may have an arrow for its side street.
fn draw_lit_ways(dice: &mut Rng) -> Rig {
    let third = dice.u32(950..1500);
    let mut links = vec![("OF", 3000, 5400), ("FA", 700, 1800), ("AB", 700, 5400), ("BM", 700, 5400)];
    links.extend([("FW", third, 1800), ("WX", third, 5400), ("XM", third, 5400), ("MD", 1000, 5400)]);
    links.extend(["BU", "SB", "XV", "TX"].map(|id| (id, 100, 1800)));
    let joining = perhaps(dice, 100..300);
    let rig = network(&links, &[("OD", dice.u32(2000..2400)), ("SD", joining), ("TD", joining)]);
    let count = dice.usize(1..=2);
    let (near, far) = (&["SBM", "ABU"][..count], &["TXM", "WXV"][..count]);
    write_turns(&rig, &[&["ABM", "WXM"], near, far].concat());
    add_signals(&rig, dice.u32(55..65), &[[&["ABM"], near], [&["WXM"], far]]);
    rig.import("--accept demand");
    rig
}

/// A street with five signals, whose blocks take about a cycle, or half as long again. The bypass is a little slower than a green wave.
fn draw_wave(dice: &mut Rng) -> Rig {
    let block = dice.choice([1500, 1500, 1480, 2250]).unwrap();
    let mut links = vec![("OF", 1000, 5400), ("MD", 1000, 5400), ("F1", 500, 5400), ("5M", 500, 5400)];
    links.extend(["12", "23", "34", "45"].map(|id| (id, block, 5400)));
    links.extend([("FB", 4 * block, 5400), ("BM", dice.u32(2000..2400), 5400)]);
    let (rig, turns) = (network(&links, &[("OD", dice.u32(300..1200))]), ["F12", "123", "234", "345", "45M"]);
    write_turns(&rig, &turns);
    add_signals(&rig, 30, &Vec::from_iter(turns.chunks(1).map(|turn| [turn, &[]])));
    rig.import("--accept demand");
    rig
}

/// One-way streets east and north, with two lane groups on each approach. Drivers who set out later get in line ahead of others.
pub fn draw_grid(dice: &mut Rng) -> Rig {
    const STREETS: &str = "ab bc cd ef fg gh ij jk kl mn no op ae ei im bf fj jn cg gk ko dh hl lp";
    let links = Vec::from_iter(STREETS.split(' ').map(|id| (id, dice.u32(300..500), 1800)));
    let trips = ["ap", "bp", "ep", "ak", "fp", "bl", "eo"].map(|pair| (pair, dice.u32(120..170)));
    let (rig, mut signals) = (network(&links, &trips), Vec::new());
    for [west, south, at, east, north] in
        ["ebfgj", "fcghk", "ifjkn", "jgklo"].map(|it| [0, 1, 2, 3, 4].map(|n| &it[n..=n]))
    {
        let turn = |from, to| &*format!("{from}{at}{to}").leak();
        signals.push([[turn(west, north), turn(south, east)], [turn(west, east), turn(south, north)]]);
    }
    write_turns(&rig, signals.as_flattened().as_flattened());
    add_signals(&rig, dice.u32(8..20), &Vec::from_iter(signals.iter().map(|[one, other]| [&one[..], other])));
    rig.import("--accept demand --period 07:00-07:15");
    rig
}

fn add_signal(rig: &Rig, first_s: u32, phases: [&[&str]; 2]) {
    add_signals(rig, first_s, &[phases]);
}

pub fn true_gap(rig: &Rig) -> f64 {
    let mut trips = Vec::new();
    for batch in rig.parts("study", "routes").iter().flat_map(|part| rig.batches(part.to_str().unwrap())) {
        for row in 0..batch.num_rows() {
            let trip =
                ["trip", "origin", "depart"].map(|it| batch[it].as_primitive::<Int64Type>().value(row));
            let links = batch["links"].as_list::<i32>().value(row);
            let links = links.as_primitive::<Int64Type>().values();
            trips.push(trip.iter().chain(links).map(|&number| number as u64).collect());
        }
    }
    oracle::Day::new(&rig.path("roads/scenario.toml"), "18:00", &trips).unwrap().true_gap().unwrap()
}

#[test]
fn a_converged_study_has_a_small_true_gap() {
    assert!(check_true_gaps(60, 0.02, |dice| draw(dice, false)) >= 0.6, "too few converged");
}

#[test]
fn so_has_one_with_a_signal_plan_on_a_forks_way() {
    assert!(check_true_gaps(60, 0.02, |dice| draw(dice, true)) >= 0.6, "too few converged");
}

#[test]
fn so_has_one_with_signals_on_both_ways() {
    check_true_gaps(10, 0.005, draw_lit_ways);
}

#[test]
fn so_has_one_whose_ways_merge_into_a_narrow_link() {
    check_true_gaps(10, 0.02, draw_merge);
}

#[test]
fn so_has_one_whose_narrow_way_is_joined_during_its_reds() {
    check_true_gaps(4, 0.02, |dice| {
        let mut links = vec![("OF", 200, 5400), ("FA", 150, 3600), ("AM", 150, dice.u32(540..620))];
        links.extend([("FB", 330, 3600), ("BM", 330, 3600), ("MD", 100, 3600)]);
        let rig = network(&links, &[("OD", 1300), ("AD", dice.u32(120..180))]);
        write_turns(&rig, &["FAM"]);
        add_signal(&rig, dice.u32(25..35), [&["FAM"], &[]]);
        rig.import("--accept demand");
        rig
    });
}

#[test]
fn so_has_one_with_an_overloaded_arrow() {
    check_true_gaps(12, 0.02, draw_arrow);
}

/// The queue stands before the fork, so all take the shorter way, which passes 1,800 an hour. By hand that is 1,300 hours.
#[test]
fn a_signal_on_a_slower_way_keeps_nobody_there() {
    let ways = [("FA", 1000), ("AM", 1000), ("FX", 1200), ("XM", 1200), ("XS", 500)];
    let mut links = vec![("OF", 3000, 5400), ("MD", 1000, 5400)];
    links.extend(ways.map(|(id, metres)| (id, metres, 1800)));
    let rig = network(&links, &[("OD", 3000)]);
    write_turns(&rig, &["FXM", "FXS"]);
    add_signal(&rig, 60, [&["FXM"], &["FXS"]]);
    rig.import("--accept demand");
    let study = rig.assign("--set end=18:00 --no-report --skim-minutes 0", "study");
    assert!(study["converged"] == true && study["vehicle_hours"].as_f64().unwrap() > 1100.0, "{study}");
}

/// The queue stands before the fork, so nobody gains by the longer way.
#[test]
fn so_has_one_with_a_signal_at_the_fork_and_arrows_on_both_ways() {
    check_true_gaps(3, 0.005, |dice| {
        let third = dice.u32(950..1100);
        let mut links = vec![("OF", 3000, 5400), ("FA", 700, 1800), ("AB", 700, 5400), ("BM", 700, 5400)];
        links.extend([("FW", third, 1800), ("WX", third, 5400), ("XM", third, 5400), ("MD", 1000, 5400)]);
        links.extend(["BU", "SB", "XV", "TX"].map(|id| (id, 100, 1800)));
        let rig = network(&links, &[("OD", 2000)]);
        write_turns(&rig, &["OFA", "OFW", "ABM", "SBM", "ABU", "WXM", "TXM", "WXV"]);
        add_signals(
            &rig,
            65,
            &[[&["OFA", "OFW"], &[]], [&["ABM"], &["SBM", "ABU"]], [&["WXM"], &["TXM", "WXV"]]],
        );
        rig.import("--accept demand");
        rig
    });
}

/// A long wait in the queue before the fork is no reason to take the longer way.
#[test]
fn so_has_one_with_a_signal_at_the_fork_and_many_who_join_both_ways() {
    check_true_gaps(3, 0.002, |dice| {
        let third = dice.u32(950..1100);
        let mut links = vec![("OF", 3000, 5400), ("FA", 700, 1800), ("AB", 700, 5400), ("BM", 700, 5400)];
        links.extend([("FW", third, 1800), ("WX", third, 5400), ("XM", third, 5400), ("MD", 1000, 5400)]);
        links.extend(["BU", "SB", "XV", "TX"].map(|id| (id, 100, 1800)));
        let rig = network(&links, &[("OD", 2000), ("SD", 300), ("TD", 300)]);
        write_turns(&rig, &["OFA", "OFW", "ABM", "SBM", "ABU", "WXM", "TXM", "WXV"]);
        add_signals(
            &rig,
            65,
            &[[&["OFA", "OFW"], &[]], [&["ABM"], &["SBM", "ABU"]], [&["WXM"], &["TXM", "WXV"]]],
        );
        rig.import("--accept demand");
        rig
    });
}

/// Those who wait at the side street's red choose first, and cross last.
#[test]
fn so_has_one_with_a_side_street_at_the_forks_signal() {
    check_true_gaps(4, 0.02, |dice| {
        let mut links = vec![("OF", 500, 5400), ("CM", 265, 5400), ("MD", 1000, 5400), ("FC", 265, 1800)];
        links.extend([("FB", 270, 1800), ("BM", 270, 1800)]);
        links.extend(["RF", "SB", "BU", "TC", "CV"].map(|id| (id, 100, 1800)));
        let rig = network(&links, &[("OD", dice.u32(1400..1600)), ("RD", 150)]);
        let signals = [
            [["OFB", "OFC"], ["RFB", "RFC"]],
            [["FBM", "FBU"], ["SBM", "SBU"]],
            [["FCM", "FCV"], ["TCM", "TCV"]],
        ];
        write_turns(&rig, signals.as_flattened().as_flattened());
        add_signals(&rig, 50, &signals.each_ref().map(|[one, other]| [&one[..], other]));
        let greens = [("F", 61), ("B", 46), ("C", 40)]
            .map(|(at, green)| format!("{at}0,{at},2,{green},5,1,1,1\n{at}1,{at},4,{},5,2,1,1", 80 - green));
        let heading =
            "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,barrier,ring,position";
        write_table(&rig, "signal_timing_phase", heading, greens);
        rig.import("--accept demand");
        rig
    });
}

#[test]
fn so_has_one_with_trucks_at_nested_forks() {
    check_true_gaps(3, 0.02, |dice| {
        let mut links = vec![("OF", 2000, 5400), ("FG", 200, 3600), ("GA", 200, 1800), ("AM", 200, 700)];
        links.extend([
            ("GB", 260, 1800),
            ("BM", 260, 700),
            ("FC", 500, 1800),
            ("CM", 500, 900),
            ("MD", 1000, 5400),
        ]);
        let rig = network(&links, &[("OD", 1900)]);
        write_trips(&rig, "trucks", &[("OD", dice.u32(90..110))]);
        let tables =
            "[[table]]\nfile = 'demand.csv'\n[[table]]\nfile = 'trucks.csv'\nclass = 'truck'\npce = 2.5\n";
        rig.write("files/demand.toml", tables);
        rig.import("--accept demand");
        rig
    });
}

#[test]
fn so_has_one_with_road_works_behind_nested_forks() {
    check_true_gaps(3, 0.02, |dice| {
        let mut links = vec![("OF", 2000, 5400), ("FG", 400, 3600), ("GA", 400, 1800), ("AM", 400, 500)];
        links.extend([("GB", 460, 1800), ("BM", 460, 500), ("FC", 800, 1800), ("CM", 800, 700)]);
        links.push(("MD", 1000, 5400));
        let rig = network(&links, &[("OD", dice.u32(1950..2050))]);
        rig.import("--accept demand");
        let scenario = fs::read_to_string(rig.path("roads/scenario.toml")).unwrap();
        let works = "incident = [{ links = ['AM'], from = '07:15', to = '07:40', capacity = 0.5 }]";
        rig.write("roads/scenario.toml", &format!("{works}\n{scenario}"));
        rig
    });
}

#[test]
fn so_has_one_with_a_green_wave() {
    check_true_gaps(12, 0.02, draw_wave);
}

/// So few trips can keep the hours swinging by more than counts as level, so those that do not settle are held to it too.
#[test]
fn so_has_one_in_a_grid_with_arrows() {
    let have_settled = each_case(0..8, |seed, dice| {
        let rig = draw_grid(dice);
        let study = rig.assign("--set end=18:00 --no-report --skim-minutes 0", "study");
        let gap = true_gap(&rig);
        assert!(gap <= 0.02, "{seed}: a true gap of {gap:.4}");
        println!("GRID {seed} {}", study["ending"]);
        study["settled"] == true
    });
    let count = have_settled.iter().filter(|&&has_settled| has_settled).count();
    assert!(4 * count >= 3 * have_settled.len(), "only {count} settled");
}

/// Gives the share that converged.
fn check_true_gaps(cases: u64, usual: f64, draw: impl Fn(&mut Rng) -> Rig + Sync) -> f64 {
    let gaps = each_case(0..cases, |seed, dice| {
        let rig = draw(dice);
        let study = rig.assign("--set end=18:00 --no-report --skim-minutes 0", "study");
        let (gap, has_settled) = (true_gap(&rig), study["settled"] == true);
        println!(
            "{seed}: {} after {}, true gap {gap:.4}, stated {:.4}",
            study["ending"],
            study["iterations"],
            study["gap"].as_f64().unwrap()
        );
        // One that has only levelled off owns up to its gap.
        let stated = study["gap"].as_f64().filter(|_| study["ending"] == "level").unwrap_or(0.0);
        has_settled.then_some((gap, gap - stated, study["converged"] == true))
    });
    let settled = Vec::from_iter(gaps.iter().flatten());
    assert!(settled.iter().all(|(gap, ..)| *gap <= 0.04), "some are over 4%");
    assert!(10 * settled.len() >= 9 * gaps.len(), "too few settled");
    let unusual = settled.iter().filter(|(_, unstated, _)| *unstated > usual).count();
    assert!(50 * unusual <= gaps.len(), "{unusual} are over the usual gap");
    settled.iter().filter(|(.., has_converged)| *has_converged).count() as f64 / gaps.len() as f64
}
