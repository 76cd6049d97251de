//! Work that would go on for very long ends by its `--deadline`, with a report.

use crate::rig::Rig;

fn town() -> Rig {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --require-settled --out study");
    rig
}

#[test]
fn a_study_winds_up_in_time_for_its_outputs_and_can_go_on() {
    let rig = town();
    let assign = "assign town/scenario.toml --gap 0";
    rig.start(&format!("{assign} --iterations 999 --deadline 15s --out night"))
        .exits_with(0)
        .says("deadline");
    let record = rig.json("night/study.json");
    assert!(
        record["state"] == "finished" && record["settled"] == false && rig.path("night/skims.omx").exists()
    );
    let more = record["iterations"].as_u64().unwrap() + 2;
    rig.start(&format!("resume night --iterations {more} --require-settled")).exits_with(5);
    rig.ok(&format!("{assign} --iterations {more} --out calm"));
    assert_eq!(rig.json("night/study.json")["digest"], rig.json("calm/study.json")["digest"]);
}

#[test]
fn a_comparison_and_a_ranking_give_their_figures_so_far_and_no_verdict() {
    let rig = town();
    for (command, out, verdict) in [
        ("compare study --project", "comparison", "/comparison"),
        ("rank study", "ranking", "/ranking/projects/0"),
    ] {
        rig.ok(&format!("{command} town/project.toml --iterations 999 --deadline 12s --out {out}"));
        let (status, so_far) = (rig.status(out), || rig.page(out).pointer(verdict).cloned().unwrap());
        assert!(status["state"] == "stopped" && status["settled"] == false, "{status}");
        assert!(status["reason"].as_str().unwrap().contains("deadline"), "{status}");
        let first = so_far();
        assert!(first["effect"] == "unknown" && first["vehicle_hours_saved"]["mean"].is_f64(), "{first}");
        rig.start(&format!("resume {out} --deadline 12s --require-settled")).exits_with(5);
        assert!(so_far()["iterations"].as_u64() > first["iterations"].as_u64());
    }
}

#[test]
fn a_deadline_before_any_figures_is_a_stop_and_one_that_has_passed_is_refused() {
    let rig = town();
    for (out, command) in [
        "assign town/scenario.toml",
        "calibrate study --counts town/counts.csv --rounds 1",
        "compare study --project town/project.toml --iterations 1",
        "rank study town/project.toml --iterations 1",
    ]
    .into_iter()
    .enumerate()
    {
        rig.refuses(&format!("{command} --deadline 2001-01-01T06:00 --out {out}"), "has passed");
        rig.start(&format!("{command} --deadline 1ms --out {out}"))
            .exits_with(3)
            .says("before there were any figures");
        assert!(rig.page(&out.to_string())["text"].is_string());
        rig.ok(&format!("resume {out}"));
    }
}

/// A deadline stops a command as `cancel` does. These skims would take minutes.
#[test]
fn a_study_stops_while_it_writes_its_skims() {
    let rig = Rig::new();
    let city = "small.toml --set city.intersections=40000 --set demand.trips=2000";
    let mut study = rig.start(&format!(
        "assign {city} --iterations 1 --skim-minutes 1 --sequential --no-report --out study"
    ));
    study.wait_until("it writes skims", || rig.path("study/.draft-tidewarp-skims").exists().then_some(()));
    rig.ok("cancel study");
    study.exits_with(3);
    assert!(rig.status("study")["state"] == "stopped" && !rig.path("study/skims.parquet").exists());
}
