//! A study against counts and journey times. `python/tests/test_validation.py` recomputes the sums and the criteria.

use serde_json::Value;

use crate::rig::Rig;

/// Nodes 1 to 4 in a row, a minute apart on the two-way links `a`, `b` and `c`. The last lets 600 an hour through.
fn corridor(trips: u32, more: &[(&str, &str)]) -> Rig {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed\nmeter,kph\n");
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n3,2000,0\n4,3000,0\n");
    rig.write(
        "files/link.csv",
        "link_id,name,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes,facility_type\n\
         a,=cmd(),1,2,false,1000,60,1800,3,freeway\nb,,2,3,false,1000,60,1800,3,freeway\n\
         c,,3,4,false,1000,60,600,1,collector\n",
    );
    rig.write("files/demand.csv", &format!("origin,destination,trips\n1,4,{trips}\n"));
    more.iter().for_each(|(name, text)| rig.write(&format!("files/{name}"), text));
    rig.import("--period 07:00-08:00");
    rig.assign("", "study");
    rig
}

fn validated(rig: &Rig, name: &str, table: &str) -> Value {
    rig.write(&format!("study/{name}"), table);
    rig.ok("report study");
    rig.json("study/validation.json")
}

fn figures(rows: &Value, key: &str) -> Vec<f64> {
    rows.as_array().unwrap().iter().map(|row| row[key].as_f64().unwrap()).collect()
}

#[test]
fn a_journey_meets_the_queue_of_its_own_time() {
    let rig = corridor(900, &[]);
    let journeys = "route,link_id,period,observed_seconds\nearly,a,07:15-07:25,\n,b,,\n,c,,700\n\
                    late,a,07:30-07:40,\n,b,,\n,c,,700\nback,c,07:30-07:40,\n,b,,\n,a,,200\nnight,a,22:00-23:00,\n,b,,99\n";
    let record = validated(&rig, "journeys.csv", journeys);
    // Half as many again arrive as can leave, so whoever sets out after t waits for t / 2.
    let expected = [180.0 + 600.0, 180.0 + 1050.0, 180.0];
    let modelled = figures(&record["journey_times"], "modelled");
    assert!(
        modelled.len() == 3
            && modelled.iter().zip(expected).all(|(it, truth)| (it / truth - 1.0).abs() < 0.04),
        "{modelled:?}"
    );
    let passes = Vec::from_iter((0..3).map(|at| record["journey_times"][at]["passes"] == true));
    assert_eq!(passes, [true, false, true]);
    let warnings = record["warnings"].to_string();
    assert!(
        warnings.contains("journeys outside the modelled hours") && warnings.contains("(such as `back`)"),
        "{warnings}"
    );
}

#[test]
fn a_journey_pays_the_penalties_of_its_turns() {
    let turns = "mvmt_id,node_id,ib_link_id,ob_link_id,penalty\n1,2,a,b,45\n2,2,b,a,0\n";
    let rig = corridor(100, &[("movement.csv", turns)]);
    let record = validated(&rig, "journeys.csv", "route,link_id,cumulative_minutes\nr,a,1\nr,b,2.5\n");
    assert!((figures(&record["journey_times"], "modelled")[0] - 165.0).abs() < 1.0, "{record}");
    assert_eq!(figures(&record["journey_times"], "observed"), [150.0]);
}

#[test]
fn journeys_that_may_mean_something_else_are_refused() {
    let rig = corridor(100, &[]);
    for (rows, says) in [
        ("observed_seconds\nr,1,a,60\nr,2,c,50", "journeys.csv:3: the route `r` breaks off"),
        ("observed_seconds\nr,1,a,60\nr,2,x,50", "journeys.csv:3: no link has the id"),
        ("observed_seconds\nr,1,a,60", "may run either way"),
        ("observed_seconds\nr,1,a,60\nr,1,b,50", "has this sequence twice"),
        ("observed_seconds\nr,1,a,60\nr,2,b,", "has no time for its last link"),
        ("observed_seconds\nr,1,a,65\nr,2,b,130\nr,3,c,200", "may be for single links, or from its start"),
        ("observed_seconds\nr,1,a,200\nr,2,b,200\nr,3,c,200", "may be for single links, or from its start"),
        ("cumulative_seconds\nr,1,a,200\nr,2,b,200", "has one time in every row"),
        ("cumulative_seconds\nr,1,a,70\nr,2,b,60", "cumulative time that falls"),
        ("observed_seconds\nr,1,a,1.25\nr,2,b,1.1", "whether the times are minutes"),
        ("observed_minutes\nr,1,a,70\nr,2,b,61", "was driven in 7860 s"),
        ("observed_seconds\nr,1,a,-4\nr,2,b,70", "write 0 or more"),
        ("tt\nr,1,a,60", "there is no column observed_seconds"),
        ("observed_seconds", "it has no journeys"),
        ("from,observed_seconds\nr,1,a,07:00,60", "make no period"),
        ("from,to,observed_seconds\nr,1,a,06:00,08:00,70\nr,2,b,,,60", "partly outside the run"),
    ] {
        rig.write("journeys.csv", &format!("route,sequence,link_id,{rows}\n"));
        rig.refuses("validate study --journeys journeys.csv --out out", says);
        assert!(!rig.path("out").exists());
    }
    rig.refuses("assign roads/scenario.toml --journeys journeys.csv --out out", "partly outside the run");
    rig.refuses("validate files --journeys journeys.csv --out out", "holds no study");
    rig.refuses("validate study --journeys journeys.csv --out files", "is not empty");
}

#[test]
fn counts_are_summed_by_their_roads_types_and_other_hours_are_passed_over() {
    let rig = corridor(0, &[("demand.csv", "origin,destination,trips,period\n1,4,100,07:00-07:50\n")]);
    let counts = "link_id,period,count\na,07:00-08:00,104\nb,07:00-08:00,96\nc,07:00-08:00,200\nc,07:00-09:00,200\na,05:00-06:00,7\na,08:00-08:15,7\na,22:00-23:00,7\n";
    let record = validated(&rig, "counts.csv", counts);
    let criterion =
        |key: &str| record["criteria"].as_array().unwrap().iter().find(|it| it["key"] == key).unwrap();
    assert!(
        criterion("fhwa_freeways")["value"] == 0.0 && criterion("fhwa_freeways")["met"] == true,
        "{record}"
    );
    assert!(criterion("fhwa_collectors")["value"] == -0.5 && criterion("fhwa_collectors")["met"] == false);
    assert!(criterion("tag_journeys")["met"].is_null());
    assert!(record["warnings"][0].as_str().unwrap().ends_with(": 4"), "{record}");
    let table = std::fs::read_to_string(rig.path("study/validation.csv")).unwrap();
    assert!(table.contains("\na,'=cmd(),freeway,07:00,08:00,104.0,100.0,"), "{table}");
    rig.write("study/counts.csv", "link_id,period,count\na,22:00-23:00,7\n");
    rig.refuses("report study", "no counts in it for the modelled hours");
}

#[test]
fn a_survey_that_outlasts_the_trips_is_neither_judged_nor_fitted() {
    let rig = corridor(0, &[("demand.csv", "origin,destination,trips,period\n1,4,450,07:00-08:30\n")]);
    let record =
        validated(&rig, "counts.csv", "link_id,period,count\na,07:00-08:00,300\na,08:00-09:00,300\n");
    assert!(record["warnings"][0].as_str().unwrap().ends_with("07:00:00-08:30:00: 1"), "{record}");
    let journeys =
        "route,link_id,period,observed_seconds\nr,a,07:00-08:00,\n,b,,120\ns,a,08:00-09:00,\n,b,,130\n";
    assert_eq!(figures(&validated(&rig, "journeys.csv", journeys)["journey_times"], "observed"), [120.0]);
    rig.ok("calibrate study --counts study/counts.csv --holdout 0 --sequential --out fitted");
    let trips = rig.json("fitted/calibration.json")["after"]["trips"].as_f64().unwrap();
    assert!((trips - 450.0).abs() < 10.0, "{trips}");
}

#[test]
fn a_screenline_has_each_of_its_links_once() {
    let rig = corridor(0, &[("demand.csv", "origin,destination,trips,period\n1,4,100,07:00-07:50\n")]);
    for (rows, is_judged) in [
        ("1,a,7-8,140,river\n1,b,7-8,60,River", true),
        ("1,a,7-8,140,river\n1,b,07:00-07:30,10,river\n1,b,07:30-08:00,50,river", true),
        ("1,a,7-8,130,river\n2,a,7-8,140,river\n3,a,7-8,150,river\n1,b,7-8,60,river", true),
        ("1,a,7-8,140,river\n1,b,7-8,60,river\n1,b,07:00-07:30,10,river", true),
        ("1,a,7-8,100,river\n1,b,7-8,,river", false),
        ("1,a,7-8,100,river\n1,b,07:00-07:30,60,river", false),
    ] {
        let record =
            validated(&rig, "counts.csv", &format!("date,link_id,period,count,screenline\n{rows}\n"));
        let summary = std::fs::read_to_string(rig.path("study/summary.csv")).unwrap();
        let lines = Vec::from_iter(summary.lines().filter(|line| line.starts_with("screenline,")));
        assert_eq!(lines.len(), usize::from(is_judged), "{rows} {summary}");
        assert!(
            lines.iter().all(|line| line.contains(",200.0,200.0,") && line.ends_with("true")),
            "{summary}"
        );
        assert_eq!(record["warnings"].to_string().contains("not judged: the screenline `river`"), !is_judged);
    }
}

#[test]
fn counts_of_a_long_study_must_say_when_they_were_made() {
    let rig = corridor(0, &[("demand.csv", "origin,destination,trips,period\n1,4,400,07:00-09:00\n")]);
    rig.write("study/counts.csv", "link_id,from,to,count\na,07:00,08:00,200\nb,,,200\n");
    rig.refuses("report study", "counts.csv:3: this count has no times");
    rig.write("study/counts.csv", "link_id,count\na,200\n");
    rig.refuses("report study", "nothing says which hours");
    let record = validated(&rig, "counts.toml", "[[table]]\nfile = 'counts.csv'\nperiod = 'run'\n");
    assert_eq!(figures(&record["counts"], "modelled"), [400.0]);
    // That of 200 an hour against 100.
    assert!((figures(&record["counts"], "geh")[0] - 8.165).abs() < 0.01, "{record}");
}

#[test]
fn a_studys_tables_neither_replace_the_users_nor_outlast_their_counts() {
    let rig = corridor(100, &[]);
    rig.write("study/summary.csv", "mine");
    rig.write("study/counts.csv", "link_id,count\na,100\n");
    rig.refuses("report study", "summary.csv");
    assert_eq!(std::fs::read_to_string(rig.path("study/summary.csv")).unwrap(), "mine");
    std::fs::remove_file(rig.path("study/summary.csv")).unwrap();
    rig.ok("report study");
    rig.ok("verify study");
    rig.ok("resume study --gap 0 --iterations 12 --no-report");
    assert!(!rig.path("study/validation.csv").exists());
    rig.ok("report study");
    assert_eq!(figures(&rig.json("study/validation.json")["counts"], "modelled"), [100.0]);
    std::fs::remove_file(rig.path("study/counts.csv")).unwrap();
    rig.ok("report study");
    assert!(figures(&rig.json("study/validation.json")["counts"], "modelled").is_empty());
}

#[test]
fn a_verdict_is_repeated_with_other_capacities() {
    let rig = corridor(900, &[]);
    rig.write("wider.toml", "[[widen]]\nlanes = 1\nlinks = ['c']\n");
    let compare = "compare study --project wider.toml --seeds 2 --iterations 2 --sequential";
    for (share, capacity) in [("90%", 540.0), ("1.1", 660.0)] {
        rig.ok(&format!("{compare} --capacities {share} --out {capacity}"));
        let record = rig.json(&format!("{capacity}/comparison.json"));
        // The wait rises evenly, until the last of the 900 has left.
        let (saved, queued) =
            (record["vehicle_hours_saved"]["mean"].as_f64().unwrap(), 450.0 * (900.0 / capacity - 1.0));
        assert!((saved / queued - 1.0).abs() < 0.02, "{saved} for {queued}");
        assert!(record["warnings"][0].as_str().unwrap().contains("test of sensitivity"));
    }
    rig.ok("verify 540");
    rig.refuses(&format!("{compare} --capacities 10% --out out"), "from 50% to 200%");
    rig.refuses(&format!("{compare} --capacities 90% --region 5 --out out"), "--region 0");
}

#[test]
fn a_verdict_on_an_expanded_list_allows_for_the_chance_of_who_was_sampled() {
    // Of 800 real trips, a sample of 2% may well have 13. They queue for 27 hours, where the truth is 133.
    let list = format!("origin,destination,depart,sample_rate\n{}", "1,4,7,0.02\n".repeat(13));
    let rig = corridor(0, &[("demand.csv", &list)]);
    rig.write("wider.toml", "[[widen]]\nlanes = 1\nlinks = ['c']\n");
    rig.ok("compare study --project wider.toml --seeds 2 --iterations 2 --sequential --out out");
    let record = rig.json("out/comparison.json");
    assert!(record["effect"] == "unknown" && record["doubts"][0]["cause"] == "few_sampled", "{record}");
    assert!(record["vehicle_hours_saved"]["high"].as_f64() > Some(133.0), "{record}");
}

#[test]
fn the_study_of_an_expanded_list_gives_a_range_that_holds_the_whole_lists_hours() {
    // The 700 real trips drive for 35 hours, and queue for 58. A tenth of them may well have no queue, or twice that.
    for sampled in [58, 70, 82] {
        let list = format!("origin,destination,depart,sample_rate\n{}", "1,4,7,0.1\n".repeat(sampled));
        let rig = corridor(0, &[("demand.csv", &list)]);
        let study = rig.json("study/study.json");
        let [low, high] = [0, 1].map(|end| study["sample_range"][end].as_f64().unwrap());
        assert!(
            (low..high).contains(&93.3) && high < 3.5 * study["vehicle_hours"].as_f64().unwrap().max(50.0),
            "{sampled}: {low} to {high}"
        );
        assert!(rig.ok("status study").contains(&format!("anything from {low:.0} to {high:.0}")));
    }
}

/// Of 90 s, the way on is green for 70 and the turn for 10. A lone vehicle waits for half of its red, times the share of that.
#[test]
fn a_journey_waits_for_its_own_turns_light() {
    let rig = crate::fork::fork(3000, 0);
    for (name, table) in [
        (
            "link",
            "link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity main,2,3,3000,3,60,1800 out,3,4,1000,2,60,1800 side,3,5,2100,2,60,1800",
        ),
        (
            "movement",
            "node_id,ib_link_id,mvmt_id,ob_link_id,start_ib_lane,end_ib_lane 3,main,t,out,2,3 3,main,l,side,1,1",
        ),
        ("signal_timing_plan", "timing_plan_id,cycle_length day,90"),
        ("signal_timing_phase", "timing_phase_id,timing_plan_id,min_green,clearance 1,day,70,5 2,day,10,5"),
        ("signal_phase_mvmt", "timing_phase_id,mvmt_id 1,t 2,l"),
        ("demand", "o_node_id,d_node_id,volume 2,4,900 2,5,110"),
    ] {
        rig.write(&format!("files/{name}.csv"), &format!("{}\n", table.replace(' ', "\n")));
    }
    rig.import("");
    rig.assign("", "study");
    let journeys = "route,link_id,period,observed_seconds\non,main,07:10-07:50,\n,out,,240\nturn,main,07:10-07:50,\n,side,,340\n";
    let modelled = figures(&validated(&rig, "journeys.csv", journeys)["journey_times"], "modelled");
    let expected = [180.0 + 20.0 * 20.0 / 180.0 + 60.0, 180.0 + 80.0 * 80.0 / 180.0 + 126.0];
    assert!(
        (0..2).all(|at| (0.0..5.0).contains(&(modelled[at] - expected[at] + 1.0))),
        "{modelled:?} for {expected:?}"
    );
}
