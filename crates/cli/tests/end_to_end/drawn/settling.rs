//! A study's gap forgives nothing, and its hours stay within their margin. `benchmarks/verdicts/settling.py` tries many more.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use fastrand::Rng;

use super::true_gaps::{draw, draw_arrow, draw_grid, draw_merge, true_gap};
use super::{add_signals, each_case, network, write_table, write_turns};
use crate::fork::hours;
use crate::rig::Rig;

const PLAINLY: &str = "--set end=18:00 --no-report --skim-minutes 0";

#[test]
fn four_times_the_iterations_leave_the_hours_within_their_margin() {
    each_case(100..112, |seed, dice| {
        let rig =
            [|dice: &mut Rng| draw(dice, true), draw_merge, draw_arrow, draw_grid][seed as usize % 4](dice);
        let study = rig.assign(PLAINLY, "study");
        let (margin, iterations) = (study["vehicle_hours_margin"].as_f64().unwrap(), &study["iterations"]);
        let of_gap = hours(&study) * study["gap"].as_f64().map(|gap| gap / (1.0 + gap)).unwrap();
        assert!(study["settled"] == false || margin - of_gap < 0.02 * hours(&study), "{seed}: {margin}");
        rig.ok(&format!(
            "resume study --no-report --gap 0 --iterations {}",
            4 * iterations.as_u64().unwrap()
        ));
        let later = rig.json("study/study.json");
        assert_eq!(later["iterations"], 4 * iterations.as_u64().unwrap());
        let [before, after] = [&study, &later].map(hours);
        assert!((after - before).abs() <= margin, "{seed}: {before} ± {margin} became {after}");
    });
}

#[test]
fn the_gap_counts_all_that_drivers_could_save_by_catching_other_greens() {
    let rig = draw_grid(&mut Rng::with_seed(6));
    let study = rig.assign(&format!("{PLAINLY} --iterations 3"), "study");
    let batches = Vec::from_iter(rig.batches("study/gap_sample.parquet"));
    let [own_ms, best_ms] = ["own_ms", "best_ms"].map(|name| {
        batches.iter().flat_map(|batch| batch[name].as_primitive::<Int64Type>().values()).sum::<i64>() as f64
    });
    assert!(own_ms > best_ms && (own_ms / best_ms - 1.0 - study["gap"].as_f64().unwrap()).abs() < 1e-9);
}

/// Far more come to the fork's signal than its two short ways can take.
fn overloaded_lit_fork() -> Rig {
    let mut links = vec![("OF", 2000, 5400), ("MD", 1000, 5400), ("RF", 200, 1800), ("FB", 151, 3600)];
    links.extend([("FC", 142, 1800), ("BM", 122, 1800), ("CM", 153, 700)]);
    links.extend(["SB", "BU", "TC", "CV"].map(|id| (id, 100, 1800)));
    let rig = network(&links, &[("OD", 1655), ("RD", 450), ("SD", 50), ("TD", 50)]);
    let signals = [[["OFB", "OFC"], ["RFB", "RFC"]], [["FBM", "FBU"], ["SBM", "SBU"]]];
    write_turns(&rig, signals.as_flattened().as_flattened());
    add_signals(&rig, 50, &signals.each_ref().map(|[one, other]| [&one[..], other]));
    let greens = [("F", 59), ("B", 41)]
        .map(|(at, green)| format!("{at}0,{at},2,{green},5,1,1,1\n{at}1,{at},4,{},5,2,1,1", 80 - green));
    let heading = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,barrier,ring,position";
    write_table(&rig, "signal_timing_phase", heading, greens);
    rig.import("--accept demand");
    rig
}

#[test]
fn a_study_whose_gap_stalls_ends_on_level_hours_and_says_so() {
    let rig = overloaded_lit_fork();
    let assign =
        "assign roads/scenario.toml --set end=18:00 --sequential --require-settled --gap 0.1% --out study";
    rig.start(assign).exits_with(0).says("the gap has stopped falling");
    let study = rig.json("study/study.json");
    assert!(
        study["ending"] == "level" && study["converged"] == false && study["iterations"] == 10,
        "{study}"
    );
    assert!(true_gap(&rig) < study["gap"].as_f64().unwrap() + 0.005, "{}", true_gap(&rig));
    // Drivers who each took the really fastest route took 511.3 hours.
    assert!(
        (hours(&study) - 511.3).abs() < study["vehicle_hours_margin"].as_f64().unwrap(),
        "{}",
        hours(&study)
    );
    let status = rig.ok("status study");
    assert!(status.contains("levelled off") && status.contains(" ± "), "{status}");
    rig.start("resume study --iterations 99").exits_with(0).says("only --gap 0");
    assert_eq!(rig.json("study/study.json")["digest"], study["digest"]);
}

/// Each of the 2,205 trips drives its last kilometre in half the time, beyond all the queues.
#[test]
fn a_verdict_on_a_stalled_gap_holds_the_effect_on_paper() {
    let rig = overloaded_lit_fork();
    rig.assign(&format!("{PLAINLY} --gap 0.1%"), "study");
    rig.write("project.toml", "[[change]]\nlinks = ['MD']\nspeed_kph = 120");
    rig.ok("compare study --project project.toml --sequential --no-report --out out");
    let verdict = rig.json("out/comparison.json");
    let [low, high] = ["low", "high"].map(|end| verdict["vehicle_hours_saved"][end].as_f64().unwrap());
    assert!(verdict["effect"] == "saves" && (low..high).contains(&(2205.0 / 120.0)), "{low} to {high}");
    assert!(
        verdict["warnings"].to_string().contains("the gap has stopped falling"),
        "{}",
        verdict["warnings"]
    );
}

#[test]
fn a_comparison_on_a_study_that_was_cut_short_says_to_take_that_further() {
    let rig = overloaded_lit_fork();
    rig.assign(&format!("{PLAINLY} --gap 0.1% --iterations 2"), "study");
    rig.write("project.toml", "[[change]]\nlinks = ['MD']\nspeed_kph = 120");
    rig.start(
        "compare study --project project.toml --seeds 2 --iterations 4 --sequential --no-report --out out",
    )
    .exits_with(0)
    .says("take that further");
}

#[test]
fn a_converged_study_that_cannot_reach_a_smaller_goal_has_only_levelled_off() {
    let rig = overloaded_lit_fork();
    assert_eq!(rig.assign(&format!("{PLAINLY} --gap 20%"), "study")["ending"], "converged");
    rig.ok("resume study --gap 0.1%");
    let (study, at_once) =
        (rig.json("study/study.json"), rig.assign(&format!("{PLAINLY} --gap 0.1%"), "at-once"));
    assert!(study["ending"] == "level" && study["digest"] == at_once["digest"], "{study}");
}

/// A fifth of its hours go in queues whose ways round are nearly as fast. Drivers who each took the really fastest route took 795.
#[test]
fn forks_in_a_row_with_narrow_merges_end_on_level_hours() {
    const LINKS: &str = "ac:78:625 ad:220:1800 bc:49:1800 bd:159:644 ce:88:545 cf:60:558 de:115:539 df:76:562 \
        eg:114:803 eh:471:1800 fg:161:744 fh:91:318 ka:2000:1800 lb:2000:1800 am:1000:1800 bn:1000:1800 \
        gi:149:1800 hi:261:1800 ij:1000:1800";
    let links = LINKS.split(' ').map(|link| {
        let parts = Vec::from_iter(link.split(':'));
        (parts[0], parts[1].parse().unwrap(), parts[2].parse().unwrap())
    });
    let rig = network(
        &Vec::from_iter(links),
        &[("kj", 1351), ("km", 242), ("kh", 130), ("lj", 1192), ("ln", 70), ("lh", 91)],
    );
    rig.import("--accept demand");
    let study = rig.assign(PLAINLY, "study");
    assert!(study["ending"] == "level" && (hours(&study) / 795.0 - 1.0).abs() < 0.02, "{}", hours(&study));
    assert!(
        (hours(&study) - 795.0).abs() < study["vehicle_hours_margin"].as_f64().unwrap(),
        "{}",
        hours(&study)
    );
    assert!(study["warnings"].to_string().contains("way round has room"), "{}", study["warnings"]);
}
