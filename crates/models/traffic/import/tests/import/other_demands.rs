//! A project's table is set against the imported one, however that was read. DEMAND_DRAWS=1000 tries more draws.

use std::collections::BTreeMap;

use tidewarp_import::{ImportedTrips, TripChanges};
use tidewarp_model::hash::mix;

use crate::rig::{Files, Import};

const ZONES: u64 = 7;

type Cells = BTreeMap<[u64; 2], f64>;

/// Each zone lies on a spoke of one hub.
fn star() -> Files {
    let nodes = (1..=ZONES).map(|zone| format!("{zone},{},1000\n", 100 * zone));
    let links = (1..=ZONES).map(|zone| format!("in{zone},{zone},0,1000,4\nout{zone},0,{zone},1000,4\n"));
    Files::new("gmns")
        .with("node.csv", format!("node_id,x_coord,y_coord\n0,0,0\n{}", String::from_iter(nodes)))
        .with(
            "link.csv",
            format!("link_id,from_node_id,to_node_id,length,lanes\n{}", String::from_iter(links)),
        )
}

fn table(heading: &str, cells: &Cells) -> String {
    let rows = cells.iter().map(|([from, to], trips)| format!("{from},{to},{trips}\n"));
    format!("origin,destination,{heading}\n{}", String::from_iter(rows))
}

fn everywhere(trips: f64) -> Cells {
    let pairs = (1..=ZONES).flat_map(|from| (1..=ZONES).map(move |to| [from, to]));
    pairs.filter(|[from, to]| from != to).map(|pair| (pair, trips)).collect()
}

/// For each pair of zones: the trips that it has, loses and gains.
fn by_pair(import: &Import, changes: &TripChanges) -> BTreeMap<[u64; 2], [f64; 3]> {
    let (trips, labels) = (ImportedTrips::of(&import.scenario("")).unwrap(), import.labels());
    let (positions, mut counts) = (trips.positions(), BTreeMap::<_, [f64; 3]>::new());
    let mut count = |ends: [u32; 2], kind: usize, trips: u32| {
        let pair = ends.map(|end| labels.intersections[end as usize].id.parse().unwrap());
        counts.entry(pair).or_default()[kind] += f64::from(trips);
    };
    trips.all.iter().for_each(|it| count([it.origin, it.destination], 0, 1));
    let dropped = changes.dropped.iter().map(|it| &trips.all[positions[it.trip as usize] as usize]);
    dropped.for_each(|it| count([it.origin, it.destination], 1, 1));
    changes.added.iter().for_each(|it| count([it.origin, it.destination], 2, it.trips));
    counts
}

fn totals(changes: &TripChanges) -> [u32; 2] {
    [changes.dropped.len() as u32, changes.added.iter().map(|it| it.trips).sum()]
}

#[test]
fn only_the_cells_that_differ_change_their_trips_however_the_imported_table_was_read() {
    for seed in 0..std::env::var("DEMAND_DRAWS").map_or(24, |draws| draws.parse().unwrap()) {
        let mut draws = (0..).map(|number| mix(mix(seed) ^ number));
        let mut draw = |below: u64| draws.next().unwrap() % below;
        let (mut before, most) = (everywhere(0.0), [300, 3000][draw(2) as usize]);
        before.values_mut().for_each(|trips| *trips = draw(most) as f64 / 100.0);
        let mut after = before.clone();
        for trips in after.values_mut() {
            *trips =
                [*trips, *trips, 0.0, *trips * 0.7, *trips + draw(most) as f64 / 100.0][draw(5) as usize];
        }

        let (mut keys, mut options, mut scale, mut heading) = (String::new(), Vec::new(), 1.0, "trips");
        let [listed, optional, persons] = [(); 3].map(|()| 1.0 + draw(100) as f64 / 1000.0);
        match draw(3) {
            0 => keys += "period = '06:30-08:30'\n",
            1 => options.push("--period=06:00-09:00".into()),
            _ => {}
        }
        match draw(3) {
            0 => keys += "profile = [1, 3, 2]\n",
            1 => options.push("--profile=0,2,5,1".into()),
            _ => {}
        }
        if draw(2) == 0 {
            (keys, scale) = (keys + &format!("scale = {listed}\n"), scale * listed);
        }
        if draw(2) == 0 {
            options.push(format!("--demand-scale={optional}"));
            scale *= optional;
        }
        if draw(2) == 0 {
            keys += &format!("[table.columns]\nfolk = {{ persons_per_vehicle = {persons} }}\n");
            (scale, heading) = (scale / persons, "folk");
        }
        let import = star()
            .with("demand.toml", format!("[[table]]\nfile = 'base.csv'\n{keys}"))
            .with("base.csv", table(heading, &before))
            .with("own/trips.csv", table(heading, &after))
            .with("own/terse.toml", "[[table]]\nfile = 'trips.csv'\n")
            .with("own/full.toml", format!("[[table]]\nfile = 'trips.csv'\n{keys}"))
            .import(&Vec::from_iter(options.iter().map(String::as_str)));

        for same in ["base.csv", "demand.toml"] {
            assert_eq!(totals(&import.other_demand(same, None).unwrap()), [0, 0], "{seed}: {same}");
        }
        for own in ["own/trips.csv", "own/terse.toml", "own/full.toml"] {
            let counts = by_pair(&import, &import.other_demand(own, None).unwrap());
            let mut errors = [0.0; 2];
            for (pair, (&before, &after)) in before.keys().zip(before.values().zip(after.values())) {
                let [had, lost, gained] = counts.get(pair).copied().unwrap_or_default();
                let due = [had * (1.0 - after / before).max(0.0), scale * (after - before).max(0.0)];
                for (error, (found, due)) in errors.iter_mut().zip([lost, gained].into_iter().zip(due)) {
                    assert!((found - due).abs() < 1.0, "{seed}: {own}, {pair:?}: {found} for {due}");
                    *error += found - due;
                }
            }
            assert!(errors.iter().all(|error| error.abs() < 0.51), "{seed}: {own}: {errors:?}");
        }
    }
}

#[test]
fn new_trips_follow_the_profile_and_another_profile_moves_trips_in_time() {
    let list = |keys: &str| format!("[[table]]\nfile = 'base.csv'\n{keys}\n");
    let import = star()
        .with("base.csv", table("trips", &everywhere(20.0)))
        .with("more.csv", table("trips", &everywhere(21.0)))
        .with("demand.toml", list("profile = [1, 3]"))
        .with("finer.toml", list("profile = [1, 1, 3, 3]"))
        .with("coarser.toml", list("profile = [1]"))
        .with("earlier.toml", list("profile = [1, 1]"))
        .import(&[]);
    let early = |changes: &TripChanges| {
        changes.added.iter().filter(|it| it.period[0] == 7 * 3_600_000).map(|it| it.trips).sum::<u32>()
    };
    let [more, finer, coarser, earlier] = ["more.csv", "finer.toml", "coarser.toml", "earlier.toml"]
        .map(|name| import.other_demand(name, None).unwrap());
    assert!(totals(&more) == [0, 42] && (8..=13).contains(&early(&more)), "{}", early(&more));
    assert_eq!([totals(&finer), totals(&coarser)], [[0, 0]; 2]);
    assert!(matches!(totals(&earlier), [208..=212, 210]) && early(&earlier) == 210);
}

#[test]
fn what_the_imported_tables_do_not_settle_is_refused() {
    let entry = |file: &str, keys: &str| format!("[[table]]\nfile = '{file}'\n{keys}\n");
    let (few, more) = (table("trips", &everywhere(10.0)), table("trips", &everywhere(11.0)));
    let files = || star().with("a.csv", &few).with("b.csv", &few).with("x.csv", &more).with("y.csv", &few);
    let listed = |keys: [&str; 2], own: [&str; 2]| {
        let files = files()
            .with("demand.toml", entry("a.csv", keys[0]) + &entry("b.csv", keys[1]))
            .with("own.toml", entry("x.csv", own[0]) + &entry("y.csv", own[1]));
        let import = files.import(&[]);
        assert!(import.other_demand("x.csv", None).err().unwrap().contains("file = \"b.csv\""));
        import.other_demand("own.toml", None).map(|changes| totals(&changes))
    };
    let (classes, periods) =
        (["class = 'car'", "class = 'truck'"], ["period = '07:00-08:00'", "period = '08:00-09:00'"]);
    for (keys, open) in [(["scale = 2", ""], "scale"), (classes, "class"), (periods, "period")] {
        assert!(listed(keys, ["", ""]).unwrap_err().contains(&format!("`{open}`")), "{open}");
    }
    assert_eq!(listed(["scale = 2", ""], ["scale = 2", "scale = 1"]), Ok([0, 84]));
    assert_eq!(listed(["class = 'car'\nscale = 2", "class = 'truck'"], classes), Ok([0, 84]));
    assert_eq!(listed(["scale = 3\nperiod = '07:00-08:00'", periods[1]], periods), Ok([0, 126]));

    let import = files()
        .with("folk.csv", table("folk", &everywhere(10.0)))
        .with("demand.toml", entry("folk.csv", "[table.columns]\nfolk = { persons_per_vehicle = 1.05 }"))
        .import(&[]);
    assert!(import.other_demand("x.csv", None).err().unwrap().contains("has no `folk`"));
}

#[test]
fn without_its_own_tables_an_import_needs_a_base_whose_reading_then_stands() {
    let files = star()
        .with("base.csv", table("trips", &everywhere(10.0)))
        .with("own.csv", table("trips", &everywhere(12.5)))
        .with("demand.toml", "[[table]]\nfile = 'base.csv'\nscale = 0.8\n");
    let (import, other) = (files.import(&[]), files.import(&["--demand-scale=1.1"]));
    let saved = std::fs::read(import.path("out/demand.bin")).unwrap();
    let others = std::fs::read(other.path("out/demand.bin")).unwrap();
    for bytes in [&others[..], &saved[..saved.len() - 1], &[]] {
        std::fs::write(import.path("out/demand.bin"), bytes).unwrap();
        assert!(import.other_demand("own.csv", None).err().unwrap().contains("--base-demand"));
        for base in ["base.csv", "demand.toml"] {
            assert_eq!(totals(&import.other_demand("own.csv", Some(base)).unwrap()), [0, 84]);
        }
    }
}

#[test]
fn a_list_of_trips_needs_the_households_and_tours_that_the_imported_one_had() {
    let rows = (1..=40).map(|id| format!("{id},{id},1,{},7,7,SHARED2FREE\n", 1 + id % 2));
    let trips = format!(
        "trip_id,tour_id,household_id,origin,destination,depart,trip_mode\n{}",
        String::from_iter(rows)
    );
    let tours = format!(
        "tour_id,number_of_participants\n{}",
        String::from_iter((1..=40).map(|id| format!("{id},{}\n", 1 + id / 39)))
    );
    let households = "household_id,sample_rate\n1,0.95\n";
    let mut files = star().with("demand.toml", "[[table]]\nfile = 'all/final_trips.csv'\n");
    for (folder, has_households, has_tours) in [("all", true, true), ("a", false, true), ("b", true, false)] {
        let tables = [
            ("trips", &*trips, true),
            ("households", households, has_households),
            ("tours", &*tours, has_tours),
        ];
        for (name, text, _) in tables.into_iter().filter(|it| it.2) {
            files = files.with(&format!("{folder}/final_{name}.csv"), text);
        }
    }
    let import = files.import(&[]);
    assert_eq!(totals(&import.other_demand("all/final_trips.csv", None).unwrap()), [0, 0]);
    for (name, lacking) in
        [("a/final_trips.csv", "sample_rate"), ("b/final_trips.csv", "number_of_participants")]
    {
        assert!(import.other_demand(name, None).err().unwrap().contains(lacking));
    }
}

#[test]
fn no_imported_table_is_dropped_for_being_left_out_of_a_list() {
    let entry = |file: &str, keys: &str| format!("[[table]]\nfile = '{file}.csv'\n{keys}\n");
    let hours = ["period = '07:00-08:00'", "period = '08:00-09:00'", "period = '09:00-10:00'"];
    for keys in [hours, [""; 3], ["class = 'car'", "class = 'truck'", "class = 'van'"]] {
        let [first, second, third] = [0, 1, 2].map(|at| entry(["a", "b", "c"][at], keys[at]));
        let files = ["a", "b", "c", "x"]
            .into_iter()
            .fold(star(), |files, name| files.with(&format!("{name}.csv"), table("trips", &everywhere(2.0))));
        let import = files
            .with("demand.toml", format!("{first}{second}{third}"))
            .with("gap.toml", format!("{first}{third}"))
            .with("renamed.toml", entry("x", keys[0]) + &third)
            .with("ended.toml", format!("{first}{second}{third}scale = 0\n"))
            .import(&[]);
        for own in ["gap.toml", "renamed.toml"] {
            assert!(import.other_demand(own, None).err().unwrap().contains("list them all"), "{keys:?}");
        }
        assert_eq!(totals(&import.other_demand("ended.toml", None).unwrap()), [84, 0], "{keys:?}");
    }
}

#[test]
fn zeros_end_their_trips_and_what_a_table_does_not_name_stays() {
    for [all, zeros, part] in [
        ["car,truck\n1,2,90,10", "car,truck\n1,2,90,0", "car\n1,2,90"],
        ["07:00-08:00,08:00-09:00\n1,2,90,10", "07:00-08:00,08:00-09:00\n1,2,90,0", "07:00-08:00\n1,2,90"],
        [
            "class,trips\n1,2,car,90\n1,2,truck,10",
            "class,trips\n1,2,car,90\n1,2,truck,0",
            "class,trips\n1,2,car,90",
        ],
        [
            "period,trips\n1,2,0700_0800,90\n1,2,0800_0900,10",
            "period,trips\n1,2,0700_0800,90\n1,2,0800_0900,0",
            "period,trips\n1,2,0700_0800,90",
        ],
    ] {
        let files = [("demand.csv", all), ("zeros.csv", zeros), ("part.csv", part)];
        let import = files
            .into_iter()
            .fold(star(), |files, (name, rest)| files.with(name, format!("o,d,{rest}\n")))
            .import(&[]);
        let found = ["zeros.csv", "part.csv"].map(|name| totals(&import.other_demand(name, None).unwrap()));
        assert_eq!(found, [[10, 0], [0, 0]], "{all}");
    }
}

#[test]
fn each_class_keeps_the_hours_that_a_table_lacks_and_loses_those_that_it_sets_to_zero() {
    let hours = ["07:00-08:00", "08:00-09:00", "12:00-13:00", "16:00-17:00"];
    let cells =
        Vec::from_iter(["car", "truck"].into_iter().flat_map(|class| hours.map(|hour| (class, hour))));
    let written = |volumes: &[Option<u64>]| {
        let rows = cells
            .iter()
            .zip(volumes)
            .filter_map(|((class, hour), it)| Some(format!("1,2,{class},{hour},{}\n", (*it)?)));
        format!("o,d,class,period,trips\n{}", String::from_iter(rows))
    };
    for seed in 0..40 {
        // A row is left out, is 0, or is as it was.
        let mut own = Vec::from_iter(
            (0..8).map(|at| [None, Some(0), Some(40), Some(40)][mix(8 * seed + at) as usize % 4]),
        );
        (own[0], own[7]) = (Some(40), Some(40));
        let import =
            star().with("demand.csv", written(&[Some(40); 8])).with("own.csv", written(&own)).import(&[]);
        let ended = 40 * own.iter().filter(|&&it| it == Some(0)).count() as u32;
        if 3 * own.iter().flatten().sum::<u64>() >= 40 * own.iter().flatten().count() as u64 + 40 {
            assert_eq!(totals(&import.other_demand("own.csv", None).unwrap()), [ended, 0], "{own:?}");
        }
    }
}

#[test]
fn a_list_of_trips_lacks_only_a_long_time_in_which_the_study_has_many() {
    let list = |hours: &[u32], minutes: std::ops::Range<u32>| {
        let rows = hours.iter().flat_map(|hour| {
            minutes.clone().map(move |it| format!("{hour}{it:02},1,2,{hour:02}:{it:02}:00\n"))
        });
        format!("trip_id,origin,destination,depart\n{}", String::from_iter(rows))
    };
    let import = star()
        .with("demand.csv", list(&[7, 12, 16], 0..50))
        .with("peaks.csv", list(&[7, 16], 0..50))
        .with("gap.csv", list(&[7, 12, 16], 0..50).replace("1220,1,2,12:20:00\n", ""))
        .import(&[]);
    let found = ["peaks.csv", "gap.csv"].map(|name| totals(&import.other_demand(name, None).unwrap()));
    assert_eq!(found, [[0, 0], [1, 0]]);
}

#[test]
fn a_list_of_tables_may_not_change_a_class() {
    let list = |keys: &str| format!("[[table]]\nfile = 'base.csv'\nclass = 'truck'\n{keys}\n");
    let files = star()
        .with("base.csv", table("trips", &everywhere(2.0)))
        .with("demand.toml", list("pce = 2\nvot = 40"));
    let changes = ["pce = 3", "vot = 50", "occupancy = 2", "pce = 2"];
    let import = changes
        .iter()
        .zip(0..)
        .fold(files, |files, (keys, at)| files.with(&format!("{at}.toml"), list(keys)))
        .import(&[]);
    let are_refused = [0, 1, 2, 3].map(|at| {
        import.other_demand(&format!("{at}.toml"), None).is_err_and(|it| it.contains("same classes"))
    });
    assert_eq!(are_refused, [true, true, true, false]);
}

#[test]
fn a_profile_that_empties_an_hour_moves_its_trips() {
    for (heading, keys) in [("trips", "period = '06:00-09:00'"), ("06:00-09:00", "")] {
        let list = |profile: &str| format!("[[table]]\nfile = 'base.csv'\n{keys}\nprofile = {profile}\n");
        let import = star()
            .with("base.csv", format!("o,d,{heading}\n1,2,600\n"))
            .with("demand.toml", list("[1, 2, 1]"))
            .with("own.toml", list("[0, 2, 2]"))
            .import(&[]);
        assert!(
            matches!(totals(&import.other_demand("own.toml", None).unwrap()), [149..=151, 150]),
            "{heading}"
        );
    }
}

#[test]
fn a_zero_ends_one_class_in_one_hour_in_every_form_of_table() {
    for rows in [
        "class,07:00-08:00,08:00-09:00\n1,2,car,90,80\n1,2,truck,20,{}",
        "period,car,truck\n1,2,07:00-08:00,90,20\n1,2,08:00-09:00,80,{}",
        "class,start,end,trips\n1,2,car,07:00,09:00,170\n1,2,truck,07:00,08:00,20\n1,2,truck,08:00,09:00,{}",
    ] {
        let with = |trucks| format!("o,d,{}\n", rows.replace("{}", trucks));
        let import = star().with("demand.csv", with("10")).with("own.csv", with("0")).import(&[]);
        assert_eq!(totals(&import.other_demand("own.csv", None).unwrap()), [10, 0], "{rows}");
    }
    let list = |late| {
        format!(
            "[[table]]\nfile = 'a.csv'\nperiod = '07:00-08:00'\n[[table]]\nfile = '{late}'\nperiod = '08:00-09:00'\n"
        )
    };
    let files = [("a.csv", 20), ("b.csv", 10), ("c.csv", 0)];
    let files = files
        .iter()
        .fold(star(), |files, (name, trucks)| files.with(name, format!("o,d,car,truck\n1,2,90,{trucks}\n")));
    let import = files.with("demand.toml", list("b.csv")).with("own.toml", list("c.csv")).import(&[]);
    assert_eq!(totals(&import.other_demand("own.toml", None).unwrap()), [10, 0]);
}

#[test]
fn a_weighted_list_changes_by_just_the_rows_that_differ() {
    for seed in 0..12 {
        let mut draws = (0..).map(|number| mix(mix(seed) ^ number));
        let mut draw = |below: u64| draws.next().unwrap() % below;
        let most = [1, 5, 40][seed as usize % 3];
        let before = Vec::from_iter((0..400).map(|row| [2 + draw(2), 9 * row + draw(4), 1 + draw(most)]));
        let (mut after, mut due) = (before.clone(), [0, 0]);
        for [_, second, weight] in &mut after {
            match draw(20) {
                0 => (*weight, due[1]) = (*weight + most, due[1] + most),
                1 if *weight > 1 => (*weight, due[0]) = (*weight - 1, due[0] + 1),
                2 => (*second, due) = (*second + 4, due.map(|it| it + *weight)),
                _ => {}
            }
        }
        let list = |rows: &[[u64; 3]]| {
            let row = |[to, second, weight]: &[u64; 3]| {
                format!("1,{to},07:{:02}:{:02},{weight}\n", second / 60, second % 60)
            };
            format!("origin,destination,depart,weight\n{}", String::from_iter(rows.iter().map(row)))
        };
        let import = star().with("demand.csv", list(&before)).with("own.csv", list(&after)).import(&[]);
        assert_eq!(totals(&import.other_demand("own.csv", None).unwrap()).map(u64::from), due, "{seed}");
    }
}

#[test]
fn a_pair_keeps_its_trips_however_it_and_other_pairs_divide_the_hours() {
    let cuts: [&[u32]; 4] = [&[6, 10], &[6, 8, 10], &[6, 7, 10], &[6, 7, 8, 9, 10]];
    let table = |choices: [usize; 2]| {
        let rows = (2..).zip(choices).flat_map(|(to, choice)| {
            cuts[choice]
                .windows(2)
                .map(move |it| format!("1,{to},{}:00-{}:00,{}\n", it[0], it[1], 50 * (it[1] - it[0])))
        });
        format!("o,d,period,trips\n{}", String::from_iter(rows))
    };
    for case in 0..64 {
        let [base, one, other] = [case % 4, case / 4 % 4, case / 16];
        let import =
            star().with("demand.csv", table([base, 3])).with("own.csv", table([one, other])).import(&[]);
        assert_eq!(totals(&import.other_demand("own.csv", None).unwrap()), [0, 0], "{base} {one} {other}");
    }
}
