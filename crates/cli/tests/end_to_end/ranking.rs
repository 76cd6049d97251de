//! `rank`, on the two roads whose equilibrium can be worked out on paper.

use std::fs;

use serde_json::Value;

use crate::rig::Rig;

const FILES: &str = "spare.toml close.toml widen.toml fast.toml";

fn study() -> Rig {
    let rig = crate::comparing::study();
    rig.write("spare.toml", "cost = 1\n[[close]]\nlinks = ['spare']");
    rig.write("close.toml", "cost = 2\n[[close]]\nlinks = [-1]");
    rig.write("widen.toml", "cost = 10\n[[widen]]\nlinks = [-1]\nlanes = 2");
    rig.write("fast.toml", "cost = 100\n[[change]]\nlinks = [-1]\ncapacity = 4000\nspeed_kph = 120");
    rig
}

#[test]
fn projects_come_in_their_order_on_paper_with_the_figures_of_compare() {
    let rig = study();
    rig.ok(&format!("rank study {FILES} --seeds 3 --require-settled --out board"));
    let (rows, record) = (rig.rows("board/ranking.csv"), rig.json("board/ranking.json"));
    let on_paper = [
        ("fast", 348.0, "saves"),
        ("widen", 228.0, "saves"),
        ("spare", 0.0, "none"),
        ("close", -12.0, "costs"),
    ];
    assert_eq!(rows.len(), 4);
    for (place, (row, (name, saved, effect))) in rows.iter().zip(on_paper).enumerate() {
        let cell = |column: usize| row[column].parse::<f64>().unwrap();
        assert!(row[0] == name && (cell(1) - saved).abs() < 8.0 && row[4] == effect, "{row:?}");
        assert!([5, 6, 7].map(cell) == [place as f64 + 1.0; 3] && cell(11) == cell(1) / cell(10), "{row:?}");
        rig.ok(&format!(
            "compare study --project {name}.toml --seeds 3 --iterations {} --out {name}",
            row[9]
        ));
        let alone = rig.json(&format!("{name}/comparison.json"));
        assert_eq!(alone["vehicle_hours_saved"], record["projects"][place]["vehicle_hours_saved"]);
    }
    rig.ok(&format!("rank study {FILES} --seeds 2 --per-cost --out by-cost"));
    let names = Vec::from_iter(rig.rows("by-cost/ranking.csv").into_iter().map(|row| row[0].clone()));
    assert_eq!(names, ["widen", "fast", "spare", "close"]);
}

#[test]
fn a_ranking_that_is_cancelled_before_a_project_has_figures_is_shown_and_goes_on() {
    let rig = study();
    let rank = "rank study close.toml widen.toml --seeds 2 --iterations 4";
    rig.ok(&format!("{rank} --sequential --out calm"));
    let mut command =
        rig.start_held(&format!("{rank} --workers 2 --out rough"), "seed-2-project-2-diversions");
    rig.ok("cancel rough");
    command.exits_with(3);
    rig.release();
    let status = rig.status("rough");
    assert!(status["state"] == "stopped" && status["projects"][1].get("effect").is_none(), "{status}");
    for command in ["status", "report", "resume"] {
        rig.ok(&format!("{command} rough"));
    }
    assert_eq!(rig.json("rough/ranking.json")["projects"], rig.json("calm/ranking.json")["projects"]);
}

#[test]
fn a_ranking_is_the_same_on_workers_after_a_cancel_and_a_kill() {
    let rig = study();
    let rank = "rank study close.toml widen.toml --seeds 2 --iterations 4";
    rig.ok(&format!("{rank} --sequential --out calm"));
    let mut command = rig.start(&format!("{rank} --workers 2 --out rough"));
    command.wait_until("both have figures", || rig.status("rough")["projects"][1].get("effect").map(drop));
    rig.ok("cancel rough");
    command.exits_with(3);
    let status = rig.status("rough");
    assert!(status["state"] == "stopped" && status["settled"] == false, "{status}");
    assert!(rig.ok("status rough").contains("widen (no verdict yet)"));
    rig.ok("report rough");
    assert_eq!(rig.page("rough")["ranking"]["projects"][0]["doubts"][0]["cause"], "cut_short");

    fs::remove_dir_all(rig.path("study")).unwrap();
    let (mut command, runs) = (rig.start("resume rough"), |status: &Value| status["runs_finished"].as_u64());
    command.wait_until("it has gone on", || (runs(&rig.status("rough")) > runs(&status)).then_some(()));
    drop(command);
    rig.ok("resume rough");
    let answer = |out: &str| {
        let record = rig.json(&format!("{out}/ranking.json"));
        (record["digest"].clone(), record["projects"].clone(), rig.rows(&format!("{out}/ranking.csv")))
    };
    assert_eq!(answer("rough"), answer("calm"));
    let [calm_s, rough_s] = ["calm", "rough"].map(|out| rig.status(out)["cpu_s"].as_f64().unwrap());
    assert!(
        calm_s > 0.0 && rough_s > calm_s.max(status["cpu_s"].as_f64().unwrap()),
        "{calm_s} and {rough_s}"
    );
    assert!(rig.ok("verify rough").contains("runs have the digests"));

    rig.write("rough/ranking.csv", "project\nclose\n");
    rig.start("verify rough").exits_with(4).says("ranking.csv");
    rig.ok("resume rough");
    assert_eq!(answer("rough"), answer("calm"));
}

#[test]
fn bad_projects_are_named_and_leave_the_folder_free() {
    let rig = study();
    rig.write("lost.toml", "[[close]]\nlinks = ['nowhere']");
    rig.write("twin.toml", "name = 'widen'\n[[widen]]\nlinks = [-1]");
    rig.write("wall.toml", "[[close]]\nlinks = ['out']");
    let refused =
        |files: &str| rig.start(&format!("rank study widen.toml {files} --out board")).exits_with(2);
    refused("lost.toml twin.toml absent.toml")
        .says("lost.toml:2")
        .says("called `widen` too")
        .says("absent.toml");
    refused("wall.toml --per-cost").says("wall.toml: --per-cost needs a `cost`");
    refused("wall.toml").says("`wall`: the project leaves 2400 trips with no way");
    assert!(!rig.path("board/chain.json").exists());
}

#[test]
fn iterations_go_to_projects_in_doubt_and_a_stop_leaves_the_verdicts_so_far() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --out study");
    rig.write("jam.toml", "[[change]]\nlinks = ['D2-E2', 'D6-E6']\ncapacity = 1");
    let mut command = rig.start("rank study jam.toml town/project.toml --seeds 3 --out board");
    let effect = || rig.status("board")["projects"][0]["effect"].clone();
    command.wait_until("a stage has ended", || (effect() == "saves").then_some(()));
    command.interrupt();
    assert!(effect() == "saves" && rig.json("board/ranking.json")["settled"] == false);
    rig.start("resume board --require-settled").exits_with(5).says("`jam`");
    let rows = rig.rows("board/ranking.csv");
    let [bridge, jam] = [0, 1].map(|row| rows[row][9].parse::<u32>().unwrap());
    assert!(bridge < jam && rows[0][8] == "true" && rows[1][4] == "unknown", "{rows:?}");
}

/// With two seeds the noise is wide enough to hide a step, and a lone project's place is never in doubt.
#[test]
fn a_project_whose_figure_still_moves_has_not_settled_in_fewer_iterations_than_any_is_given_by_default() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --out study");
    let has_moved = [3, 4, 5].map(|count| {
        rig.ok(&format!("rank study town/project.toml --seeds 2 --iterations {count} --out after-{count}"));
        let ranked = &rig.json(&format!("after-{count}/ranking.json"))["projects"][0];
        let figure = |pointer| ranked.pointer(pointer).and_then(Value::as_f64).unwrap().abs();
        let has_moved = figure("/steps/iterations") > 0.01 * figure("/vehicle_hours_saved/mean");
        let warns = ranked["warnings"].to_string().contains(&format!("after only {count} iterations"));
        assert!(ranked["effect"] == "saves" && warns == has_moved, "{ranked}");
        assert!(!has_moved || ranked["settled"] == false, "{ranked}");
        has_moved
    });
    assert!(has_moved.contains(&true));
}
