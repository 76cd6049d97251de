//! ActivitySim's tables, against what its step `write_trip_matrices` makes of them.

use std::collections::BTreeMap;

use crate::drawn_tables::Draws;
use crate::rig::{Files, Import};

const HALF_HOURS: [&str; 2] = ["--depart-periods", "03:00-03:30"];
const HEADING: &str = "trip_id,person_id,household_id,tour_id,origin,destination,depart,trip_mode";
/// Each with the persons in its vehicle, or 0 if it is not driven, and whether that vehicle is parked.
const MODES: [(&str, f64, bool); 12] = [
    ("DRIVEALONEFREE", 1.0, true),
    ("DRIVEALONEPAY", 1.0, true),
    ("SHARED2FREE", 2.0, true),
    ("SHARED3PAY", 3.33, true),
    ("TAXI", 2.0, false),
    ("TNC_SINGLE", 2.0, false),
    ("TNC_SHARED", 3.33, false),
    ("WALK_AB", 0.0, false),
    ("PNR_MR", 0.0, false),
    ("KNR_ALLTRN", 0.0, false),
    ("TNC_LOC", 0.0, false),
    ("SCHOOL_BUS", 0.0, false),
];

/// Zones 1 to 4 lie round the node 9. From 1 to 2 there is a toll road too.
fn star(toll: u32) -> Files {
    let links = String::from_iter((1..=4).map(|zone| format!("s{zone},{zone},9,false,3,60,1800,4,0,\n")));
    let heading =
        "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes,toll,allowed_uses";
    Files::new("gmns")
        .with("config.csv", "long_length,speed,currency\nkm,kph,USD\n")
        .with("node.csv", "node_id\n1\n2\n3\n4\n9\n")
        .with("link.csv", format!("{heading}\n{links}pike,1,2,true,1,60,1800,4,{toll},\n"))
}

fn listing(files: Files, rows: &[(u32, &str)]) -> Files {
    let rows =
        rows.iter().zip(1..).map(|((depart, mode), id)| format!("{id},{id},{id},{id},1,2,{depart},{mode}\n"));
    files.with("trips.csv", format!("{HEADING}\n{}", String::from_iter(rows)))
}

/// By class, origin and destination.
fn vehicles(import: &Import) -> BTreeMap<[String; 3], f64> {
    let (text, mut sums) = (import.text("listed_trips.csv"), BTreeMap::new());
    let mut rows = text.lines().map(|line| Vec::from_iter(line.split(',')));
    let heading = rows.next().unwrap();
    for row in rows {
        let cell = |name| row[heading.iter().position(|it| *it == name).unwrap()];
        if !cell("class").is_empty() {
            let key = ["class", "origin", "destination"].map(|name| cell(name).to_owned());
            *sums.entry(key).or_default() += cell("vehicles").parse::<f64>().unwrap();
        }
    }
    sums
}

#[test]
fn drawn_lists_give_the_vehicles_of_its_own_matrices() {
    for seed in 0..24_u64 {
        let (mut draws, [has_micro_zones, has_zone_columns, parks]) =
            (Draws(seed << 20), [1, 2, 4].map(|bit| seed & bit > 0));
        let places = if has_micro_zones { 12 } else { 4 };
        // The first micro-zones have the numbers of other zones.
        let zone = |place: usize| if has_micro_zones { 4 - (place - 1) / 3 } else { place };
        let (mut rows, mut tours, mut expected) =
            (Vec::new(), String::new(), BTreeMap::<[String; 3], f64>::new());
        for tour in 1..=60 {
            let (mut at, mut parked, party) = (1 + draws.below(places), None, 1 + draws.below(3));
            tours += &format!("{tour},{party}\n");
            for number in 1..=1 + draws.below(4) {
                let (to, (mode, persons, is_parked)) =
                    (1 + draws.below(places), MODES[draws.below(MODES.len())]);
                let parking = (parks && is_parked && draws.below(2) == 0).then(|| 1 + draws.below(places));
                let mut row = format!(
                    "{},{tour},{tour},{tour},{at},{to},{},{mode}",
                    8 * tour + number,
                    5 + draws.below(40)
                );
                row.extend(has_zone_columns.then(|| format!(",{},{}", zone(at), zone(to))));
                row.extend(parks.then(|| format!(",{}", parking.map_or(-1, |it| it as i64))));
                rows.insert(draws.below(rows.len() + 1), row + "\n");
                if persons > 0.0 {
                    let [from, end] =
                        [parked.filter(|_| is_parked).unwrap_or(at), parking.unwrap_or(to)].map(zone);
                    let share = if persons > 1.0 { party as f64 / persons } else { 1.0 };
                    *expected.entry([mode.to_lowercase(), from.to_string(), end.to_string()]).or_default() +=
                        2.0 * share;
                }
                (at, parked) = (to, parking);
            }
        }
        let more = [(has_zone_columns, ",otaz,dtaz"), (parks, ",parking_zone_id")]
            .map(|(has, it)| if has { it } else { "" });
        let land_use = String::from_iter((1..=places).map(|place| format!("{place},{}\n", zone(place))));
        let mut files = star(0)
            .with("trips.csv", format!("{HEADING}{}\n{}", more.concat(), rows.concat()))
            .with("tours.csv", format!("tour_id,number_of_participants\n{tours}"))
            .with(
                "households.csv",
                format!(
                    "household_id,sample_rate\n{}",
                    String::from_iter((1..=60).map(|it| format!("{it},0.5\n")))
                ),
            );
        if parks || !has_zone_columns {
            files = files.with("land_use.csv", format!("zone_id,TAZ\n{land_use}"));
        }
        let import = files.import(&HALF_HOURS);
        let found = vehicles(&import);
        assert!(found.keys().eq(expected.keys()), "{seed}: {found:?}\n{expected:?}");
        assert!(
            found.iter().all(|(key, it)| (it - expected[key]).abs() < 1e-3),
            "{seed}: {found:?}\n{expected:?}"
        );
        assert!(
            import.has_note("(--occupancies SHARED3PAY=3.33,TAXI=2,TNC_SHARED=3.33,TNC_SINGLE=2)"),
            "{}",
            import.summary
        );
        let again = files.with("demand.toml", import.text("reading.toml")).import(&HALF_HOURS);
        assert!(again.compiled() == import.compiled(), "{seed}: {}", import.text("reading.toml"));
    }
}

#[test]
fn micro_zones_that_cannot_be_placed_are_refused() {
    let files = listing(star(0), &[(7, "DRIVEALONE")]);
    assert!(files.with("land_use.csv", "zone_id,TAZ\n1,0\n2,1\n").refusal(&[]).contains("renumbered"));
    let files = listing(star(0), &[(7, "DRIVEALONE")]).with("land_use.csv", "zone_id,TAZ\n1,3\n");
    assert!(files.refusal(&[]).contains("has no micro-zone `2`"));
    let parking = format!("{HEADING},otaz,dtaz,parking_zone\n1,1,1,1,71,72,7,DRIVEALONE,1,2,3\n");
    assert!(star(0).with("trips.csv", parking).refusal(&[]).contains("nothing says in which zone"));
}

#[test]
fn a_projects_list_needs_the_land_use_that_the_studys_had() {
    let files = listing(star(0), &[(7, "DRIVEALONE")]).with("land_use.csv", "zone_id,TAZ\n1,3\n2,4\n");
    let other = files.contents("trips.csv").to_vec();
    let import = files.with("new/trips.csv", other).import(&[]);
    assert!(import.other_demand("trips.csv", None).is_ok());
    assert!(import.other_demand("new/trips.csv", None).err().unwrap().contains("the TAZ of each micro-zone"));
}

#[test]
fn numbers_are_hours_only_if_the_day_shows_it() {
    let leaving =
        |numbers: &[u32]| listing(star(0), &Vec::from_iter(numbers.iter().map(|&it| (it, "DRIVEALONE"))));
    let tours = |end: u32| format!("tour_id,number_of_participants,end\n1,1,9\n2,1,9\n3,1,{end}\n");
    for files in [
        leaving(&[7, 8, 12]),
        leaving(&[7]).with("tours.csv", tours(40)),
        leaving(&[7, 12, 20]).with("tours.csv", tours(40)),
    ] {
        assert!(files.refusal(&[]).contains("--depart-periods"));
        files.import(&["--depart-unit", "hours"]);
    }
    for files in [leaving(&[7, 12, 18]), leaving(&[7, 8, 9]).with("tours.csv", tours(23))] {
        assert!(files.import(&[]).has_note("is read as hours"));
    }
}

#[test]
fn those_who_chose_not_to_pay_take_only_the_tolls_that_the_user_allows() {
    let files = || listing(star(1), &[(7, "DRIVEALONEFREE"), (7, "DRIVEALONEPAY")]);
    let paying = |files: Files, options: &[&str]| {
        let rules = files.import(options).rules();
        (0..2).filter(|&class| rules.bans.iter().all(|ban| !ban.classes.has(class))).count()
    };
    assert!(files().refusal(&[]).contains("--free-modes"));
    assert_eq!(paying(files(), &["--free-modes", "avoid-tolls"]), 1);
    assert_eq!(paying(files(), &["--free-modes", "pay-tolls"]), 2);
    assert_eq!(paying(files().edit("link.csv", "4,1,\n", "4,1,drivealonepay\n"), &[]), 1);
    assert!(listing(star(1), &[(7, "DRIVEALONEFREE")]).import(&[]).has_note("may pay any toll"));
}

#[test]
fn shared_rides_are_asked_about_wherever_they_may_be_persons() {
    for table in [
        "origin,destination,DRIVEALONE,SHARED2,WALK\n1,2,30,10,5\n",
        "origin,destination,SHARED2_AM,DRIVEALONE_AM\n1,2,10,30\n",
        "origin,destination,sov,hov2,bike\n1,2,30,10,5\n",
        "origin,destination,class,trips\n1,2,DRIVEALONE,30\n1,2,SHARED2,10\n",
    ] {
        let said = star(0).with("demand.csv", table).refusal(&[]);
        assert!(
            said.contains("counts cars, or the persons in them") && said.contains("persons_per_vehicle = 2"),
            "{said}"
        );
    }
    assert_eq!(
        star(0).with("demand.csv", "origin,destination,sov,hov2\n1,2,30,10\n").import(&[]).summary.trips,
        40
    );
}

#[test]
fn a_rate_of_zero_leaves_a_household_out_unless_all_have_it() {
    let with_rates = |rates: &str| {
        listing(star(0), &[(7, "DRIVEALONE"); 2])
            .with("households.csv", format!("household_id,sample_rate\n{rates}"))
            .import(&[])
    };
    assert_eq!(with_rates("1,0.0\n2,0.25\n").summary.trips, 4);
    let import = with_rates("1,0.0\n2,0.0\n");
    assert!(import.summary.trips == 2 && import.has_note("is taken to have every household's trips"));
}
