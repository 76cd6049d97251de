//! The most specific statement wins, and defaults come last.

use rayon::prelude::*;
use tidewarp_model::hash::mix;

use crate::gmns::town;
use crate::rig::{Files, at};

/// Its ends in metres, and its lanes, capacity and speed.
type Segment = ([u64; 2], [Option<u64>; 3]);
const BRIDGE: [u64; 3] = [2, 1800, 36];

fn bridge() -> Files {
    town().edit("link.csv", "1800,1,auto", "1800,2,auto")
}

/// The bridge's capacity and seconds, unless it is refused.
fn imported(segments: &[Segment]) -> Option<[f64; 2]> {
    let row = |([start, end], figures): &Segment| {
        format!(
            "bridge,{start},{end},{}\n",
            figures.map(|it| it.map_or(String::new(), |it| it.to_string())).join(",")
        )
    };
    let text = format!(
        "link_id,start_lr,end_lr,lanes,capacity,free_speed\n{}",
        String::from_iter(segments.iter().map(row))
    );
    let links =
        bridge().with("segment.csv", text).try_import(&["--capacity-per", "lane"]).ok()?.text("links.csv");
    let fields = Vec::from_iter(links.lines().find(|line| line.contains("bridge")).unwrap().split(','));
    Some([fields[6].parse().unwrap(), fields[5].parse::<f64>().unwrap() / 1000.0])
}

fn metre_by_metre(segments: &[Segment]) -> Option<[f64; 2]> {
    let mut metres = Vec::new();
    for metre in 0..1000 {
        let [lanes, capacities, speeds] = [0, 1, 2].map(|figure| {
            let here = || {
                segments
                    .iter()
                    .filter(|([start, end], own)| (*start..*end).contains(&metre) && own[figure].is_some())
            };
            let innermost = here().filter(|(outer, _)| {
                !here().any(|(it, _)| it != outer && outer[0] <= it[0] && it[1] <= outer[1])
            });
            let stated = Vec::from_iter(
                innermost.filter_map(|(_, own)| own[figure]).filter(|&it| it != BRIDGE[figure]),
            );
            [stated.iter().min(), stated.iter().max()].map(|it| *it.unwrap_or(&BRIDGE[figure]))
        });
        metres.push((speeds[0] == speeds[1]).then_some([lanes[0], capacities[0], speeds[0]])?);
    }
    // Any lanes beyond the link's that do not run from end to end are for turning.
    let through = metres.iter().map(|it| it[0]).min()?.max(BRIDGE[0]);
    let capacity = metres.iter().map(|it| it[0].min(through) * it[1]).min()?;
    Some([capacity as f64, metres.iter().map(|it| 3.6 / it[2] as f64).sum()])
}

#[test]
fn segments_give_what_a_count_metre_by_metre_does_in_any_order_and_however_often() {
    (0..150_u64).into_par_iter().for_each(|seed| {
        let mut state = seed << 32;
        let mut draw = |below: u64| {
            state += 1;
            mix(state) % below
        };
        let segments = Vec::from_iter((0..1 + draw(4)).map(|_| {
            let start = draw(5).saturating_sub(1);
            let ends = [start, (start + 1 + draw(5)).min(4)].map(|quarter| 250 * quarter);
            let choices = [[1, 2, 3, 4], [900, 1200, 1800, 2000], [18, 18, 36, 72]];
            (ends, choices.map(|values| values.get(draw(7) as usize).copied()))
        }));
        // The same statements backwards, with a row for each figure, and then again.
        let single = |&(ends, own): &Segment| {
            [0, 1, 2].map(|kept| (ends, [0, 1, 2].map(|it| own[it].filter(|_| it == kept))))
        };
        let apart = Vec::from_iter(segments.iter().rev().flat_map(single));
        let expected = metre_by_metre(&segments);
        for rows in [[&apart[..], &segments].concat(), apart, segments] {
            let found = imported(&rows);
            let is_close = |(one, other): ([f64; 2], [f64; 2])| {
                (0..2).all(|it| (one[it] / other[it] - 1.0).abs() < 0.002)
            };
            assert!(
                found.zip(expected).map_or(found == expected, is_close),
                "seed {seed}: {found:?} for {expected:?} from {rows:?}"
            );
        }
    });
}

#[test]
fn a_lane_that_is_dropped_takes_only_its_own_capacity() {
    for (change, expected) in
        [("inner,0,", &[0.5][..]), ("inner,1,none", &[0.5]), ("pocket,0,", &[]), ("pocket,3,none", &[])]
    {
        let files = bridge()
            .with("lane.csv", "lane_id,link_id,lane_num\ninner,bridge,1\nouter,bridge,2\npocket,bridge,3\n")
            .with(
                "lane_tod.csv",
                format!("time_day,lane_id,lane_num,allowed_uses\n11111111_0600_1000,{change}\n"),
            );
        let held =
            files.import(&[]).rules().variations.into_iter().filter(|it| it.hours.contains(at("07:00")));
        assert_eq!(Vec::from_iter(held.map(|it| it.capacity)), expected, "{change}");
    }
}

fn tolled(headings: &str, prices: &str) -> Files {
    town().with("link.csv", format!("link_id,from_node_id,to_node_id,length,{headings}\nx,A,D,2,{prices}\n"))
}

#[test]
fn a_class_pays_the_toll_that_fits_it_best() {
    let demand = "o,d,class,trips\nA,D,commuter,1\nA,D,hov3,1\nA,D,truck,1\nA,D,van,1\n";
    for (headings, prices, expected) in [
        ("toll,toll_motorcycle", "3,0", [3.0; 4]),
        ("toll_car,toll_truck", "2,5", [2.0, 2.0, 5.0, 2.0]),
        ("toll,toll_car,toll_hov,toll_vans", "9,2,0,4", [2.0, 0.0, 9.0, 4.0]),
        ("toll_vans,toll_hov,toll_car,toll", "4,0,2,9", [2.0, 0.0, 9.0, 4.0]),
    ] {
        assert_eq!(
            tolled(headings, prices).with("demand.csv", demand).import(&[]).tolls("07:00"),
            expected,
            "{headings}"
        );
    }
    let timed = tolled("toll,toll_truck", "1,5")
        .with("link_tod.csv", "link_id,time_day,toll\nx,11111111_0600_1000,2\n");
    assert_eq!(timed.with("demand.csv", demand).import(&[]).tolls("07:00"), [2.0, 2.0, 5.0, 2.0]);
}

#[test]
fn a_period_has_the_tolls_of_its_own_number() {
    for periods in
        ["3,PM,1600_1800", "3,PM,1600_1800\n1,AM,0600_0900", "1,AM,0600_0900\n2,MD,1000_1500\n3,PM,1600_1800"]
    {
        let import = tolled("VDF_tollauto1,VDF_tollauto2,VDF_tollauto3", "1,2,4")
            .with("demand_period.csv", format!("demand_period_id,demand_period,time_period\n{periods}\n"))
            .with("demand_file_list.csv", "file_name,demand_period,mode_type\ndemand.csv,PM,auto\n")
            .import(&[]);
        assert!(import.tolls("17:00") == [4.0] && import.has_note("periods that have no trips"), "{periods}");
    }
}

#[test]
fn a_night_belongs_to_the_day_on_which_it_begins() {
    let files = tolled("toll", "0").with("link_tod.csv", "link_id,time_day,toll\nx,00000100_2200_0600,2\n");
    for (day, expected) in [("friday", [0.0, 2.0, 2.0, 0.0]), ("saturday", [2.0, 0.0, 0.0, 0.0])] {
        let import = files.import(&["--day", day]);
        assert_eq!(["05:00", "23:00", "29:00", "47:00"].map(|time| import.tolls(time)[0]), expected, "{day}");
    }
}

#[test]
fn a_tables_figures_reach_the_classes_of_its_rows() {
    let both = "o,d,mode,trips\nA,D,car,1\nA,D,truck,1\n";
    for (keys, demand, expected) in [
        ("vot = 15", both, "car Car 1 15, truck Truck 1 15"),
        ("pce = 2.5", "o,d,vehicle_type,trips\nA,D,truck,1\n", "truck Truck 2.5 20"),
        ("class = 'commuter'", both, "commuter Car 1 20, truck Truck 1 20"),
        ("column = 'truck'", "o,d,car,truck\nA,D,1,1\n", "truck Truck 1 20"),
        (
            "vot = 15\n[[table]]\nfile = 'more.csv'\nvot = 40",
            both,
            "car Car 1 15, car_v2 Car 1 40, truck Truck 1 15",
        ),
    ] {
        let files = town().with("demand.csv", demand).with("more.csv", "o,d,mode,trips\nA,D,car,1\n");
        let rules =
            files.with("demand.toml", format!("[[table]]\nfile = 'demand.csv'\n{keys}")).import(&[]).rules();
        let classes = rules
            .classes
            .iter()
            .map(|it| format!("{} {:?} {} {}", it.name, it.kind, it.size, it.money_an_hour()));
        assert_eq!(Vec::from_iter(classes).join(", "), expected);
    }
}

#[test]
fn a_rule_for_whole_days_ends_with_the_last_of_them() {
    let rows = "link_id,time_day,toll\nx,01111100_0000_2400,2\nx,00000100_0700_0900,5\n";
    let files = tolled("toll", "1").with("link_tod.csv", rows);
    for (day, expected) in [
        ("wednesday", [2.0; 3]),
        ("friday", [5.0, 2.0, 1.0]),
        ("saturday", [1.0; 3]),
        ("sunday", [1.0, 1.0, 2.0]),
    ] {
        let import = files.import(&["--day", day]);
        assert_eq!(["08:00", "23:00", "25:00"].map(|time| import.tolls(time)[0]), expected, "{day}");
    }
}

#[test]
fn a_lane_with_the_number_0_is_there_only_while_it_has_another() {
    for (rows, lanes) in
        [("\ninner,bridge,1\nouter,bridge,2", "2"), ("", "2"), ("\ninner,bridge,1\nouter,bridge,2", "")]
    {
        let import = bridge()
            .edit("link.csv", "1800,2,auto", &format!("1800,{lanes},auto"))
            .with("lane.csv", format!("lane_id,link_id,lane_num\nspare,bridge,0{rows}\n"))
            .with("lane_tod.csv", "time_day,lane_id,lane_num\n11111111_0600_1000,spare,3\n")
            .import(&["--capacity-per", "lane"]);
        let links = import.text("links.csv");
        let usual: f64 = links
            .lines()
            .find(|line| line.contains("bridge"))
            .unwrap()
            .split(',')
            .nth(6)
            .unwrap()
            .parse()
            .unwrap();
        let capacity = |time| {
            let held = import.rules().variations.into_iter().filter(|it| it.hours.contains(at(time)));
            (usual * held.map(|it| it.capacity).product::<f64>()).round()
        };
        assert_eq!(["07:00", "11:00"].map(capacity), [5400.0, 3600.0], "{rows}");
    }
}
