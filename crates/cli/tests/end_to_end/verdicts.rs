//! `compare`, in the cases where it once gave a wrong answer with confidence.

use std::fs;

use serde_json::Value;

use crate::rig::Rig;

/// Each link is `id,from,to,km,km/h,capacity`, with one lane. The trips leave within one hour.
fn study(links: &[&str], demand: &str, options: &str) -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\nA,0,0\nB,3000,0\nC,6000,0\nD,3000,3000\n");
    let rows = String::from_iter(links.iter().map(|link| format!("{link},1,true\n")));
    let heading = "link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes,directed";
    rig.write("files/link.csv", &format!("{heading}\n{rows}"));
    rig.write("files/demand.csv", &format!("o_zone_id,d_zone_id,volume\n{demand}\n"));
    rig.ok(&format!(
        "import gmns files --period 07:00-08:00 --length-unit km --speed-unit kph {options} --out roads"
    ));
    rig.ok("assign roads/scenario.toml --sequential --out study");
    rig
}

struct Verdict(Value);

impl Verdict {
    fn of(rig: &Rig, project: &str, options: &str) -> Self {
        rig.write("project.toml", project);
        fs::remove_dir_all(rig.path("out")).ok();
        rig.ok(&format!("compare study --project project.toml --seeds 3 {options} --sequential --out out"));
        Self(rig.json("out/comparison.json"))
    }

    fn saved(&self, key: &str) -> f64 {
        self.0["vehicle_hours_saved"][key].as_f64().unwrap()
    }

    #[track_caller]
    fn assert_near(&self, saved: f64, share: f64) {
        assert!(
            (self.saved("mean") - saved).abs() <= share * saved.abs(),
            "{}, not {saved}",
            self.saved("mean")
        );
    }

    #[track_caller]
    fn assert_covers(&self, saved: f64) {
        let interval = self.saved("low")..=self.saved("high");
        assert!(interval.contains(&saved), "{interval:?} leaves out {saved}");
    }

    fn warns(&self, words: &str) -> bool {
        self.0["warnings"].to_string().contains(words)
    }
}

/// A queue on `neck` grows back over B, and holds up the trips to D.
const JUNCTION: [&str; 3] = ["in,A,B,3,60,2700", "neck,B,C,3,60,900", "side,B,D,3,60,1800"];

#[test]
fn a_cut_in_capacity_costs_its_whole_queue_on_a_last_link_and_after_the_end() {
    let rig = study(&["first,A,B,3,60,1800", "last,B,C,3,60,1800"], "A,C,600", "");
    let cut = |link: &str, capacity: u32| {
        Verdict::of(&rig, &format!("[[change]]\nlinks = ['{link}']\ncapacity = {capacity}"), "--iterations 4")
    };
    // The last trip waits for all the hours that the link needs but one, and the mean trip half as long.
    for (link, capacity, hours) in [("last", 300, 2.0), ("last", 50, 12.0), ("first", 50, 12.0)] {
        let verdict = cut(link, capacity);
        verdict.assert_near(-600.0 * (hours - 1.0) / 2.0, 0.01);
        assert!(!verdict.warns("had not arrived"));
    }
    assert!(cut("first", 10).warns("had not arrived"));
}

#[test]
fn a_road_that_nobody_uses_has_no_effect() {
    let rig = study(&[&JUNCTION[..], &["back,D,B,3,60,1800"]].concat(), "A,C,900\nB,C,900\nA,D,900", "");
    for project in [
        "[[add]]\nid = 'idle'\nfrom = 'C'\nto = 'B'\nlength_m = 3000\nspeed_kph = 60\nlanes = 8",
        "[[widen]]\nlinks = ['back']\nlanes = 7",
    ] {
        let verdict = Verdict::of(&rig, project, "--iterations 2");
        assert_eq!([verdict.saved("low"), verdict.saved("high")], [0.0; 2], "{project}");
    }
}

/// Few drivers switch in an iteration for so small a gain, so the effect creeps up long after the gap has met its goal.
#[test]
fn the_interval_covers_an_effect_that_drivers_are_slow_to_find() {
    let rig = study(&["old,A,C,30,60,1800"], "A,C,600", "");
    let project = "[[add]]\nid = 'new'\nfrom = 'A'\nto = 'C'\nlength_m = 29000\nspeed_kph = 60";
    let all_save_a_minute = 600.0 / 60.0;
    let (default, short) = (Verdict::of(&rig, project, ""), Verdict::of(&rig, project, "--iterations 20"));
    default.assert_near(all_save_a_minute, 0.1);
    default.assert_covers(all_save_a_minute);
    assert_eq!(default.0["effect"], "saves");
    short.assert_covers(all_save_a_minute);
    assert!(short.saved("mean") < 0.7 * all_save_a_minute && short.warns("still moving"));

    let barely = Verdict::of(&rig, &project.replace("29000", "29940"), "");
    barely.assert_covers(0.06 * all_save_a_minute);
    assert!(barely.saved("mean") < 0.03 * all_save_a_minute && barely.warns("still moving"));
}

#[test]
fn a_sample_finds_the_benefit_of_ending_a_queue_that_blocks_others() {
    let widen = |options| {
        let rig = study(&JUNCTION, "A,C,1500\nA,D,1100", options);
        Verdict::of(&rig, "[[widen]]\nlinks = ['neck']", "--iterations 4")
    };
    let (whole, sample) = (widen(""), widen("--sample 0.1"));
    sample.assert_near(whole.saved("mean"), 0.08);
    widen("--sample 0.5").assert_near(whole.saved("mean"), 0.08);
    widen("--sample 0.05").assert_near(whole.saved("mean"), 0.08);
    sample.assert_covers(whole.saved("mean"));
    assert!(sample.warns("A sample can misjudge") && !whole.warns("sample"));
}

/// It has too few places to give any back.
#[test]
fn so_it_does_behind_a_short_bottleneck() {
    let widen = |options| {
        let rig = study(&[JUNCTION[0], "neck,B,C,0.6,60,1200", JUNCTION[2]], "A,C,1500\nA,D,1100", options);
        Verdict::of(&rig, "[[widen]]\nlinks = ['neck']", "--iterations 4")
    };
    let whole = widen("").saved("mean");
    widen("--sample 0.1").assert_near(whole, 0.08);
    widen("--sample 0.05").assert_near(whole, 0.08);
}
