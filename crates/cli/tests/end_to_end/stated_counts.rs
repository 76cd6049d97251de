//! What a user states about a file of counts, and what is asked where nobody has.

use serde_json::Value;
use tidewarp_model::hash::mix;

use crate::counts::study;
use crate::rig::Rig;

/// Two roads from node 1, on which these trips drive.
fn study_of(demand: &str, importing: &str) -> Rig {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n3,0,1000\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,length\na,1,2,1000\nb,1,3,1000\n");
    rig.write("files/demand.csv", demand);
    rig.import(importing);
    rig.assign("", "study");
    rig
}

fn figures(counts: &Value, key: &str) -> Vec<f64> {
    counts.as_array().unwrap().iter().map(|count| count[key].as_f64().unwrap()).collect()
}

/// The counts that a report makes of this file, and whether it first had to be given its own draft.
fn counted(rig: &Rig, counts: &str) -> (Vec<f64>, bool) {
    rig.write("study/counts.csv", counts);
    std::fs::remove_file(rig.path("study/counts.toml")).ok();
    let ended = rig.start("report study").wait();
    let (said, is_refused) = (ended.stderr, ended.code != Some(0));
    if is_refused {
        rig.write("study/counts.toml", said.split_once("\n\n").unwrap_or_else(|| panic!("{counts}{said}")).1);
        rig.ok("report study");
    }
    (figures(&rig.page("study")["counts"]["counts"], "counted"), is_refused)
}

#[test]
fn a_refusal_of_counts_comes_with_a_draft_that_works() {
    let rig = study();
    for (counts, expected) in [
        ("link_id,period,spur,count\nmain,7-8,1,400\nmain,7-8,2,600\n", &[1000.0][..]),
        ("link_id,stunde,count\nmain,7,990\n", &[990.0]),
        ("link_id,zeit,count\nmain,07:00,380\nmain,07:15,370\n", &[380.0, 370.0]),
        ("link_id,class,count\nmain,car,900\nmain,truck,100\n", &[1000.0]),
        ("link_id,Cars,HGV,Total\nmain,900,100,1000\n", &[1000.0]),
        ("link_id,07:00-07:15,07:15-07:30\nmain,380,370\n", &[380.0, 370.0]),
        ("link_id,time,count\nmain,07:00,380\nmain,07:15,370\n", &[380.0, 370.0]),
        ("link_id,period,flow_vph\nmain,07:00-07:15,1600\nmain,Total,1600\n", &[400.0]),
        ("link_id,count (PCU),count (veh)\nmain,1200,990\n", &[990.0]),
        ("link_id,lane,count\nmain,1,400\nmain,2,600\nmain,Bike lane,30\n", &[1000.0]),
        (
            "link_id,hour,pedal_cycles,cars_and_taxis,all_hgvs,all_motor_vehicles\nmain,7,5,900,90,990\n",
            &[990.0],
        ),
        ("link_id,from,to,count (PCU)\nmain,07:00,08:00,1200\n", &[1200.0]),
        ("link_id,from,to,EB,WB,Total\nmain,07:00,08:00,300,149,449\n", &[449.0]),
        ("link_id,07:00,07:15\nmain,380,370\n", &[380.0, 370.0]),
        ("link_id,Hour Ending,count\nmain,08:00,449\n", &[449.0]),
        ("link_id,Anzahl\nmain,990\n", &[990.0]),
        ("link_id,lane,count\nmain,1,400\nmain,2,600\nmain,Querschnitt,1000\n", &[1000.0, 1000.0]),
    ] {
        assert_eq!(counted(&rig, counts), (expected.into(), true), "{counts}");
    }
}

#[test]
fn a_title_that_changes_the_counts_is_asked_about() {
    let rig = study();
    rig.write("study/counts.csv", "Table 2: traffic in thousands\nlink_id,count\nmain,0.5\n");
    rig.refuses("report study", "the title above the heading says `thousands`");
    for (counts, is_asked) in [
        ("Table 2: traffic in thousands\nlink_id,count (thousands)\nmain,0.5\n", false),
        ("All flows in PCU\nlink_id,count\nmain,500\n", true),
        ("Flows (PCU), morning\nlink_id,count\nmain,500\n", true),
        ("Flows in vehicles and in PCU\nlink_id,count,PCU\nmain,500,612\n", false),
        ("Survey of 2025. PCU factors are in the annex\nlink_id,count\nmain,500\n", false),
        ("Counts in Thousand Oaks\nlink_id,count\nmain,500\n", false),
    ] {
        assert_eq!(counted(&rig, counts), (vec![500.0], is_asked), "{counts}");
    }
}

#[test]
fn a_count_of_both_directions_is_not_kept_beside_its_parts() {
    let rig = study();
    for (rows, expected) in [
        ("EB,300 WB,149 Both,449", &[300.0, 149.0][..]),
        ("Total,450 EB,300 WB,149", &[300.0, 149.0]),
        ("EB,300 WB,0 Both,300", &[300.0, 0.0]),
        ("EB,300 WB,149 Both,449 EB,200 WB,100 Both,300", &[300.0, 149.0, 200.0, 100.0]),
        ("EB,300 Both,300", &[300.0, 300.0]),
        ("EB,300 WB,149 Both,600", &[300.0, 149.0, 600.0]),
    ] {
        let rows = String::from_iter(rows.split(' ').map(|row| format!("main,{row}\n")));
        let counts = format!("link_id,direction,count\n{rows}");
        assert_eq!(counted(&rig, &counts), (expected.into(), false), "{counts}");
    }
    rig.write("both.csv", "link_id,direction,count\nmain,EB,800\nmain,WB,150\nmain,Both,950\n");
    rig.start("calibrate study --counts both.csv --rounds 1 --sequential --out fitted")
        .exits_with(0)
        .says("or their road's directions: 1");
    assert_eq!(figures(&rig.json("fitted/calibration.json")["counts"], "count"), [800.0, 150.0]);
}

#[test]
fn drawn_lanes_are_never_added_to_their_sum() {
    let rig = study();
    let sums = ["total", "0", "Roadway", "Subtotal", "All lanes", "Summe", "9", "Combined", "Fahrbahn", "99"];
    for seed in 0..40 {
        let draw = |what: u64, limit: usize| (mix(seed << 10 | what) % limit as u64) as usize;
        let lanes = [
            ["1", "2", "3"],
            ["left", "middle", "right"],
            ["GP1", "GP2", "HOV"],
            ["Spur A", "Spur B", "Spur C"],
        ][draw(0, 4)];
        let (lanes, sum) = (&lanes[..2 + draw(1, 2)], sums.get(draw(2, sums.len() + 3)));
        let (mut text, mut expected) = (String::from("link_id,period,lane,count\n"), Vec::new());
        for (period, at) in ["07:00-07:15", "07:15-07:30", "07:30-07:45"].into_iter().zip(1..) {
            let counts = Vec::from_iter((0..lanes.len() as u64).map(|lane| 40 + draw(10 * at + lane, 200)));
            let rows =
                lanes.iter().zip(counts.iter().copied()).chain(sum.map(|sum| (sum, counts.iter().sum())));
            text.extend(rows.map(|(lane, count)| format!("main,{period},{lane},{count}\n")));
            expected.push(counts.iter().sum::<usize>() as f64);
        }
        let (mut counts, was_refused) = counted(&rig, &text);
        counts.dedup();
        assert!(counts == expected && (sum.is_some() || !was_refused), "{seed}: {counts:?} of\n{text}");
    }
}

#[test]
fn a_statement_reaches_a_study_and_a_calibration() {
    let rig = study_of("o,d,car,truck\n1,2,400,100\n", "--period 07:00-08:00");
    rig.write("zaehlung.csv", "Strecke;Pkw;OGV1;OGV2;Jahr\na;400;70;30;2025\na;900;9;9;2015\n");
    let statement = |roles: [&str; 2]| {
        let columns = format!("Strecke = 'link_id', Pkw = {}, OGV1 = {1}, OGV2 = {1}", roles[0], roles[1]);
        rig.write(
            "z.toml",
            &format!(
                "[[table]]\nfile = 'zaehlung.csv'\ncolumns = {{ {columns} }}\nlabels.Jahr.2015 = 'ignored'\n"
            ),
        );
    };
    statement(["{ class = 'car' }", "{ class = 'truck' }"]);
    rig.start("calibrate study --counts z.toml --rounds 1 --sequential --out fitted")
        .exits_with(0)
        .says("read: in zaehlung.csv, `OGV1` (79) as vehicles of the class truck");
    let counts = &rig.json("fitted/calibration.json")["counts"];
    assert_eq!([figures(counts, "count"), figures(counts, "before")], [[400.0, 100.0]; 2]);
    statement(["'vehicles'"; 2]);
    rig.assign("--counts z.toml", "again");
    assert_eq!(figures(&rig.page("again")["counts"]["counts"], "counted"), [500.0]);
}

#[test]
fn a_calibration_and_a_validation_give_a_count_of_the_whole_run_one_geh() {
    let rig = study_of("o,d,trips\n1,2,1800\n", "--period 06:00-09:00");
    rig.write("all.csv", "link_id,count\na,2400\n");
    rig.write("all.toml", "[[table]]\nfile = 'all.csv'\nperiod = 'run'\n");
    rig.ok("calibrate study --counts all.toml --rounds 1 --sequential --out fitted");
    rig.assign("--counts all.toml", "again");
    // That of 600 an hour against 800.
    assert_eq!(figures(&rig.json("fitted/calibration.json")["counts"], "geh_before"), [7.56]);
    assert!((figures(&rig.page("again")["counts"]["counts"], "geh")[0] - 7.56).abs() < 0.01);
}

#[test]
fn hourly_counts_are_not_set_against_three_hours() {
    let rig = study_of("o,d,trips\n1,2,1800\n", "--period 06:00-09:00");
    assert_eq!(counted(&rig, "link_id,count (veh/h)\na,600\n"), (vec![1800.0], true));
}

#[test]
fn a_count_may_run_across_the_start_of_the_models_day() {
    let rig = study_of("o,d,trips,period\n1,2,1500,0300_1800\n1,2,900,1800_0300\n", "");
    counted(
        &rig,
        "link_id,from,to,count\na,00:00,24:00,1\na,01:00,02:00,1\na,18:00,03:00,1\na,00:00,06:00,1\n",
    );
    let modelled = figures(&rig.page("study")["counts"]["counts"], "modelled");
    for (modelled, expected) in modelled.iter().zip([2400.0, 100.0, 900.0, 600.0]) {
        assert!((modelled - expected).abs() < 4.0, "{modelled} for {expected}");
    }
    let morning = study();
    morning.write("study/counts.csv", "link_id,from,to,count\nmain,00:00,24:00,1\n");
    morning.refuses("report study", "the count is for 00:00:00-24:00:00");
}

#[test]
fn a_study_reports_its_screenlines_and_the_counts_that_are_held_out() {
    let rig = study_of("o,d,trips\n1,2,600\n1,3,300\n", "--period 07:00-08:00");
    counted(&rig, "link_id,screenline,weight,count\na,river,1,600\nb,river,0,900\n");
    let counts = &rig.page("study")["counts"];
    assert!(counts["share_of_good_geh"] == 1.0 && counts["held_out"]["share_of_good_geh"] == 0.0, "{counts}");
    assert_eq!(["counted", "modelled"].map(|key| figures(&counts["screenlines"], key)), [[1500.0], [900.0]]);
}

#[test]
fn what_a_screenline_counts_apart_stays_among_its_links_cars() {
    let rig = study_of("o,d,car,taxi\n1,2,400,150\n1,3,400,150\n", "--period 07:00-08:00");
    rig.write(
        "counts.csv",
        "link_id,class,screenline,count\na,car,,550\nb,car,,550\na,,S,\nb,,S,\n,taxi,S,300\n,car,S,800\n",
    );
    rig.ok("calibrate study --counts counts.csv --rounds 1 --sequential --out fitted");
    assert_eq!(
        figures(&rig.json("fitted/calibration.json")["counts"], "before"),
        [550.0, 550.0, 300.0, 800.0]
    );
}
