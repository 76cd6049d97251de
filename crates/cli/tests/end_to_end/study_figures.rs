//! The figures of runs and studies are those of the trips and the counts that they were given.

use std::fs;

use crate::fork::{fork, hours, matsim};
use crate::rig::Rig;

#[test]
fn trips_outside_the_run_are_left_out_and_are_not_called_unfinished() {
    let rig = fork(3000, 100);
    let tables = ["07:00-08:00", "16:00-17:00"]
        .map(|period| format!("[[table]]\nfile = 'demand.csv'\nperiod = '{period}'\n"));
    rig.write("files/demand.toml", &tables.concat());
    rig.import("");
    for (setting, out, warning) in
        [("start=16:00", "late", "before `start`"), ("end=12:00", "early", "at or after `end`")]
    {
        rig.ok(&format!("run roads/scenario.toml --set {setting} --sequential --out {out}"));
        let study = rig.assign(&format!("--set {setting}"), &format!("{out}-study"));
        assert!(rig.summary(out).rows["trips"] == 100 && study["trips"] == 100, "{setting}");
        for warnings in [&rig.json(&format!("{out}/summary.json"))["warnings"], &study["warnings"]] {
            let said = warnings.to_string();
            assert!(
                said.contains(&format!("100 of the 200 imported trips leave {warning}"))
                    && !said.contains("unfinished"),
                "{said}"
            );
        }
    }
}

#[test]
fn a_trip_that_ends_at_the_node_where_it_began_still_drives_its_last_link() {
    let nodes = [("a", [0, 0]), ("b", [500, 0]), ("c", [500, 500])].map(|(id, at)| (id.into(), at));
    let links = [["a", "b"], ["b", "a"], ["b", "c"], ["c", "b"]].map(|ends| ends.map(String::from));
    let rig = matsim(&nodes, &links, &[["a-b", "c-b"]; 36]);
    let study = rig.assign("--gap 0 --iterations 3", "study");
    assert!(hours(&study) == 1.0 && study["gap"] == 0.0, "{study}");
    // With that link closed, they go round by the other.
    assert_eq!(rig.saving("[[close]]\nlinks = ['c-b']", 2), 0.0);
}

#[test]
fn the_lines_of_a_sample_are_scaled_as_its_summary_is() {
    let rig = fork(3000, 1000);
    rig.import("--sample 0.1");
    let ended = rig.start("assign roads/scenario.toml --iterations 1 --sequential --out study").exits_with(0);
    ended.says(&format!("%  {:.0} vehicle-hours", hours(&rig.json("study/study.json"))));
}

#[test]
fn counts_keep_their_periods_under_any_usual_heading_or_are_refused() {
    let rig = fork(3000, 600);
    rig.import("");
    for (out, heading) in [("a", "Link_ID,Count,From,To"), ("b", "link_id,count,start_time,End Time")] {
        rig.write("counts.csv", &format!("{heading}\nmain,150,07:15,07:30\n"));
        rig.assign("--counts counts.csv", out);
        assert_eq!(rig.page(out)["counts"]["share_of_good_geh"], 1.0, "{heading}");
    }
    for counts in [
        "link_id,count,von,bis\nmain,150,07:15,07:30",
        "link_id,count,hour\nmain,600,7",
        "link_id,count,from_s,to_s\nmain,150,26100,27000",
        "link_id,count,HR\nmain,600,7",
        "link_id,count,when\nmain,600,AM",
        "link_id,count,bin_id\nmain,150,29",
        "link_id,count,stunde\nmain,600,7\nmain,20,8",
        "link_id,count,when\nmain,150,0715_0730",
    ] {
        rig.write("counts.csv", counts);
        rig.start("assign roads/scenario.toml --counts counts.csv --out c")
            .exits_with(2)
            .says("counts.csv:1");
    }
    rig.write(
        "counts.csv",
        "link_id,count,street,start_node,from_node_id,travel_time\nmain,600,High Street,2,2,180",
    );
    rig.assign("--counts counts.csv", "d");
}

#[test]
fn the_report_shows_where_trips_queue_at_their_origin() {
    let rig = fork(3000, 3600);
    rig.import("");
    rig.ok("run roads/scenario.toml --sequential --out run");
    let worst = &rig.page("run")["traffic"]["mornings"][0]["trips"]["origins"][0];
    // Twice the capacity for an hour delays the mean trip by half an hour.
    assert!(
        worst["place"]["name"] == "1" && (worst["delay_ms"].as_f64().unwrap() / 3.6e6 - 1800.0).abs() < 5.0,
        "{worst}"
    );
}

#[test]
fn recorded_waits_at_an_origin_are_charged_to_their_link() {
    let rig = fork(3000, 3600);
    rig.import("");
    rig.ok("run roads/scenario.toml --set output.delays=true --sequential --out run");
    rig.ok("run roads/scenario.toml --sequential --out plain");
    rig.assign("--set output.delays=false", "study");
    rig.assign("--set output.delays=true", "both");
    rig.write("project.toml", "[[change]]\nlinks = ['out']\nspeed_factor = 2");
    rig.ok("compare both --project project.toml --seeds 2 --iterations 2 --sequential --out comparison");
    for out in ["run", "plain", "study", "both", "comparison"] {
        let worst = &rig.page(out)["traffic"]["mornings"][0]["bottlenecks"][0];
        let hours = worst["delay_ms"].as_f64().unwrap() / 3.6e6;
        assert!(worst["name"]["id"] == "in" && (hours - 1800.0).abs() < 5.0, "{worst}");
    }
}

#[test]
fn so_are_those_that_were_not_recorded() {
    let rig = Rig::new();
    rig.write("city.toml", include_str!("../../../../scenarios/small.toml"));
    rig.write("project.toml", "[[change]]\nlinks = ['840']\nspeed_factor = 2");
    let worst = |name: &str, options: &str| {
        let city = format!("city.toml --set city.intersections=400 --set demand.trips=30000 {options}");
        rig.ok(&format!("run {city} --workers 2 --out {name}/run"));
        rig.ok(&format!("assign {city} --iterations 1 --sequential --out {name}/study"));
        rig.ok(&format!(
            "compare {name}/study --project project.toml --seeds 2 --iterations 1 --sequential --out {name}/comparison"
        ));
        ["run", "study/final", "comparison", "comparison/base"].map(|out| {
            let morning = &rig.page(&format!("{name}/{out}"))["traffic"]["mornings"][0];
            assert_eq!(morning["has_origin_waits"], true, "{name}/{out}");
            morning["bottlenecks"].clone()
        })
    };
    assert_eq!(worst("plain", ""), worst("recorded", "--set output.delays=true"));
    assert!(rig.summary("recorded/run").rows["origin_waits"] > 100);
}

#[test]
fn a_path_that_leads_to_two_files_is_a_guess() {
    let rig = fork(3000, 100);
    rig.write("demand.csv", "o_node_id,d_node_id,volume\n1,4,777\n");
    for (path, trips) in [("./demand.csv", 777), ("demand.csv", 100)] {
        let printed = rig.ok(&format!("import gmns files --demand {path} --out {trips}"));
        assert!(
            printed.contains(&format!("and {trips} trips"))
                && printed.contains(&format!("guess: {path} is read from")),
            "{printed}"
        );
    }
}

#[test]
fn the_documents_studies_work_as_they_are_typed() {
    let guide = include_str!("../../../../docs/guide/studies.md");
    for page in [include_str!("../../../../README.md"), guide] {
        let block = page.split("```").find(|block| block.contains("\ntidewarp compare ")).unwrap();
        let rig = Rig::new();
        for line in block.lines().skip(1) {
            let command = line.split(" #").next().unwrap().strip_prefix("tidewarp ").unwrap();
            let quickly = if command.starts_with("compare") { "--seeds 2 --iterations 1" } else { "" };
            rig.ok(&format!("{command} {quickly}"));
        }
        if page == guide {
            fs::rename(rig.path("town/study"), rig.path("study")).unwrap();
            rig.saving(guide.split("```toml").nth(1).unwrap().split("```").next().unwrap(), 1);
        }
    }
}

/// An uneven grid of 6 by 6, with as many trips between any two of its nodes.
fn grid(trips: u32) -> Rig {
    let rig = Rig::new();
    let pairs = || (0..36u32).flat_map(|from| (0..36u32).map(move |to| (from, to)));
    let blocks = |&(from, to): &(u32, u32)| (from / 6).abs_diff(to / 6) + (from % 6).abs_diff(to % 6);
    let links = String::from_iter(pairs().filter(|pair| blocks(pair) == 1).map(|(from, to)| {
        let (length_m, capacity) = (600 + from * to % 7 * 60, 400 + (from + to) % 5 * 150);
        format!("{from}-{to},{from},{to},{length_m},{capacity},1,40\n")
    }));
    let demand = pairs().filter(|pair| blocks(pair) > 0).map(|(from, to)| format!("{from},{to},{trips}\n"));
    let nodes = String::from_iter((0..36).map(|node| format!("{node}\n")));
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed\nmeter,kph\n");
    rig.write("files/node.csv", &format!("node_id\n{nodes}"));
    let heading = "link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed";
    rig.write("files/link.csv", &format!("{heading}\n{links}"));
    rig.write("files/demand.csv", &format!("o_node_id,d_node_id,volume\n{}", String::from_iter(demand)));
    rig
}

/// The usual rule leaves these at gaps of 1.2% to 1.4%.
#[test]
fn a_sample_whose_gap_levels_off_still_settles() {
    for (trips, share) in [(7, 0.25), (8, 0.4)] {
        let rig = grid(trips);
        rig.import(&format!("--accept demand --sample {share}"));
        let study = rig.assign("--set seed=1 --no-report", "study");
        assert!(study["converged"] == true, "{share}: {}", study["gap"]);
    }
}

#[test]
fn so_does_a_fifth_of_a_congested_town() {
    let (rig, script) =
        (Rig::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/verdicts/town.py"));
    assert!(
        std::process::Command::new("python3")
            .args([script, "13"])
            .arg(rig.path("files"))
            .status()
            .unwrap()
            .success()
    );
    rig.import("--sample 0.2");
    let study = rig.assign("--no-report", "study");
    assert!(study["converged"] == true, "{}", study["gap"]);
}

#[test]
fn a_study_tells_of_even_a_few_unfinished_trips() {
    let rig = fork(3000, 1000);
    rig.import("");
    let study = rig.assign("--set end=08:05:45", "study");
    assert!((1..10).contains(&study["unfinished"].as_u64().unwrap()));
    assert!(study["warnings"].to_string().contains("still under way"), "{study}");
}
