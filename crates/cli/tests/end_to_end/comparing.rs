//! `compare`, on two roads between two towns, whose equilibrium can be worked out on paper.

use std::fs;

use serde_json::Value;

use crate::rig::Rig;

const LINKS: &str = "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes\n\
                     in,home,fork,true,1,60,1800,4\nout,join,work,true,1,60,1800,4\n-1,fork,join,true,6,60,1200,1\n\
                     long,fork,join,true,12,60,1800,3\nspare,fork,join,true,30,60,1800,1\n";

/// 2,400 trips in an hour choose between `-1` (6 minutes, 1,200 an hour) and `long` (12 minutes, and ample). The queue
/// on `-1` grows until it costs the 6 minutes that it saves, and stays there. Nobody wants `spare` (30 minutes).
pub fn study() -> Rig {
    study_of(LINKS, "--length-unit km --speed-unit kph")
}

fn study_of(links: &str, units: &str) -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\nhome,0,0\nfork,1000,0\njoin,7000,0\nwork,8000,0\n");
    rig.write("files/link.csv", links);
    rig.write("files/demand.csv", "o_zone_id,d_zone_id,volume\nhome,work,2400\n");
    rig.ok(&format!("import gmns files --period 07:00-08:00 {units} --out roads"));
    rig.ok("assign roads/scenario.toml --set end=12:00 --gap 2% --sequential --out study");
    rig
}

fn compare(rig: &Rig, project: &str, options: &str) -> Value {
    rig.write("project.toml", project);
    fs::remove_dir_all(rig.path("out")).ok();
    rig.ok(&format!("compare study --project project.toml --seeds 3 {options} --out out"));
    rig.json("out/comparison.json")
}

#[test]
fn projects_save_what_they_should_on_paper() {
    let rig = study();
    // All take 14 minutes, but for the 240 who come while the queue builds, and save 3 minutes each.
    let base_hours = (2400.0 * 14.0 - 240.0 * 3.0) / 60.0;
    let all_take = |minutes: f64| base_hours - 2400.0 * minutes / 60.0;
    for (project, effect, saved) in [
        ("[[close]]\nlinks = ['spare']", "none", 0.0),
        ("[[close]]\nlinks = [-1]", "costs", all_take(14.0)),
        ("[[widen]]\nlinks = ['-1']\nlanes = 2", "saves", all_take(8.0)),
        ("[[change]]\nlinks = [-1]\ncapacity = 4000\nspeed_kph = 120", "saves", all_take(5.0)),
        ("[[change]]\nlinks = [-1]\ncapacity_factor = 3\nspeed_factor = 2", "saves", all_take(5.0)),
        (
            "[[add]]\nid = 'bypass'\nfrom = 'home'\nto = 'work'\nlength_m = 8000\nspeed_kph = 120\nlanes = 2",
            "saves",
            all_take(4.0),
        ),
    ] {
        let comparison = compare(&rig, project, "--sequential");
        let (found, base) =
            (&comparison["vehicle_hours_saved"], comparison["base_vehicle_hours"].as_f64().unwrap());
        assert!((base - base_hours).abs() < 8.0, "{base}");
        assert!(
            (found["mean"].as_f64().unwrap() - saved).abs() < 8.0,
            "{project}: {found}, and on paper {saved}"
        );
        assert_eq!(comparison["effect"], effect, "{project}: {found}");
        assert!(effect != "none" || (found["low"] == 0.0 && found["high"] == 0.0), "{found}");
    }
    rig.ok("verify out/project");
}

#[test]
fn a_comparison_is_the_same_on_workers_and_after_a_stop() {
    let rig = study();
    let project = "[[change]]\nlinks = [-1]\ncapacity_factor = 1.25";
    let expected = compare(&rig, project, "--iterations 2 --sequential");
    let mut running =
        rig.start("compare study --project project.toml --seeds 3 --iterations 2 --workers 2 --out workers");
    running.wait_until("a case is done", || rig.path("workers/project/summary.json").exists().then_some(()));
    running.interrupt();
    // It has taken all that it needs.
    fs::remove_dir_all(rig.path("study")).unwrap();
    rig.ok("resume workers");
    let found = rig.json("workers/comparison.json");
    assert_eq!((&found["digest"], &found["seeds"]), (&expected["digest"], &expected["seeds"]));
    assert_ne!(found["seeds"][0]["base"], found["seeds"][1]["base"]);
}

#[test]
fn a_bad_project_is_refused_with_its_line() {
    let rig = study();
    for (project, complaint) in [
        ("", "changes nothing"),
        (
            "[[close]]\nlinks = ['nowhere']",
            "project.toml:2: close[0].links[0]: no link has the id \"nowhere\"",
        ),
        ("[[widen]]\nlinks = [-1]\nlanes = -1", "project.toml:3"),
        (
            "[[change]]\nlinks = [-1]\ncapacity = 900\nspeed = 30",
            "project.toml:4: change[0].speed: unknown key",
        ),
        ("[[widen]]\nlinks = [-1, '-1 from fork to join']", "names the link twice"),
        ("[[add]]\nid = 'long'", "has the id \"long\" already"),
        ("[[close]]\nlinks = ['out']", "2400 trips with no way"),
    ] {
        rig.write("project.toml", project);
        rig.start("compare study --project project.toml --sequential --out out")
            .exits_with(2)
            .says(complaint);
        assert!(!rig.path("out/chain.json").exists(), "{project}");
    }
    rig.start("compare roads --project project.toml --out out").exits_with(2).says("holds no study");
}

const QUICK: &str = "compare study --project project.toml --seeds 2 --iterations 2 --sequential --out out";

#[test]
fn a_project_in_absolute_units_waits_until_a_guessed_unit_is_confirmed() {
    let rig = study_of(LINKS, "--speed-unit kph");
    let warns_of_lengths =
        |file| rig.json(file)["warnings"].to_string().contains("lengths are read as kilometres");
    assert!(warns_of_lengths("study/study.json") && warns_of_lengths("study/final/summary.json"));

    let faster = "[[change]]\nlinks = [-1]\nspeed_kph = 90\n";
    let bypass = "[[add]]\nid = 'bypass'\nfrom = 'home'\nto = 'work'\nlength_m = 8000\nspeed_kph = 120";
    for (project, complaint) in [
        (faster, "project.toml:3: change[0].speed_kph: this is in absolute units"),
        (bypass, "this is in absolute units"),
        (&format!("{faster}[confirm]\nlength_unit = 'mi'"), "import again with --length-unit miles"),
    ] {
        rig.write("project.toml", project);
        rig.start(QUICK).exits_with(2).says(complaint);
    }
    compare(&rig, &format!("{faster}[confirm]\nlength_unit = 'km'"), "--iterations 2 --sequential");
    assert!(!warns_of_lengths("out/comparison.json"));
    compare(
        &rig,
        "[[change]]\nlinks = [-1]\nspeed_factor = 1.5\ncapacity = 900",
        "--iterations 2 --sequential",
    );
    assert!(warns_of_lengths("out/comparison.json"));
}

#[test]
fn an_ambiguous_id_is_refused_and_what_a_project_changes_is_listed() {
    let rig = study_of(&LINKS.replace("out,", "in,"), "");
    rig.write("project.toml", "[[widen]]\nlinks = ['in']");
    rig.start(QUICK).exits_with(2).says("the id \"in\" is ambiguous");
    rig.write("counts.csv", "link_id,count\nin,2400\n");
    rig.start("assign roads/scenario.toml --counts counts.csv --out other").exits_with(2).says("ambiguous");

    rig.write("project.toml", "[[widen]]\nlinks = ['in from join to work']\n[[close]]\nlinks = [-1]");
    let printed = rig.ok(QUICK);
    for line in [
        "changes  2 links",
        "`in` from join to work, 1.00 km: lanes 4 → 5, capacity 7200 → 9000 an hour",
        "`-1` from fork to join, 6.00 km: closed",
    ] {
        assert!(printed.contains(line), "{printed}");
    }
    let seeds = printed.lines().find(|line| line.contains("seeds")).unwrap();
    assert!(!seeds.contains('-') && !printed.contains("saved"), "{printed}");
}
