//! The same traffic has the same figures in every command, however the rows of its counts divide it.

use serde_json::Value;
use tidewarp_model::hash::mix;

use crate::rig::Rig;

/// Node 1 is joined to the others by the two-way links `a`, `b` and `c`, which run east. Trips leave in this period.
fn fan(period: &str) -> Rig {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,300\n3,1000,0\n4,1000,-300\n");
    let links = ["a,1,2", "b,1,3", "c,1,4"].map(|link| format!("{link},false,1000,1800,freeway\n")).concat();
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,directed,length,capacity,facility_type\n{links}"),
    );
    rig.write(
        "files/demand.csv",
        "origin,destination,trips\n1,2,1600\n1,3,800\n1,4,400\n2,1,240\n3,1,640\n4,1,1200\n",
    );
    rig.import(&format!("--period {period}"));
    rig.assign("", "study");
    rig
}

fn validated(rig: &Rig, counts: &str) -> Value {
    rig.write("study/counts.csv", counts);
    rig.ok("report study");
    rig.json("study/validation.json")
}

fn criterion<'a>(record: &'a Value, key: &str) -> &'a Value {
    &record["criteria"].as_array().unwrap().iter().find(|it| it["key"] == key).unwrap()["value"]
}

fn assert_near(own: &Value, right: &Value, why: &str) {
    match (own, right) {
        (Value::Array(own), Value::Array(right)) => {
            assert_eq!(own.len(), right.len(), "{own:?} for {right:?}: {why}");
            own.iter().zip(right).for_each(|(own, right)| assert_near(own, right, why));
        }
        (Value::Object(own), Value::Object(right)) => right.iter().for_each(|(key, right)| {
            assert_near(&own[key], right, &format!("{key} of {why}"));
        }),
        _ => {
            let is_near =
                own.as_f64().zip(right.as_f64()).is_some_and(|(own, right)| (own - right).abs() < 1e-4);
            assert!(is_near || own == right, "{own} for {right}: {why}");
        }
    }
}

/// How one road's two hours are written.
#[derive(Default)]
struct Shape {
    /// Each of these is a number of quarter-hours, by which all its traffic is given.
    lengths: &'static [usize],
    /// For each day, how far it is from their mean in each quarter-hour.
    days: &'static [i64],
    has_lanes: bool,
    has_both_directions: bool,
}

/// `traffic` has the quarter-hours of each direction.
fn rows_of(link: &str, traffic: [[i64; 8]; 2], shape: &Shape, is_stamped: bool) -> String {
    let mut text = String::new();
    for ((day, apart), &length) in
        (0..).zip(shape.days).flat_map(|day| shape.lengths.iter().map(move |it| (day, it)))
    {
        for first in (0..8).step_by(length) {
            let (date, end) = (format!("2031-05-1{day}"), first + length);
            let [from, to] =
                [first, end].map(|quarter| format!("{:02}:{:02}", 7 + quarter / 4, quarter % 4 * 15));
            let when =
                if is_stamped { format!("{date} {from},{date} {to}") } else { format!("{from},{to},{date}") };
            let [east, west] = traffic.map(|way| way[first..end].iter().map(|it| it + apart).sum::<i64>());
            let both = shape.has_both_directions.then_some(("Both", "", east + west));
            for (way, line, count) in [("EB", "out", east), ("WB", "in", west)].into_iter().chain(both) {
                let lanes = if shape.has_lanes {
                    &[("1", count / 3), ("2", count - count / 3)][..]
                } else {
                    &[("", count)]
                };
                text.extend(
                    lanes.iter().map(|(lane, count)| format!("{link},{way},{line},{lane},{count},{when}\n")),
                );
            }
        }
    }
    text
}

#[test]
fn the_same_traffic_meets_the_same_criteria_in_any_shape() {
    let rig = fan("07:00-09:00");
    let calibrated = |out: &str| {
        rig.ok(&format!("calibrate study --counts study/counts.csv --holdout 0 --rounds 1 --sequential --no-report --out {out}"));
        rig.json(&format!("{out}/calibration.json"))
    };
    for seed in 0..12 {
        let mut last = seed;
        let mut draw = |below: usize| {
            last = mix(last);
            last as usize % below
        };
        let usual = [("a", [200, 30]), ("b", [100, 80]), ("c", [50, 150])];
        let traffic = usual
            .map(|(link, ways)| (link, ways.map(|it| [(); 8].map(|()| it * (60 + draw(110) as i64) / 100))));
        let plain = Shape { lengths: &[4], days: &[0], ..Shape::default() };
        let rows = String::from_iter(traffic.map(|(link, ways)| rows_of(link, ways, &plain, false)));
        let right = validated(&rig, &format!("link_id,direction,screenline,lane,count,from,to,date\n{rows}"));

        let is_stamped = draw(2) == 0;
        let rows = String::from_iter(traffic.map(|(link, ways)| {
            let lengths = [&[1][..], &[1], &[2], &[4], &[1, 4], &[2, 4, 8]][draw(6)];
            let days = [&[0][..], &[0; 5], &[-12, 3, 9]][draw(3)];
            let shape = Shape { lengths, days, has_lanes: draw(2) == 0, has_both_directions: draw(3) == 0 };
            rows_of(link, ways, &shape, is_stamped)
        }));
        let dates = if is_stamped { "" } else { ",date" };
        let own = validated(&rig, &format!("link_id,direction,screenline,lane,count,from,to{dates}\n{rows}"));
        for table in ["criteria", "summary"] {
            assert_near(&own[table], &right[table], &format!("{table} of seed {seed}"));
        }

        let (fitted, sums) = (calibrated(&seed.to_string()), right["summary"].as_array().unwrap());
        let fit = &fitted["before"]["fitted"];
        assert_near(&fit["share_of_good_geh"], criterion(&right, "fhwa_geh"), "a calibration's GEH");
        assert_near(&fit["r2"], criterion(&right, "fhwa_r2"), "a calibration's R²");
        assert_near(&(100.0 * fit["rmse"].as_f64().unwrap()).into(), &sums[0]["rmse_percent"], "its RMSE");
        let lines = fitted["counts"].as_array().unwrap().iter().filter(|it| it["link_id"] == "");
        let lines = lines.map(|it| ["screenline", "count", "before"].map(|key| it[key].clone()).to_vec());
        let right = sums.iter().filter(|it| it["by"] == "screenline");
        let right = right.map(|it| ["name", "counted", "modelled"].map(|key| it[key].clone()).to_vec());
        assert_eq!(right.clone().count(), 4);
        assert_near(
            &lines.collect(),
            &right.collect(),
            &format!("a calibration's screenlines of seed {seed}"),
        );
    }
}

#[test]
fn a_count_that_overlaps_another_is_in_no_sum_twice() {
    let rig = fan("07:00-09:00");
    for (rows, counted, judged) in [
        ("EB,07:00-09:00,1500 EB,07:30-08:30,800", 1500.0, 2),
        ("EB,07:00-08:00,700 EB,07:00-07:30,300", 700.0, 1),
        ("EB,07:00-08:00,700 EB,07:00-07:30,300 EB,07:30-08:00,300", 650.0, 1),
        ("EB,07:15-07:45,300 EB,07:45-08:15,400", 700.0, 1),
        ("EB,07:00-08:00,700 Both,07:00-08:00,900", 900.0, 2),
    ] {
        let lines = String::from_iter(rows.split(' ').map(|row| format!("a,{row}\n")));
        let all = &validated(&rig, &format!("link_id,direction,period,count\n{lines}"))["summary"][0];
        assert!(all["counted"] == counted && all["n"] == judged, "{rows}: {all}");
    }
    // The sum is all that its screenline has.
    let counts =
        "link_id,direction,period,count,screenline\na,EB,7-8,700,\na,WB,7-8,100,\na,Both,7-8,800,river\n";
    let sums = validated(&rig, counts)["summary"].as_array().unwrap().clone();
    let (all, last) = (&sums[0], &sums[sums.len() - 1]);
    assert!(all["n"] == 2 && last["name"] == "river" && last["counted"] == 800.0, "{sums:?}");
}

#[test]
fn each_day_weighs_the_same_however_finely_it_was_counted() {
    let rig = fan("07:00-09:00");
    let halves = |day: u32, each: u32| format!("{day},07:00-07:30,{each} {day},07:30-08:00,{each}");
    for (rows, mean) in [
        (format!("{} 2,7-8,900", halves(1, 300)), 750.0),
        (format!("{} {} 3,7-8,900", halves(1, 250), halves(2, 350)), 700.0),
        (format!("{} 1,7-8,600 2,7-8,900", halves(1, 300)), 750.0),
        (format!("{} 2,7-8,900", halves(1, 0)), 450.0),
        ("1,7-8,600 1,8-9,400 2,7-9,1500".into(), 750.0 + 500.0),
    ] {
        let lines = String::from_iter(rows.split(' ').map(|row| format!("a,river,{row}\n")));
        let record = validated(&rig, &format!("link_id,screenline,day,period,count\n{lines}"));
        for by in ["all", "screenline"] {
            let sums = record["summary"].as_array().unwrap().iter().filter(|it| it["by"] == by);
            assert_eq!(sums.map(|it| it["counted"].as_f64().unwrap()).sum::<f64>(), mean, "{by} of {rows}");
        }
        assert!(!record["warnings"].to_string().contains("not judged"), "{rows}");
    }
}

#[test]
fn a_days_counts_are_judged_by_their_hours_or_not_by_hourly_standards() {
    let rig = fan("00:00-24:00");
    let record = validated(&rig, "link_id,period,count\na,00:00-24:00,3900\nb,00:00-24:00,3000\n");
    for key in ["tag_links", "fhwa_flows", "fhwa_geh", "fhwa_total_geh"] {
        assert!(criterion(&record, key).is_null(), "{key}");
    }
    assert!((criterion(&record, "fhwa_total").as_f64().unwrap() + 0.525).abs() < 0.01, "{record}");
    rig.start("calibrate study --counts study/counts.csv --holdout 0 --rounds 1 --sequential --out fitted")
        .exits_with(0)
        .says("too long for a GEH");
    for [first, next] in [["2031-05-31", "2031-06-01"], ["6/5/31", "7/5/31"], ["06-May-2031", "07-May-2031"]]
    {
        let counts = format!(
            "link_id,start,end,count\na,{first} 23:00,{next} 00:00,70\nb,{first} 00:00,{next} 00:00,9\n"
        );
        let counts = &validated(&rig, &counts)["counts"];
        assert!(
            counts[0]["to"] == "24:00" && counts[1]["to"] == "24:00" && counts[0]["passes"] == true,
            "{counts}"
        );
    }
    for end in ["2031-05-13 00:00", "2031-05-07 01:00", "2031-06-06 00:00"] {
        rig.write("study/counts.csv", &format!("link_id,start,end,count\na,2031-05-06 00:00,{end},9\n"));
        rig.refuses("report study", "one day at most");
    }
}

#[test]
fn every_command_asks_the_same_questions() {
    let rig = fan("07:00-09:00");
    let blocks =
        |titles: [&str; 2]| titles.map(|it| format!("{it},,\nlink_id,period,count\na,7-8,500\n")).concat();
    for (counts, says) in [
        ("link_id,count\na,800\n", "nothing says which hours"),
        ("A,B,direction,period,count\n1,2,N-S,7-8,800\n", "is one way or both"),
        ("A,B,direction,period,count\n1,2,B,7-8,800\n2,1,B,7-8,800\n", "is one way or both"),
        (&blocks(["Cars", "Trucks"]), "under the title `Trucks`"),
    ] {
        rig.write("counts.csv", counts);
        for command in ["assign roads/scenario.toml", "validate study", "calibrate study"] {
            rig.refuses(&format!("{command} --counts counts.csv --out out"), says);
        }
    }
    assert_eq!(validated(&rig, &blocks(["Monday", "Tuesday 6 May"]))["summary"][0]["counted"], 500.0);
    let missing = "link_id,period,count\na,7-8,500\nb,,\na,7-8,600\n";
    assert_eq!(validated(&rig, missing)["summary"][0]["counted"], 550.0);
    let modelled = |rows: &str| {
        validated(&rig, &format!("period,A,B,direction,count\n7-8,{rows}\n"))["counts"][0]["modelled"].clone()
    };
    let [both, east] = ["1,2,both,1", "1,2,,1"].map(modelled);
    for label in ["EB/WB", "E + W", "Eastbound and westbound", "Both Dir", "2-Way Total", "2W", "Bi-dir"] {
        assert!(modelled(&format!("1,2,{label},1")) == both && both != east, "{label}");
    }
    for rows in ["1,2,outbound,1", "1,2,To the coast,1", "1,2,hin,1\n7-8,2,1,her,1"] {
        assert_eq!(modelled(rows), east, "{rows}");
    }
}

#[test]
fn a_count_of_both_directions_is_never_set_against_one() {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n3,1000,30\n4,0,30\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,length\neast,1,2,1000\nwest,3,4,1000\n");
    rig.write("files/demand.csv", "origin,destination,trips\n1,2,600\n3,4,600\n");
    rig.import("--period 07:00-08:00");
    rig.assign("", "study");
    let record = validated(&rig, "link_id,direction,count\neast,Both,1200\nwest,,600\n");
    assert!(
        record["summary"][0]["counted"] == 600.0 && record["warnings"].to_string().contains("no way back")
    );
}

/// The same cars pass `a` and `b`, whose counts disagree. So the demand shows what each of those weighs.
#[test]
fn a_calibration_gives_one_demand_however_often_a_road_was_counted() {
    let rig = fan("07:00-08:00");
    rig.write(
        "files/demand.csv",
        "origin,destination,class,trips\n2,3,car,900\n2,3,truck,100\n1,4,car,400\n",
    );
    std::fs::remove_dir_all(rig.path("roads"))
        .and_then(|()| std::fs::remove_dir_all(rig.path("study")))
        .unwrap();
    rig.import("");
    rig.assign("", "study");
    let adjusted = |out: &str, of_a: &str| {
        let rows = format!("{of_a} b,car,1,1000 c,car,1,300").replace(' ', "\n");
        rig.write("counts.csv", &format!("link_id,class,day,count\n{rows}\n"));
        rig.ok(&format!(
            "calibrate study --counts counts.csv --holdout 0 --rounds 1 --sequential --no-report --out {out}"
        ));
        rig.json(&format!("{out}/calibration.json"))["counts"][0]["after"].as_f64().unwrap()
    };
    let once = adjusted("once", "a,car,1,1200 a,truck,1,150");
    for (out, of_a) in [
        ("days", "a,car,1,1150 a,car,2,1200 a,car,3,1250 a,car,4,1200 a,truck,1,150"),
        ("dead", "a,car,1,1150 a,car,2,0 a,car,3,1250 a,truck,1,150"),
        ("mostly-dead", "a,car,1,1200 a,car,2,0 a,car,3,7 a,car,4,0 a,truck,1,150"),
        ("all", "a,car,1,1200 a,truck,1,150 a,all,1,1350"),
    ] {
        let cars = adjusted(out, of_a);
        assert!((cars - once).abs() <= 3.0, "{out}: {cars} for {once}");
    }
}

#[test]
fn a_total_is_not_set_against_half_of_a_divided_road() {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed\nmeter,kph\n");
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n3,1000,30\n4,0,30\n5,1000,600\n");
    let links = "east,1,2,1000,Main\nend,2,3,30,\nwest,3,4,1000,Main\nlane,3,5,570,Mill";
    rig.write("files/link.csv", &format!("link_id,from_node_id,to_node_id,length,name\n{links}\n"));
    rig.write("files/demand.csv", "origin,destination,trips\n1,4,300\n1,5,100\n");
    rig.import("");
    rig.assign("", "study");
    let record = validated(&rig, "link_id,direction,count\neast,Total,700\nlane,Total,100\n");
    assert!(record["warnings"].to_string().contains("no way back, such as `east`: 1"), "{record}");
    assert_eq!([&record["summary"][0]["counted"], &record["summary"][0]["modelled"]], [100.0, 100.0]);
}

#[test]
fn a_road_is_counted_once_whatever_its_days_stations_and_classes_are_called() {
    let rig = fan("07:00-08:00");
    let classes = "pedal_cycles,two_wheeled_motor_vehicles,cars_and_taxis,LGVs,all_HGVs,all_motor_vehicles";
    for (number, (table, is_asked_about)) in [
        ("link_id,date,count\na,2031-03-05,380\na,2031-03-06,420\na,Total,800".to_owned(), false),
        ("link_id,day,count\na,Tue,380\na,Wed,420\na,All days,800".into(), false),
        ("link_id,day,count\na,Tue,380\na,Wed,420\na,,800".into(), false),
        ("link_id,station,count\na,12_EB,250\na,12_WB,150".into(), true),
        (format!("link_id,{classes}\na,9,4,336,40,20,400"), true),
        ("link_id,Tue,Wed,Thu,Average\na,380,430,390,400".into(), true),
        ("link_id,2029,2031\na,350,400".into(), true),
        ("Flows in veh/h\nlink_id,from,to,count\na,07:00,07:30,400\na,07:30,08:00,400".into(), true),
    ]
    .into_iter()
    .enumerate()
    {
        rig.write("counts.csv", &(table + "\n"));
        let (mut file, out) = ("counts.csv", format!("checked{number}"));
        if is_asked_about {
            let mut refused = rig.start("validate study --counts counts.csv --out refused");
            refused.exits_with(2);
            let said = refused.complaints();
            rig.write("counts.toml", &said[said.find("[[table]]").unwrap()..]);
            file = "counts.toml";
        }
        rig.ok(&format!("validate study --counts {file} --out {out}"));
        assert_near(&rig.json(&format!("{out}/validation.json"))["summary"][0]["counted"], &400.into(), &out);
    }
}
