//! The rules of the road that a map gives.

use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::{MONEY_PARTS, Rulebook};

use crate::osm::{block, map};
use crate::pbf::{Relation, with_relations};
use crate::rig::{Files, Import, at};

const DIRECT: &str = "10-1";
const ROUND: &str = "11-1r";

/// From 1 to 4, ways 10, 11 and 12 are the shortest. Way 21 goes round 11, and 22 round 12, which is longer still.
fn steps(relations: &[Relation]) -> Files {
    let places = [[0.0, 0.0], [500.0, 0.0], [500.0, 500.0], [0.0, 500.0], [900.0, 0.0], [250.0, 1500.0]];
    let nodes = Vec::from_iter((1..).zip(places).map(|(id, place)| (id, place, "")));
    let ways = [
        (10, vec![1, 2]),
        (11, vec![2, 3]),
        (12, vec![3, 4]),
        (21, vec![2, 5, 3]),
        (22, vec![3, 6, 4]),
        (30, vec![4, 1]),
    ];
    let ways = ways.map(|(id, nodes)| (id, nodes, "highway=primary,oneway=yes"));
    map(&[], &[], "1,4").with("map.osm.pbf", with_relations(&nodes, &ways, relations))
}

#[test]
fn turn_restrictions_are_obeyed() {
    let (left, straight, by_way) =
        ("from=w10,via=n2,to=w11", "from=w10,via=n2,to=w21", "from=w10,via=w11,to=w12");
    let (shortest, detour) = ("10-1 11-1 12-1", "10-1 21-1 12-1");
    for (members, tags, expected) in [
        (left, "restriction=no_left_turn", detour),
        (straight, "restriction=only_straight_on", detour),
        (left, "restriction=only_left_turn", shortest),
        (left, "restriction=no_left_turn_on_red", shortest),
        ("from=w10,via=n2,to=x11", "restriction=no_left_turn", shortest),
        (by_way, "restriction=no_u_turn", detour),
        ("from=w21,via=w11,to=w12", "restriction=no_u_turn", shortest),
        ("from=w10,via=w11,to=w22", "restriction=only_straight_on", "10-1 11-1 22-1"),
        (left, "restriction:motorcar=no_left_turn", detour),
        (left, "restriction:hgv=no_left_turn", shortest),
        (left, "restriction=no_left_turn,except=bicycle;motorcar", shortest),
        (left, "restriction=no_left_turn,except=psv", detour),
        (left, "restriction:conditional=no_left_turn @ (Mo-Fr 07:00-09:00)", detour),
        (left, "restriction:conditional=no_left_turn @ (Sa-Su 07:00-09:00)", shortest),
        (left, "restriction=no_left_turn,restriction:conditional=none @ (06:00-09:00)", shortest),
        (left, "restriction=no_left_turn,day_on=Monday,day_off=Friday,hour_on=7,hour_off=18", detour),
        (left, "restriction=no_left_turn,hour_on=16,hour_off=18", shortest),
    ] {
        let import = steps(&[(members, &format!("type=restriction,{tags}"))]).import(&[]);
        assert_eq!(import.routes(), [expected], "{members} {tags}");
    }
    let stray =
        steps(&[("from=w10,via=n2,to=w99", "type=restriction,restriction=only_right_turn")]).import(&[]);
    assert!(stray.routes() == [shortest] && stray.has_note("turn restrictions that are unclear"));
}

#[test]
fn a_road_is_open_in_its_hours() {
    for (tags, expected) in [
        ("motor_vehicle:conditional=no @ (Mo-Fr 06:00-09:00)", [ROUND, DIRECT]),
        ("access=no,access:conditional=yes @ (06:00-10:00)", [DIRECT, ROUND]),
        ("oneway=reversible,oneway:conditional=yes @ (06:00-10:00); -1 @ (15:00-19:00)", [DIRECT, ROUND]),
    ] {
        let route = |period| block(tags).import(&["--period", period]).routes().remove(0);
        assert_eq!(["07:00-08:00", "16:00-17:00"].map(route), expected, "{tags}");
    }
}

fn with_node(tags: &str) -> Files {
    let nodes =
        [(1, [0.0, 0.0], ""), (2, [1000.0, 0.0], ""), (3, [500.0, 2500.0], ""), (4, [500.0, 0.0], tags)];
    map(&nodes, &[(10, vec![1, 4, 2], "highway=primary"), (11, vec![2, 3, 1], "highway=primary")], "1,2")
}

#[test]
fn a_barrier_stops_cars_unless_it_lets_them_through() {
    for (tags, expected) in [
        ("barrier=bollard", ROUND),
        ("barrier=bollard,motor_vehicle=yes", DIRECT),
        ("barrier=gate", DIRECT),
        ("barrier=gate,access=private", ROUND),
    ] {
        assert_eq!(with_node(tags).import(&[]).routes(), [expected], "{tags}");
    }
}

/// The way round takes four minutes more, which are worth 1.33.
#[test]
fn a_toll_is_paid_if_it_is_worth_the_time() {
    for (files, expected) in [
        (block("toll=yes,charge=1.20 EUR"), DIRECT),
        (block("toll=yes,charge=1.50 EUR"), ROUND),
        (block("toll=yes,charge=9 EUR/hgv; 1 EUR/motorcar"), DIRECT),
        (block("toll=yes,charge=2 EUR/motorcar/km"), ROUND),
        (block("toll=yes,toll:motorcar=no,charge=9 EUR"), DIRECT),
        (with_node("barrier=toll_booth,charge=2 USD"), ROUND),
    ] {
        assert_eq!(files.import(&[]).routes(), [expected]);
    }
    assert!(block("toll=yes").import(&[]).has_note("tolls with no price"));
    assert!(!block("toll:hgv=yes").import(&[]).has_note("tolls"));
}

#[test]
fn each_class_keeps_to_its_own_roads() {
    for (tags, expected) in [
        ("hgv=no", [DIRECT, ROUND, DIRECT]),
        ("maxweight=3.5", [DIRECT, ROUND, DIRECT]),
        ("motor_vehicle=no,hgv=designated", [ROUND, DIRECT, ROUND]),
        ("hov=designated", [ROUND, ROUND, DIRECT]),
        ("access=no,hov=designated,hov:minimum=3", [ROUND; 3]),
        ("toll:hgv=yes,charge=9 EUR/hgv", [DIRECT, ROUND, DIRECT]),
        ("hgv:conditional=no @ (Su)", [DIRECT, ROUND, DIRECT]),
    ] {
        let demand = "origin,destination,depart,trip_mode\n1,2,07:00,car\n1,2,07:20,truck\n1,2,07:40,hov2\n";
        let trips = block(tags).with("demand.csv", demand).import(&["--day", "sunday"]).run("");
        assert_eq!(Vec::from_iter(trips.iter().map(|trip| &trip.route)), expected, "{tags}");
    }
}

#[test]
fn a_narrower_tag_overrules_only_what_it_speaks_of() {
    for (tags, day, expected) in [
        ("motor_vehicle=no,motor_vehicle:conditional=delivery @ (06:00-11:00)", "monday", ROUND),
        ("motor_vehicle=no,motor_vehicle:conditional=perhaps @ (06:00-11:00)", "monday", ROUND),
        ("oneway=-1,oneway:conditional=perhaps @ (06:00-11:00)", "monday", ROUND),
        ("motor_vehicle:conditional=no @ (06:00-19:00; PH off)", "holiday", DIRECT),
        ("motor_vehicle:conditional=no @ (06:00-19:00; PH off)", "sunday", ROUND),
        ("motor_vehicle:conditional=no @ (PH)", "holiday", ROUND),
        ("oneway=yes,lanes=2,hov=designated,hov:lanes=designated|yes", "monday", DIRECT),
        ("oneway=yes,lanes=2,hov=designated,lanes:hov=1", "monday", DIRECT),
        ("oneway=yes,lanes=2,hov=designated,lanes:hov=2", "monday", ROUND),
    ] {
        assert_eq!(block(tags).import(&["--day", day]).routes(), [expected], "{tags}");
    }
    let trucks = block("maxweight:conditional=3.5 @ (06:00-09:00)").with("demand.csv", "o,d,truck\n1,2,1\n");
    assert_eq!(trucks.import(&[]).routes(), [ROUND]);
}

#[test]
fn a_charge_is_paid_once_by_those_whom_it_is_for() {
    for (tags, both_ways) in [
        ("toll:forward=yes,toll:backward=no,charge=3 USD", 3.0),
        ("toll:forward=yes,charge:forward=3 USD", 3.0),
        ("toll:conditional=yes @ (16:00-19:00),charge=3 USD", 0.0),
        ("toll:conditional=yes @ (06:00-09:00),charge=3 USD", 6.0),
        ("toll:hgv=yes,charge=3 USD", 0.0),
        ("toll:hgv=yes,charge=3 EUR/motorcar; 9 EUR/hgv", 6.0),
        ("toll:forward=yes,charge=3 EUR/motorcar", 3.0),
        ("charge=Rs.50", 100.0),
        ("charge=$.50", 1.0),
    ] {
        assert_eq!(block(tags).import(&["--vot", "20"]).tolls("07:00"), [both_ways], "{tags}");
    }
    for point in ["barrier=toll_booth", "highway=toll_gantry"] {
        let import = with_node(&format!("{point},charge=2,direction=forward")).import(&[]);
        assert_eq!(import.tolls("07:00"), [2.0], "{point}");
    }

    let (street, toll) = ("highway=primary", "highway=primary,oneway=yes,toll=yes,charge=3 EUR");
    for booth in ["", "barrier=toll_booth,charge=3 EUR"] {
        let places =
            [[0.0, 0.0], [500.0, 0.0], [1500.0, 0.0], [2000.0, 0.0], [1000.0, -20.0], [1000.0, 20.0]];
        let nodes = Vec::from_iter(
            (1..).zip(places).map(|(id, place)| (id, place, if id == 2 { booth } else { "" })),
        );
        let ways = [
            (10, vec![1, 2], street),
            (11, vec![2, 5], toll),
            (12, vec![5, 3], toll),
            (13, vec![3, 6, 2], toll),
            (14, vec![3, 4], street),
            (15, vec![1, 5], "highway=primary,oneway=yes"),
        ];
        let import = map(&nodes, &ways, "1,4").import(&[]);
        for route in ["10-1 11-1 12-1 14-1", "14-1r 13-1 10-1r", "15-1 12-1 14-1"] {
            assert_eq!(paid(&import, route), 3.0, "{booth}: {route}");
        }
        for street in ["10-1", "10-1r", "14-1", "14-1r", "15-1"] {
            assert_eq!(paid(&import, street), 0.0, "{booth}: {street}");
        }
    }
}

#[test]
fn neither_a_bend_nor_a_free_ramp_adds_a_charge() {
    let nodes =
        [(1, [0.0, 0.0], ""), (2, [500.0, 1500.0], ""), (3, [1000.0, 0.0], ""), (4, [2000.0, 0.0], "")];
    let toll = "highway=primary,oneway=yes,toll=yes,charge=3 EUR";
    let ways = [
        (10, vec![1, 2], toll),
        (11, vec![2, 3], toll),
        (12, vec![3, 4], toll),
        (13, vec![4, 1], "highway=primary,oneway=yes"),
        (14, vec![1, 3], "highway=primary,oneway=yes,toll=no"),
    ];
    for ways in [&ways[..4], &ways[..]] {
        assert_eq!(paid(&map(&nodes, ways, "1,4").import(&[]), "10-1 11-1 12-1 13-1"), 3.0);
        assert_eq!(paid(&map(&nodes, ways, "1,4").import(&[]), "13-1"), 0.0);
    }
    assert_eq!(paid(&map(&nodes, &ways, "1,4").import(&[]), "13-1 14-1"), 0.0);
}

fn paid(import: &Import, route: &str) -> f64 {
    let (rulebook, labels) = (Rulebook::new(import.rules()), import.labels());
    let number = |id| labels.links.iter().position(|link| link.id == id).unwrap() as u32;
    let links = Vec::from_iter(route.split(' ').map(number));
    let toll = |step| rulebook.entry(&links[..step], links[step], 0, at("07:00"), 0).toll;
    (0..links.len()).map(toll).sum::<u64>() as f64 / MONEY_PARTS
}

/// A ring with chords, whose nodes lie anywhere. The oracle counts the runs of one price along each driven route.
#[test]
fn each_passage_of_a_drawn_toll_road_pays_once() {
    for seed in 0..30 {
        let draw = |of: i64, choices: u64| mix(mix(seed) ^ of as u64) % choices;
        let nodes = Vec::from_iter((1..=8).map(|id| (id, [id, 10 + id].map(|of| draw(of, 5000) as f64), "")));
        let cents = |way: i64| [0, 0, 3, 3, 3, 7][draw(100 + way, 6) as usize];
        let tags = Vec::from_iter((0..14).map(|way| {
            let toll = if cents(way) > 0 { format!("yes,charge=0.0{} EUR", cents(way)) } else { "no".into() };
            let more =
                ["", ",oneway=yes", ",maxspeed:conditional=30 @ (07:20-07:40)"][draw(200 + way, 3) as usize];
            format!("highway=primary,toll={toll}{more}")
        }));
        let ends = |way: i64| vec![1 + way % 8, 1 + (way + if way < 8 { 1 } else { 3 }) % 8];
        let ways =
            Vec::from_iter((0..14).map(|way| (10 + way as u64, ends(way), tags[way as usize].as_str())));
        let pairs =
            (0..64).filter(|it| it / 8 != it % 8).map(|it| format!("{},{},1\n", 1 + it / 8, 1 + it % 8));
        let demand = format!("origin,destination,trips\n{}", String::from_iter(pairs));
        let import = map(&nodes, &ways, "").with("demand.csv", demand).import(&[]);
        for trip in import.run("") {
            let mut prices =
                Vec::from_iter(trip.route.split(' ').map(|id| cents(id[..2].parse::<i64>().unwrap() - 10)));
            prices.dedup();
            let cents = (100.0 * paid(&import, &trip.route)).round() as u64;
            assert_eq!(cents, prices.iter().sum::<u64>(), "{seed}: {}", trip.route);
        }
    }
}

#[test]
fn a_maps_zones_have_the_decimal_mark() {
    let files = block("").with("zone.csv", "zone_id;longitude;latitude\n1;10.001;60.002\n2;10.017;60.001\n");
    let files = files.edit("demand.csv", "1,2,1", "1,2,20");
    assert!(files.refusal(&[]).contains("--decimal-mark"));
    assert!(files.import(&["--decimal-mark", "point"]).summary.trips > 0);
}

#[test]
fn a_piece_without_a_price_does_not_cut_a_toll_road_in_two() {
    let nodes = Vec::from_iter((1..=7).map(|id| (id, [500.0 * id as f64, 300.0 * (id / 7) as f64], "")));
    let (priced, unpriced) = ("highway=primary,toll=yes,charge=3 EUR", "highway=primary,toll=yes");
    for side_road in ["highway=primary", unpriced] {
        for (middle, through) in [(unpriced, 3.0), ("highway=primary,toll=no", 6.0)] {
            let tags = [priced, middle, middle, priced, unpriced];
            let mut ways =
                Vec::from_iter((1..).zip(tags).map(|(at, tags)| (9 + at as u64, vec![at, at + 1], tags)));
            ways.push((15, vec![7, 2], side_road));
            let import = map(&nodes, &ways, "1,6").import(&[]);
            for (route, due) in [
                ("10-1 11-1 12-1 13-1 14-1", through),
                ("14-1r 13-1r 12-1r 11-1r 10-1r", through),
                ("15-1 11-1 12-1 13-1", 3.0),
                ("14-1", 0.0),
                ("15-1", 0.0),
            ] {
                assert_eq!(paid(&import, route), due, "{side_road}; {middle}: {route}");
            }
        }
    }
}

#[test]
fn the_mean_occupancy_of_all_cars_makes_no_car_pool_of_them() {
    let table = "[[table]]\nfile = 'demand.csv'\nclass = 'car'\noccupancy = 2.1";
    assert_eq!(block("hov=designated").with("demand.toml", table).import(&[]).routes(), [ROUND]);
}
