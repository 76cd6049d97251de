//! Demand as it comes: lists of trips, matrices in text, and rows with their own periods and modes.

use crate::gmns::town;
use crate::gmns_dialects::path4gmns;
use crate::rig::{Files, at};

fn with(demand: &str) -> Files {
    town().with("demand.csv", demand)
}

fn hours(files: &Files, arguments: &[&str]) -> Vec<u64> {
    files.import(arguments).run("").iter().map(|trip| trip.depart / at("01:00")).collect()
}

#[test]
fn the_usual_headings_and_matrices_give_the_same_trips() {
    let expected = with("origin,destination,trips\nA,D,3\nB,D,2\nA,B,1\n").import(&[]).run("");
    for demand in [
        "I,J,TRIPS\nA,D,3\nB,D,2\nA,B,1\n",
        ",otaz,dtaz,value,time\n0,A,D,3,4.5\n1,B,D,2,9\n2,A,B,1,2\n",
        "From;To;Flow\nA;D;3\nB;D;2\nA;B;1\n",
        ",A,B,C,D\nA,0,1,0,3\nB,0,0,0,2\nC,,,,\nD,-,-,-,-\n",
        "Trips in 2030\nO\\D;A;B;C;D;Total\nA;0;1,0;0;3;4\nB;0;0;0;2;2\nTotal;0;1;0;5;6\n",
    ] {
        assert_eq!(with(demand).import(&[]).run(""), expected, "{demand}");
    }
}

#[test]
fn a_table_that_is_not_understood_is_refused() {
    for (demand, says) in [
        ("origin,destination,trips\n", "no trips"),
        ("origin,destination,amount\nA,D,3\n", "no column volume"),
        ("o,d,zeit,trips\nA,D,07:00,3\nA,D,16:00,3\n", "different times"),
        ("o,d,type,trips\nA,D,car,3\nA,D,transit,3\n", "different modes"),
        ("o,d,year,trips\nA,D,2020,3\nA,D,2045,4\n", "different cases"),
        ("o,d,agent_type,trips\nA,D,a,3\nA,D,t,4\n", "the mode `t`"),
        ("0,5,7\n4,0,2\n1,3,0\n", "no heading"),
        ("origin,destination,period,trips\nA,D,AM,3\nA,D,PM,3\n", "demand.csv:3: period is `pm`"),
        ("origin,destination,depart\nA,D,450\n", "--depart-unit"),
        ("origin,destination,depart,mode\nA,D,07:00,car\nA,D,07:00,3\n", "demand.csv:3: cannot tell"),
    ] {
        let said = with(demand).refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}

#[test]
fn each_row_leaves_in_its_own_period() {
    let rows = |headings, [early, late]: [&str; 2]| {
        with(&format!("o_zone_id,d_zone_id,{headings},volume\nA,D,{early},2\nA,D,{late},1\n"))
    };
    let list = "periods = {AM = '07:00-08:00', PM = '4pm-5pm'}\n[[table]]\nfile = 'demand.csv'\n";
    for files in [
        rows("time_period", ["0700_0800", "1600_1700"]),
        rows("start,end", ["7:00 AM,8:00 AM", "4:00 PM,5:00 PM"]),
        with("o,d,07:00-08:00,16:00-17:00\nA,D,2,1\n"),
        with("o,d,AM_trips,PM_trips,EV_trips,total\nA,D,2,1,,3\n").with("demand.toml", list),
        rows("start_time,end_time", ["0700,0800", "1600,1700"]),
        rows("start_hour,end_hour", ["7,8", "16,17"]),
        rows("hour", ["7", "16"]),
        rows("demand_period", ["AM", "pm"]).with("settings.yml", path4gmns("")),
        rows("period", ["AM", "PM"]).with("demand.toml", list),
    ] {
        assert_eq!(hours(&files, &[]), [7, 7, 16]);
        assert!(files.import(&[]).run("")[1].depart >= at("07:30"));
    }
}

#[test]
fn each_trip_of_a_list_leaves_at_its_own_time() {
    for (heading, time, arguments) in [
        ("depart", "07:30", &[][..]),
        ("departure_time", "2030-05-01T07:30:00", &[]),
        ("depart", "0730", &[]),
        ("depart", "7.5", &[]),
        ("depart", "27000", &[]),
        ("departure_time_in_min", "450", &[]),
        ("depart", "730", &["--depart-unit", "clock"]),
    ] {
        let trips = with(&format!("origin,destination,{heading}\nA,D,{time}\n")).import(arguments).run("");
        assert_eq!(trips[0].depart, at("07:30"), "{time}");
    }
}

#[test]
fn only_the_modes_that_are_driven_make_traffic() {
    let rows = [
        "7,DRIVEALONEFREE",
        "8,SHARED2FREE",
        "8,SHARED2FREE",
        "9,WALK_LOC",
        "9,DRIVE_LOC",
        "9,BIKE",
        "10,TAXI",
    ];
    let list = with(&format!("origin,destination,depart,trip_mode\nA,D,{}\n", rows.join("\nA,D,")));
    assert_eq!(hours(&list, &[]), [7, 8, 10]);
    assert_eq!(list.import(&[]).skipped(), ["other_mode,A,D,3,,"]);
    assert_eq!(hours(&list, &["--modes", "shared2free"]), [8]);
    assert!(list.refusal(&["--modes", "taxi,shared3"]).contains("`shared3` in --modes would have no effect"));
    for demand in [
        "o,d,mode,trips\nA,D,car,3\nA,D,truck,2\nA,D,bus,40\nA,D,car passenger,9\nA,D,walk,50\n",
        &format!("trip_id,trip_count,origin,destination,depart,trip_mode\n{}", "1,4,A,D,7,TAXI\n".repeat(5)),
        "o,d,car_trips,truck_trips,transit,total\nA,D,3,2,40,45\n",
    ] {
        assert_eq!(with(demand).import(&[]).summary.trips, 5, "{demand}");
    }
}

#[test]
fn a_mode_is_driven_only_if_all_its_words_say_so() {
    let beside_drivers =
        |mode| with(&format!("o,d,trip_mode_name,trips\nA,D,Vehicle driver,5\nA,D,{mode},2\n"));
    for (mode, expected) in [
        ("Vehicle passenger", 5),
        ("Car as passenger", 5),
        ("Car/van passenger", 5),
        ("auto_pass", 5),
        ("Passenger car", 7),
        ("light truck", 7),
        ("Passenger light vehicle", 7),
        ("Car with passenger", 7),
        ("Car EZ Pass", 7),
        ("Passenger in car", 5),
        ("Car (passenger)", 5),
        ("HOV2 passenger", 5),
        ("passenger veh", 7),
        ("pass. car", 7),
        ("Car without passengers", 7),
    ] {
        assert_eq!(beside_drivers(mode).import(&[]).summary.trips, expected, "{mode}");
    }
    for mode in ["Cable car", "DRIVE_LR", "drive_access", "Car driver/passenger"] {
        assert!(beside_drivers(mode).refusal(&[]).contains(mode));
    }
}

#[test]
fn a_mode_that_may_be_riders_or_their_vehicle_is_refused() {
    for mode in [
        "Carpool (2 passengers)",
        "Carpool two passengers",
        "HOV 3+ pax",
        "Passenger - car",
        "Passenger - truck",
    ] {
        let files = |heading| with(&format!("o,d,{heading},trips\nA,D,SOV,5\nA,D,{mode},2\n"));
        assert!(files("mode").refusal(&[]).contains(mode));
        assert!(files("how").refusal(&[]).contains("different modes"), "{mode}");
    }
}

#[test]
fn a_letter_in_brackets_may_name_a_class() {
    let files = |headings| with(&format!("o,d,Car,{headings}\nA,D,100,25,15\n"));
    for (headings, trips) in
        [("Truck (M),Truck (H)", 140), ("Truck (S),Truck (L)", 140), ("Truck,Truck (h)", 125)]
    {
        assert_eq!(files(headings).import(&[]).summary.trips, trips, "{headings}");
    }
    for headings in ["Van,Truck (H)", "Truck,Truck (H)", "truck (m),truck (h)"] {
        assert!(files(headings).refusal(&[]).contains("a unit or a class"), "{headings}");
    }
}

#[test]
fn what_are_no_further_vehicles_are_not_added() {
    assert!(with("o,d,mode,trips\nA,D,With car,5\nA,D,Without car,2\n").refusal(&[]).contains("Without car"));
    for (table, trips) in [
        ("Car (driver),Car (passenger)\nA,D,14,4", 14),
        ("Car driver,Car (passenger)\nA,D,14,4", 14),
        ("SOV,Car (passenger)\nA,D,14,4", 14),
        ("Car (veh),Car (pax)\nA,D,14,20", 14),
        ("Car (persons),Car (vehicles)\nA,D,20,14", 14),
        ("person_trips,vehicle_trips\nA,D,20,14", 14),
        ("trips,car,transit\nA,D,20,14,6", 14),
        ("Car,Truck (M),Truck (H),Trucks\nA,D,100,25,15,40", 140),
        ("Car,Truck (medium),Truck (heavy),Truck (total)\nA,D,100,25,15,40", 140),
    ] {
        assert_eq!(with(&format!("o,d,{table}\n")).import(&[]).summary.trips, trips, "{table}");
    }
}

#[test]
fn lone_drivers_are_no_sum_of_car_pools() {
    let import = with("o,d,sov,hov2,hov3\nA,D,30,20,10\nA,B,20,5,15\n").import(&[]);
    assert!(import.summary.trips == 100 && import.has_note("subtotal"));
}

#[test]
fn no_trip_is_counted_twice() {
    for demand in [
        "o,d,SOV,HOV2,Total auto,Truck\nA,D,40,12,52,6\n",
        "o,d,SOV,HOV2,auto,Truck,All motor vehicles\nA,D,40,12,52,6,58\n",
        "o,d,Total auto,Total truck\nA,D,52,6\n",
        "o,d,auto,hov2,hov3\nA,D,40,12,6\n",
        "o,d,car,truck,car_km,auto_occupancy,truck %,car (min)\nA,D,52,6,104,1.2,10,9\n",
        "o,d,class,trips\nA,D,car,40\nA,D,truck,6\nA,D,total,46\nB,D,total,12\n",
        "o,d,07:00-08:00,08:00-09:00,Total cars\nA,D,52,6,58\n",
        "o,d,Trips (0700-1000)\nA,D,58\n",
        "o,d,Trips (O/D)\nA,D,58\n",
        "zone (hundreds),B,D\nA,0.5,0.08\n",
        "o,d,car_2045,truck_2045\nA,D,52,6\n",
    ] {
        assert_eq!(with(demand).import(&[]).summary.trips, 58, "{demand}");
    }
    for (demand, says) in [
        ("o,d,car_2025,car_2045\nA,D,5,7\n", "2025 and for 2045"),
        ("o,d,car_base,car_future\nA,D,5,7\n", "`car_base`"),
        ("o,d,forecast_year,trips\nA,D,2025,5\nA,D,2045,7\n", "different cases"),
        ("o,d,class,trips\nA,D,all,50\nA,D,truck,7\n", "not their sum"),
        ("o,d,purpose,trips\nA,D,work,5\nA,D,other,2\nA,D,Total,7\n", "their total"),
    ] {
        assert!(with(demand).refusal(&[]).contains(says), "{demand}");
    }
}

#[test]
fn no_trip_is_lost_to_a_word_of_its_heading() {
    for headings in [
        "light_truck,medium_truck,heavy_truck",
        "car_work,car_business,car_other",
        "hov2,hov3,hov4",
        "car,lgv,taxi",
        "Cars,Trucks (over 12 m),Vans (> 5.5 m)",
        "Cars (peak hour),Trucks (hour),Vans",
        "Car(s),Truck(s),Van(s)",
        "Cars (Option D),Trucks (scenario C),Vans",
        "Cars (LOS C),Trucks (level of service D),Vans",
        "Passenger vehicles,Trucks,Vans",
        "Passenger veh,Trucks,Vans",
        "All other vehicles,Truck,Van",
        "Car - all purposes,LGV,HGV",
        "Total cars,LGV,HGV",
    ] {
        let files = with(&format!("o,d,{headings}\nA,D,50,30,20\n"));
        assert_eq!(files.import(&["--period", "07:00-08:00"]).summary.trips, 100, "{headings}");
    }
    let purposes = |last| with(&format!("o,d,purpose,trips\nA,D,Work,5\nA,D,{last},2\n"));
    for last in ["All other", "All Saints"] {
        assert_eq!(purposes(last).import(&[]).summary.trips, 7, "{last}");
    }
    assert!(purposes("All purposes").refusal(&[]).contains("their total"));
}

#[test]
fn times_are_read_whole() {
    assert_eq!(hours(&with("o,d,period,trips\nA,D,4:00 PM - 6:00,2\n"), &[]), [16, 17]);
    assert!(with("o,d,start,end,trips\nA,D,0.2917,0.3333,9\n").refusal(&[]).contains("fractions of a day"));
    assert!(with("o,d,start,end,trips\nA,D,7,8,9\n").import(&[]).has_note("read as hours"));
    let weighted = with("o,d,depart,weight\nA,D,07:01,100\n").import(&[]);
    assert!(weighted.has_note("leave within 400 s") && weighted.run("")[99].depart > at("07:07"));
    let list =
        |key| format!("periods = {{PM = '16:00-17:00'}}\n[[table]]\nfile = 'demand.csv'\n{key} = 'pm'\n");
    let files = || with("o,d,am,pm\nA,D,2,1\n");
    assert_eq!(hours(&files().with("demand.toml", list("column")), &[]), [16]);
    assert!(
        files().with("demand.toml", list("matrix")).refusal(&[]).contains("`matrix` would have no effect")
    );
}

#[test]
fn rounding_keeps_every_period_origin_and_pair_within_one_trip() {
    let pairs = [["A", "B"], ["A", "C"], ["A", "D"], ["B", "D"], ["C", "D"]];
    for seed in 0..12 {
        // Half of the tables have the same fractions in every period.
        let volume = |hour: u64, pair: u64| {
            (tidewarp_model::hash::mix(1000 * seed + 10 * hour * (seed % 2) + pair) % 12) as f64 / 10.0
        };
        let cells = Vec::from_iter(
            (1..21).flat_map(|hour| (0..).zip(pairs).map(move |(at, pair)| (hour, pair, volume(hour, at)))),
        );
        let rows = cells.iter().map(|(hour, [o, d], trips)| format!("{o},{d},{hour},{trips}\n"));
        let trips = with(&format!("o,d,hour,trips\n{}", String::from_iter(rows))).import(&[]).run("");
        for (hour, pair, _) in &cells {
            for (is_timed, ends) in [(true, 0), (true, 1), (true, 2), (false, 0), (false, 1), (false, 2)] {
                let is_meant = |other: u64, zones: [&str; 2]| {
                    (!is_timed || other == *hour) && zones[..ends] == pair[..ends]
                };
                let given: f64 = cells.iter().filter(|it| is_meant(it.0, it.1)).map(|it| it.2).sum();
                let made = trips
                    .iter()
                    .filter(|it| is_meant(it.depart / at("01:00"), [&it.origin, &it.destination]))
                    .count();
                assert!(
                    (given - made as f64).abs() < 0.99,
                    "seed {seed}: {made} for {given}, around {hour} {pair:?}"
                );
            }
        }
    }
}

#[test]
fn the_figures_show_a_subtotal_whatever_it_is_called() {
    for seed in 0..20 {
        let rows = (0..).zip(["A,B", "A,D", "B,D"]).map(|(row, pair)| {
            let [x, y, z] = [0, 1, 2].map(|of| 10 + tidewarp_model::hash::mix(16 * seed + 4 * row + of) % 90);
            let sum = if seed % 2 == 0 { x + y } else { x + y + z };
            (format!("{pair},red,{x}\n{pair},green,{y}\n{pair},blue,{z}\n"), format!("{pair},grey,{sum}\n"))
        });
        let (clean, sums): (String, String) = rows.unzip();
        let trips = |more: &str| with(&format!("o,d,class,trips\n{more}{clean}")).import(&[]).summary.trips;
        assert_eq!(trips(&sums), trips(""), "{seed}");
    }
    for headings in [
        "car,light_truck,heavy_truck,commercial_trucks",
        "truck,sov,hov2,private_cars",
        "da,sr2,sr3,shared_ride",
    ] {
        assert_eq!(
            with(&format!("o,d,{headings}\nA,D,25,7,3,10\n")).import(&[]).summary.trips,
            35,
            "{headings}"
        );
    }
    assert!(with("o,d,light_truck,medium_truck,heavy_truck\nA,D,5,3,2\n").import(&[]).has_note("subtotal"));
    let both = |both| {
        with(&format!("o,d,period,trips\nA,D,07:00-08:00,10\nA,D,08:00-09:00,5\nA,D,07:00-09:00,{both}\n"))
    };
    assert_eq!(both(15).import(&[]).summary.trips, 15);
    assert!(both(20).refusal(&[]).contains("is not their sum"));
    let trips = |demand| with(demand).import(&[]).summary.trips;
    assert_eq!(
        trips("o,d,car,truck,bus,heavy_vehicles\nA,D,25,7,3,10\n"),
        trips("o,d,car,truck,bus\nA,D,25,7,3\n")
    );
}

#[test]
fn a_subtotal_may_be_missing_from_some_rows() {
    let import = |headings: &str, rows: &str| with(&format!("o,d,{headings}\n{rows}")).import(&[]);
    for headings in [
        "light_truck,heavy_truck,commercial_trucks",
        "car_work,car_other,car",
        "07:00-08:00,08:00-09:00,07:00-09:00",
    ] {
        for rows in [
            "A,B,20,10,30\nA,D,100,50,\nB,D,5,15,20\n",
            "A,B,20,10,30\nA,D,100,50,\nB,D,5,15,\n",
            "A,B,20,10,30\nA,D,,,150\nB,D,5,15,20\n",
        ] {
            assert_eq!(import(headings, rows).summary.trips, 200, "{headings}: {rows}");
        }
    }
    let rows = "A,B,red,20\nA,B,blue,10\nA,B,grey,30\nB,D,red,5\nB,D,blue,15\nB,D,grey,20\nA,D,red,150\n";
    assert_eq!(import("class,trips", rows).summary.trips, 200);
    let rare = import("class,trips", &format!("{rows}A,C,red,1\nC,D,red,1\n"));
    assert!(rare.summary.trips == 202 && rare.has_note("subtotal"));
}

#[test]
fn each_column_is_held_to_its_own_unit() {
    let files = |pm: &str| {
        let list = format!("periods = {{AM = '07:00-08:00', PM = '{pm}'}}\n[[table]]\nfile = 'demand.csv'\n");
        with("o,d,am (veh/h),pm (veh/15 min)\nA,D,40,10\n").with("demand.toml", list)
    };
    assert!(files("16:00-17:00").refusal(&[]).contains("for 1 h and for 0.25 h"));
    assert!(files("16:00-17:00").refusal(&["--demand-scale", "4"]).contains("no one scale"));
    assert_eq!(files("16:00-16:15").import(&[]).summary.trips, 50);
    assert!(with("o,d,car (veh/h),truck (veh/15 min)\nA,D,40,10\n").refusal(&[]).contains("no one scale"));
}

#[test]
fn a_subtotal_is_found_past_midnight_for_one_class_and_with_an_empty_part() {
    for (demand, trips) in [
        ("o,d,06:00-19:00,19:00-06:00,00:00-24:00\nA,D,37,5,42\n", 42),
        ("o,d,19:00-24:00,00:00-06:00,19:00-06:00\nA,D,37,5,42\n", 42),
        (
            "o,d,class,07:00-08:00,08:00-09:00,07:00-09:00\nA,D,car,10,5,15\nA,D,truck,,,2\nA,D,van,3,0,3\n",
            20,
        ),
        ("o,d,07:00-08:00,08:00-09:00,07:00-09:00\nA,D,10,5,15\nA,B,,,2\n", 17),
        (
            "o,d,class,07:00-08:00,08:00-09:00,07:00-09:00\nA,D,car,100,50,150\nA,D,truck,20,12,33\nA,D,van,20,0,21\n",
            202,
        ),
        ("o,d,class,07:00-08:00,08:00-09:00,07:00-09:00\nA,D,car,100,0,100\nA,D,truck,0,30,30\n", 130),
        ("o,d,sov,hov2,hov3,hov\nA,D,100,30,0,30\nA,B,100,10,0,10\n", 240),
        ("o,d,class,trips\nA,D,HOV2,30\nA,D,HOV3,0\nA,D,HOV,30\n", 30),
        ("o,d,truck,bus,heavy vehicles\nA,D,30,0,30\n", 30),
        ("o,d,hov2,hov3,truck\nA,D,20,10,30\nA,B,5,15,20\nB,D,7,3,0\n", 110),
        ("o,d,car (veh/h),bike (trips/day)\nA,D,30,9\n", 30),
        ("o,d,car,truck,van\nA,D,30,30,0\n", 60),
        ("o,d,car,truck,transit\nA,D,30,10,20\nA,B,50,40,10\n", 130),
    ] {
        assert_eq!(with(demand).import(&[]).summary.trips, trips, "{demand}");
    }
    let peaks = with("o,d,07:00-09:00,16:00-18:00,00:00-24:00\nA,D,10,12,70\n");
    assert!(peaks.refusal(&[]).contains("is not their sum"));
}
