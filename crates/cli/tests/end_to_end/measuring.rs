//! Measures, against calculations by hand.

use std::collections::HashMap;
use std::fs;

use crate::rig::Rig;

/// In an hour, 1,200 cars drive from zone 1 by `in`, `middle` and `neck` to zone 4, and 100 trucks from zone 5 by `side` to
/// zone 4. The neck passes 600 an hour. All drive at 60 km/h.
fn studied() -> Rig {
    let rig = Rig::new();
    write_roads(&rig);
    rig.write("files/demand.csv", "origin,destination,trips,class\n1,4,1200,car\n5,4,100,truck\n");
    rig.import("");
    rig.assign("", "study");
    rig
}

fn write_roads(rig: &Rig) {
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed,crs\nmeter,kph,3857\n");
    rig.write(
        "files/node.csv",
        "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n3,1500,0\n4,2000,0\n5,2000,6000\n",
    );
    let links = "in,1,2,1000,1800\nmiddle,2,3,500,1800\nneck,3,4,500,600\nside,5,4,6000,1800\n"
        .replace('\n', ",60,1\n");
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,length,capacity,free_speed,lanes\n{links}"),
    );
}

impl Rig {
    /// The figures of the row that begins thus.
    pub fn measured(&self, file: &str, keys: &str) -> HashMap<String, f64> {
        let text = fs::read_to_string(self.path(file)).unwrap();
        let row =
            text.lines().find(|row| row.contains(keys)).unwrap_or_else(|| panic!("no {keys} in {text}"));
        let cells = text.lines().next().unwrap().split(',').zip(row.split(','));
        cells.filter_map(|(heading, cell)| Some((heading.into(), cell.parse().ok()?))).collect()
    }

    /// Measures a run, and gives the share of its delay that a link is charged with.
    fn share_caused(&self, run: &str, link: &str) -> f64 {
        self.ok(&format!("measure {run} --out of-{run}"));
        self.measured(&format!("of-{run}/links.csv"), &format!(",{link},"))["delay_hours_caused"]
            / self.measured(&format!("of-{run}/classes.csv"), "all,")["delay_hours"]
    }

    #[track_caller]
    fn has_figures(&self, file: &str, keys: &str, expected: &[(&str, f64)]) {
        let row = self.measured(file, keys);
        for &(heading, figure) in expected {
            let is_near =
                row.get(heading).is_some_and(|own| (own - figure).abs() <= 0.02 * figure.abs() + 0.01);
            assert!(is_near, "{heading} should be {figure} in {keys}: {row:?}");
        }
    }
}

#[test]
fn trips_are_summed_by_class_zone_and_district() {
    let rig = studied();
    rig.write("zones.csv", "TAZ;District;Jobs\n1;West;10\n4;East;1000\n5;EAST;0\n");
    rig.write("rates.csv", "class,speed_kph,CO2 (g/km),nox_g_per_mile,source\nall,40,100,0,made up\ntruck,40,1000,1.609344,\ntruck,80,600,1.609344,\n");
    rig.ok("measure study --zone-data zones.csv --rates rates.csv --within 10 --out metric");
    let trucks = [
        ("trips", 100.0),
        ("vehicle_km", 600.0),
        ("vehicle_hours", 10.0),
        ("speed_kph", 60.0),
        ("co2_kg", 480.0),
        ("nox_kg", 0.6),
    ];
    rig.has_figures("metric/classes.csv", "truck,", &trucks);
    rig.has_figures("metric/zones.csv", "5,all,", &trucks);
    rig.has_figures("metric/districts.csv", "East,all,", &trucks);
    // The queue grows for an hour to 600 cars, and takes another to clear.
    rig.has_figures(
        "metric/districts.csv",
        "West,car,",
        &[("vehicle_km", 2400.0), ("delay_hours", 600.0), ("co2_kg", 240.0)],
    );
    rig.has_figures("metric/classes.csv", "all,", &[("trips", 1300.0), ("vehicle_hours", 650.0)]);
    for (zone, jobs) in [("1,all,", 10.0), ("4,all,", 1000.0), ("5,all,", 1000.0)] {
        rig.has_figures("metric/zones.csv", zone, &[("jobs_within_10", jobs)]);
    }

    // A degree is 111,319 of the network's metres.
    for (out, square) in [
        ("us", "[[[1200,-9],[2200,-9],[2200,9],[1200,9],[1200,-9]]]"),
        ("degrees", "[[[0.0134,-1e-4],[0.018,-1e-4],[0.018,1e-4],[0.0134,1e-4],[0.0134,-1e-4]]]"),
    ] {
        rig.write("districts.geojson", &format!(r#"{{"features":[{{"properties":{{"NAME":"Centre"}},"geometry":{{"type":"Polygon","coordinates":{square}}}}}]}}"#));
        rig.ok(&format!("measure study/final --districts districts.geojson --units us --out {out}"));
    }
    assert_eq!(
        rig.measured("degrees/districts.csv", "Centre,all,"),
        rig.measured("us/districts.csv", "Centre,all,")
    );
    rig.has_figures("us/classes.csv", "truck,", &[("vehicle_miles", 372.8), ("speed_mph", 37.3)]);
    rig.has_figures(
        "us/districts.csv",
        "Centre,all,",
        &[("trips", 0.0), ("vehicle_miles_on_its_roads", 1800.0 / 1.609344)],
    );
    rig.has_figures("us/districts.csv", "(elsewhere),all,", &[("trips", 1300.0)]);
}

#[test]
fn a_queue_is_charged_to_the_link_that_causes_it() {
    let rig = studied();
    rig.ok("measure study --out measures");
    rig.has_figures(
        "measures/links.csv",
        ",neck,",
        &[("volume", 1200.0), ("volume_over_capacity", 1.0), ("delay_hours_caused", 600.0)],
    );
    rig.has_figures(
        "measures/links.csv",
        ",side,",
        &[("volume_over_capacity", 100.0 / 1800.0), ("delay_hours_caused", 0.0)],
    );
    assert!(rig.measured("measures/links.csv", ",neck,")["delay_hours"] < 120.0);
    assert_eq!(rig.page("measures")["delay_hours"][0]["link_id"], "in");

    rig.write("penalty.toml", "[[ban]]\nlinks = ['in', 'middle']\npenalty = '10s'\n");
    rig.ok("run study --project penalty.toml --sequential --out slower");
    assert_eq!(rig.page("slower")["traffic"]["mornings"][0]["unlisted_delay_ms"], 1200.0 * 10_000.0);

    // With a wide neck, all the delay is that of a closure.
    rig.write("works.toml", "[[change]]\nlinks = ['neck']\ncapacity_factor = 3\n[[close]]\nlinks = ['neck']\nfrom = '07:15'\nto = '07:30'\n");
    for informed in ["0%", "100%"] {
        rig.ok(&format!(
            "run study --project works.toml --informed {informed} --sequential --out day{informed}"
        ));
        let share = rig.share_caused(&format!("day{informed}"), "neck");
        assert!(share > 0.95, "{share} with {informed} informed");
    }
}

#[test]
fn a_link_is_charged_only_with_the_delay_that_it_adds() {
    let rig = Rig::new();
    write_roads(&rig);
    let links = fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &format!("{links}on,4,5,6000,1800,60,3\nunused,4,2,1000,1800,60,1\n"));
    rig.write("files/demand.csv", "origin,destination,trips\n1,5,1200\n");
    rig.import("");
    let run = |out: &str, shut: &str, more: &str| {
        let incident = format!("incident=[{{links=['{shut}'],from='07:05',to='07:15',capacity=0}}]");
        rig.ok(&format!("run roads/scenario.toml --set {incident} --set output.bin=1m {more} --out {out}"));
    };
    run("unused", "unused", "--sequential");
    assert!(rig.share_caused("unused", "neck") > 0.99);
    run("on", "on", "--sequential");
    let share = rig.share_caused("on", "on");
    let [without, with] =
        ["unused", "on"].map(|out| rig.measured(&format!("of-{out}/classes.csv"), "all,")["delay_hours"]);
    assert!(
        (share - (1.0 - without / with)).abs() < 0.01,
        "{share} of {with} hours, for {without} without it"
    );

    run("kept", "on", "--set output.aside_ledger=true --workers 2");
    assert_eq!(
        (rig.share_caused("kept", "on"), rig.summary("kept").digest),
        (share, rig.summary("on").digest)
    );
}

/// The last link is too wide to delay anyone while it is open.
#[test]
fn a_closure_after_a_drawn_road_is_charged_with_what_it_adds() {
    for seed in 0..16 {
        let (rig, mut rng) = (Rig::new(), fastrand::Rng::with_seed(seed));
        write_roads(&rig);
        let links = String::from_iter((1..4).map(|from| {
            let (metres, capacity, lanes) = (100 * rng.u32(1..15), 100 * rng.u32(6..19), rng.u32(1..3));
            format!("l{from},{from},{},{metres},{capacity},60,{lanes}\n", from + 1)
        }));
        let heading = "link_id,from_node_id,to_node_id,length,capacity,free_speed,lanes";
        rig.write("files/link.csv", &format!("{heading}\n{links}on,4,5,6000,1800,60,3\n"));
        rig.write("files/demand.csv", &format!("origin,destination,trips\n1,5,{}\n", rng.u32(400..1500)));
        rig.import("--accept demand");
        let from = rng.u32(10..30);
        let shut = format!(
            "--set incident=[{{links=['on'],from='07:{from}',to='07:{}',capacity=0}}]",
            from + rng.u32(5..30)
        );
        let [without, with] = [("open", ""), ("shut", &shut)].map(|(out, options)| {
            rig.ok(&format!(
                "run roads/scenario.toml --set end=14:00 {options} --sequential --no-report --out {out}"
            ));
            rig.json(&format!("{out}/summary.json"))["model"]["travel_ms"].as_f64().unwrap() / 3.6e6
        });
        rig.ok("measure shut --out measures");
        let (charged, added) =
            (rig.measured("measures/links.csv", ",on,")["delay_hours_caused"], with - without);
        assert!((charged - added).abs() < 0.1 * added, "seed {seed}: {charged} hours for {added}");
    }
}

#[test]
fn a_generated_citys_links_have_all_of_its_trips_delay() {
    let rig = Rig::new();
    rig.write("city.toml", include_str!("../../../../scenarios/small.toml"));
    rig.ok("run city.toml --set city.intersections=400 --set demand.trips=60000 --set end=08:00 --sequential --out run");
    rig.ok("measure run --out measures");
    let (links, all) =
        (rig.rows("measures/links.csv"), rig.measured("measures/classes.csv", "all,")["delay_hours"]);
    for from_last in [1, 2] {
        let sum: f64 = links.iter().map(|row| row[row.len() - from_last].parse::<f64>().unwrap()).sum();
        assert!(all > 100.0 && (sum - all).abs() < 0.1, "{sum} of {all}");
    }
}

#[test]
fn the_report_counts_those_who_still_wait_at_their_origins() {
    let rig = Rig::new();
    write_roads(&rig);
    rig.write("files/demand.csv", "origin,destination,trips\n3,4,1800\n");
    rig.import("");
    rig.ok("run roads/scenario.toml --set end=08:00 --sequential --out run");
    let hours =
        rig.page("run")["traffic"]["mornings"][0]["bottlenecks"][0]["delay_ms"].as_f64().unwrap() / 3.6e6;
    rig.ok("measure run --out measures");
    let all = rig.measured("measures/classes.csv", "all,")["delay_hours"];
    assert!((580.0..605.0).contains(&all) && (hours - all).abs() < 0.01, "{hours} of {all}");
}

#[test]
fn an_added_link_is_listed_by_its_own_id() {
    let rig = studied();
    let ramp = "[[add]]\nid = 'ramp'\nfrom = '5'\nto = '3'\nlanes = 1\nspeed_kph = 30\nlength_m = 7000\n";
    rig.saving(&format!("{ramp}[[ban]]\nlinks = ['ramp', 'neck']\n"), 2);
    assert!(rig.json("project/comparison.json").to_string().contains("banned after `ramp`"));
}

#[test]
fn a_comparison_shows_who_wins() {
    let rig = studied();
    rig.saving("[[change]]\nlinks = ['neck']\ncapacity_factor = 3\n[[change]]\nlinks = ['side']\nspeed_factor = 0.5\n", 2);
    rig.write("zones.csv", "zone_id,jobs\n4,1000\n");
    rig.write("rates.csv", "speed_kph,co2_g_per_km\n20,1000\n60,600\n");
    rig.ok("measure project --zone-data zones.csv --rates rates.csv --within 10 --out measures");
    rig.has_figures(
        "measures/zones.csv",
        "1,all,",
        &[("minutes_a_trip_change", -30.0), ("jobs_within_10_change", 1000.0)],
    );
    rig.has_figures(
        "measures/zones.csv",
        "5,truck,",
        &[
            ("vehicle_hours_change", 10.0),
            ("co2_kg_change", 600.0 * (0.9 - 0.6)),
            ("jobs_within_10_change", -1000.0),
        ],
    );
    rig.has_figures(
        "measures/links.csv",
        ",neck,",
        &[("peak_hour_volume_change", 560.0), ("volume_change", 0.0)],
    );
    assert!(fs::read(rig.path("measures/links.fgb")).unwrap().windows(13).any(|it| it == b"volume_change"));
}

/// With two iterations, the verdict is of the same loadings.
#[test]
fn a_comparisons_changes_are_means_over_its_seeds_with_their_margins_and_its_warnings() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --out study");
    rig.ok("compare study --project town/project.toml --iterations 2 --out bridge");
    let verdict = rig.json("bridge/comparison.json");
    rig.start("measure bridge --out measures")
        .exits_with(0)
        .says(verdict["warnings"].as_array().unwrap().last().unwrap().as_str().unwrap());
    let [saved, margin] = ["/vehicle_hours_saved/mean", "/margins/seeds"]
        .map(|it| verdict.pointer(it).unwrap().as_f64().unwrap());
    let all = rig.measured("measures/classes.csv", "all,");
    assert!((all["vehicle_hours_change"] + saved).abs() < 0.05, "{all:?} for {saved}");
    assert!(margin > 1.0 && (all["vehicle_hours_margin"] - margin).abs() < 0.05, "{all:?} for {margin}");
    assert!(rig.measured("measures/zones.csv", "1,all,")["minutes_a_trip_margin"] > 0.0);
    assert!(rig.measured("measures/links.csv", ",D2-E2,").contains_key("volume_margin"));

    // An earlier release kept no such sums.
    fs::remove_file(rig.path("bridge/trip_sums.parquet")).unwrap();
    rig.start("measure bridge --out first").exits_with(0).says("may be chance");
}

#[test]
fn files_that_leave_a_doubt_are_refused() {
    let rig = studied();
    let far = r#"{"features":[{"properties":{"name":"A"},"geometry":{"type":"Polygon","coordinates":[[[8,50],[9,50],[9,51]]]}}]}"#;
    let squares = |properties: [&str; 2]| {
        let square =
            r#""geometry":{"type":"Polygon","coordinates":[[[-1e6,-1e6],[1e6,-1e6],[1e6,1e6],[-1e6,1e6]]]}"#;
        format!(
            r#"{{"features":[{}]}}"#,
            properties.map(|own| format!(r#"{{"properties":{{{own}}},{square}}}"#)).join(",")
        )
    };
    for (option, text, says) in [
        ("zone-data", "zone_id,jobs\n9,1\n", "file:2: the network has no zone `9`"),
        ("zone-data", "zone_id,jobs\n1,1\n1,2\n", "file:3: zone `1` has another row"),
        ("zone-data", "zone_id,jobs\n", "it has no rows"),
        ("rates", "speed,co2_g_per_km\n10,1\n", "`speed` has no known unit"),
        ("rates", "speed_mph,co2\n10,1\n", "`co2` has no known unit"),
        ("rates", "class,speed_mph,co2_g_per_km\ncar,10,1\n", "no row is for the class `truck`"),
        ("rates", "class,speed_mph,co2_g_per_km\nall,10,1\ntrukcs,10,9\n", "no class `trukcs`"),
        ("districts", far, "no node is in any district"),
        ("districts", &squares([r#""name":"County""#, r#""name":"City""#]), "`City` and `County` overlap"),
        (
            "districts",
            &squares([r#""county":1,"ward":1"#, r#""county":1,"ward":2"#]),
            "several have the `county` 1",
        ),
    ] {
        rig.write("file", text);
        rig.refuses(&format!("measure study --{option} file --out measures"), says);
    }
    rig.refuses("measure study --out files", "files is not empty");
}

#[test]
fn zones_that_share_a_node_and_a_class_named_all_keep_their_own_trips() {
    let rig = Rig::new();
    write_roads(&rig);
    rig.write("files/zone.csv", "zone_id,activity_nodes\n7,1\n8,1\n9,4\n");
    rig.write("files/demand.csv", "o_zone_id,d_zone_id,trips,class\n7,9,100,all\n8,9,320,all\n");
    rig.write("zones.csv", "zone_id,district\n7,West\n8,Centre\n");
    rig.import("");
    rig.assign("", "study");
    rig.saving("[[change]]\nlinks = ['neck']\nspeed_factor = 2\n", 2);
    for case in ["study", "project"] {
        rig.ok(&format!("measure {case} --zone-data zones.csv --out of-{case}"));
        for (file, keys, trips) in [
            ("classes", "all,", 420.0),
            ("zones", "7,all,", 100.0),
            ("zones", "8,all,", 320.0),
            ("districts", "Centre,all,", 320.0),
        ] {
            rig.has_figures(&format!("of-{case}/{file}.csv"), keys, &[("trips", trips)]);
        }
    }
}

#[test]
fn cities_of_two_sizes_and_at_any_hour_are_compared_by_their_trips_alone() {
    let rig = Rig::new();
    let hours = "start = '100000000:00'\nend = '100000002:00'";
    rig.write(
        "city.toml",
        &format!("model = 'traffic'\nseed = 1\n{hours}\ncity.intersections = 100\ndemand.trips = 50\n"),
    );
    rig.ok("run city.toml --sequential --out small");
    rig.ok("run city.toml --sequential --set city.intersections=400 --set demand.trips=80 --out large");
    rig.start("measure large --against small --out measures").exits_with(0).says("Links have no changes");
    rig.has_figures("measures/classes.csv", "all,", &[("trips_change", 30.0)]);
    assert!(!fs::read_to_string(rig.path("measures/links.csv")).unwrap().contains("_change"));
}
