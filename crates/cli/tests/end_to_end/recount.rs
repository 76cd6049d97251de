//! The figures of `measure` and `link_stats` against a recount from `events` and `trips`, on drawn towns.

use std::collections::{BTreeMap, HashMap};
use std::fs;

use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use fastrand::Rng;
use tidewarp_report::numbers;

use crate::rig::Rig;

const HOUR: i64 = 3_600_000;
const START: i64 = 7 * HOUR;
/// Each is named for its two nodes. They make a tree, so a trip's ends give its route.
const LINKS: [&str; 7] = ["12", "23", "83", "34", "35", "46", "47"];
const ROUTES: [&str; 5] = ["12346", "12347", "1235", "8346", "347"];

struct Town {
    rig: Rig,
    /// By link: the time of free flow, and the cars an hour if those are the same all day.
    links: HashMap<&'static str, (i64, Option<f64>)>,
    end: i64,
    bin: i64,
    expansion: f64,
    truck: f64,
    /// On entering `47`.
    penalty: i64,
    /// How many times as long `46` takes.
    slowness: i64,
}

fn draw(seed: u64) -> Town {
    let (rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
    fs::create_dir(rig.path("files")).unwrap();
    let table = |name: &str, text: String| rig.write(&format!("files/{name}"), &text);
    table("config.csv", "long_length,speed,crs\nmeter,kph,3857\n".into());
    let nodes =
        String::from_iter((1..=8).map(|node| format!("{node},{},{}\n", 500 * node, 300 * (node % 3))));
    table("node.csv", format!("node_id,x_coord,y_coord\n{nodes}"));
    let (mut rows, mut links) = (String::new(), HashMap::new());
    for id in LINKS {
        let (metres, lanes, capacity) = (100 * rng.i64(2..9), rng.i64(1..4), 100 * rng.i64(6..19));
        rows += &format!("{id},{},{},{metres},{lanes},{capacity},60\n", &id[..1], &id[1..]);
        links.insert(id, (60 * metres, (id != "46").then_some((lanes * capacity) as f64)));
    }
    table("link.csv", format!("link_id,from_node_id,to_node_id,length,lanes,capacity,free_speed\n{rows}"));
    let (penalty, slowness, truck) = (10 * rng.i64(0..3), rng.i64(1..4), [1.0, 2.5][rng.usize(..2)]);
    table("link_tod.csv", format!("link_id,time_day,free_speed\n46,11111111_0600_2000,{}\n", 60 / slowness));
    let turns = format!("1,3,23,34,0\n2,3,23,35,0\n3,3,83,34,0\n4,4,34,46,0\n5,4,34,47,{penalty}\n");
    table("movement.csv", format!("mvmt_id,node_id,ib_link_id,ob_link_id,penalty\n{turns}"));
    if rng.bool() {
        let hours = ["0000_2400", "0710_0740"][rng.usize(..2)];
        table(
            "signal_timing_plan.csv",
            format!("timing_plan_id,cycle_length,time_day\nday,90,11111111_{hours}\n"),
        );
        table(
            "signal_timing_phase.csv",
            "timing_phase_id,timing_plan_id,min_green\na,day,50\nb,day,40\n".into(),
        );
        table("signal_phase_mvmt.csv", "timing_phase_id,mvmt_id\na,1\nb,2\nb,3\n".into());
        ["23", "83"].into_iter().for_each(|id| links.get_mut(id).unwrap().1 = None);
    }
    let mut demand = String::new();
    for (class, size, most) in [("car", 1.0, 700), ("truck", truck, 120)] {
        let rows = ROUTES.map(|it| format!("{},{},{}\n", &it[..1], &it[it.len() - 1..], rng.u32(20..most)));
        table(&format!("{class}.csv"), format!("o_node_id,d_node_id,volume\n{}", rows.concat()));
        demand += &format!(
            "[[table]]\nfile = '{class}.csv'\nclass = '{class}'\npce = {size:?}\nperiod = '07:00-08:00'\n"
        );
    }
    table("demand.toml", demand);
    let expansion = [1.0, 1.0, 4.0][rng.usize(..3)];
    rig.ok(&format!("import gmns files --accept demand --sample {} --out roads", 1.0 / expansion));
    let (shut, minutes, bin) = (LINKS[rng.usize(..7)], rng.i64(40..200), [5, 15, 60][rng.usize(..3)]);
    links.get_mut(shut).unwrap().1 = None;
    let incident =
        format!("incident=[{{links=['{shut}'],from='07:15',to='07:{}',capacity=0}}]", rng.u32(16..55));
    let output = format!("output.bin={bin}m --set output.tables=[trips,link_stats,events]");
    let end = format!("end={:02}:{:02}", 7 + minutes / 60, minutes % 60);
    rig.ok(&format!(
        "run roads/scenario.toml --set {incident} --set {output} --set {end} --sequential --out run"
    ));
    let [end, bin, penalty] = [START + 60_000 * minutes, 60_000 * bin, 1000 * penalty];
    Town { rig, links, end, bin, expansion, truck, penalty, slowness }
}

/// A trip's time on a link, or waiting for it.
struct Passage {
    /// When it reached the link's end, or will. That is not known for a first link.
    arrived: Option<i64>,
    left: Option<i64>,
    delay: i64,
    cars: f64,
}

impl Town {
    fn rows<const N: usize>(&self, table: &str, columns: [&str; N]) -> Vec<[i64; N]> {
        let mut rows = Vec::new();
        for batch in
            self.rig.parts("run", table).iter().flat_map(|part| self.rig.batches(part.to_str().unwrap()))
        {
            let columns = columns.map(|name| match batch[name].as_primitive_opt::<UInt64Type>() {
                Some(wide) => wide.values().iter().map(|&number| number as i64).collect(),
                None => numbers(&batch, name).unwrap(),
            });
            rows.extend((0..batch.num_rows()).map(|row| columns.each_ref().map(|column| column[row])));
        }
        rows
    }

    fn passages(&self) -> HashMap<&'static str, Vec<Passage>> {
        let (mut times, mut passages) = (HashMap::<i64, Vec<i64>>::new(), HashMap::<_, Vec<_>>::new());
        for [time, trip] in self.rows("events", ["time", "trip"]) {
            times.entry(trip).or_default().push(time);
        }
        let nodes = self.rig.rows("run/intersections.csv");
        for [trip, origin, destination, depart, mut rest, class] in
            self.rows("trips", ["trip", "origin", "destination", "depart", "delay_ms", "class"])
        {
            let [from, to] = [origin, destination].map(|lp| &nodes[lp as usize][1]);
            let route = ROUTES.iter().find(|route| route.starts_with(from) && route.ends_with(to)).unwrap();
            let (mut entered, cars) = (depart, [1.0, self.truck][class as usize]);
            for place in 0..route.len() - 1 {
                let (id, left) =
                    (&route[place..place + 2], times.get(&trip).and_then(|it| it.get(place).copied()));
                let (free, slowness) = (self.links[id].0, if id == "46" { self.slowness } else { 1 });
                let moving = entered + if id == "47" { self.penalty } else { 0 };
                let (arrived, delay) = (
                    (place > 0).then_some(moving + slowness * free),
                    left.map_or(rest, |left| left - entered - free),
                );
                passages.entry(id).or_default().push(Passage { arrived, left, delay, cars });
                rest -= delay;
                let Some(left) = left else {
                    let so_far = self.end - entered - ((self.end - moving) / slowness).clamp(0, free);
                    assert!(
                        place == 0 || (delay - so_far).abs() <= 2,
                        "trip {trip} has {delay} ms for {so_far}"
                    );
                    break;
                };
                entered = left;
            }
            assert_eq!(rest, 0);
        }
        passages
    }

    /// The most of any hour that begins with a bin, and the share of that hour that the run covers.
    fn peak(&self, passages: &[Passage], weight: fn(&Passage) -> f64) -> (f64, f64) {
        let hours = (START..self.end).step_by(self.bin as usize).map(|from| {
            let within =
                passages.iter().filter(|it| it.left.is_some_and(|left| (from..from + HOUR).contains(&left)));
            (self.expansion * within.map(weight).sum::<f64>(), HOUR.min(self.end - from) as f64 / HOUR as f64)
        });
        hours.fold((0.0, 1.0), |most, hour| if hour.0 > most.0 { hour } else { most })
    }
}

fn most_standing(passages: &[Passage], from: i64, to: i64) -> i64 {
    let mut steps = BTreeMap::<i64, i64>::new();
    for Passage { arrived, left, .. } in passages {
        *steps.entry(arrived.unwrap().max(from)).or_default() += 1;
        *steps.entry(left.unwrap_or(i64::MAX).max(from)).or_default() -= 1;
    }
    steps.range(..to).fold((0, 0), |(now, most), (_, step)| (now + step, most.max(now + step))).1
}

fn check(seed: u64) {
    let town = draw(seed);
    let (rig, passages) = (&town.rig, town.passages());
    rig.ok("measure run --out measures");
    let (page, mut caused) = (rig.page("run"), 0.0);
    for (id, own) in &passages {
        let row = rig.measured("measures/links.csv", &format!(",{id},{},", &id[..1]));
        let (cars, hours) = town.peak(own, |it| it.cars);
        let volume = own.iter().filter(|it| it.left.is_some()).count() as f64;
        let delay = own.iter().map(|it| it.delay).sum::<i64>() as f64 / HOUR as f64;
        let figures = [
            ("volume", town.expansion * volume),
            ("delay_hours", town.expansion * delay),
            ("peak_hour_volume", town.peak(own, |_| 1.0).0),
        ];
        let load = town.links[id].1.map(|capacity| ("volume_over_capacity", cars / (capacity * hours)));
        for (heading, figure) in figures.into_iter().chain(load) {
            assert!(
                (row[heading] - figure).abs() < 0.003,
                "seed {seed}: {heading} of {id} is {figure}: {row:?}"
            );
        }
        // Waits of under a second at origins are not recorded.
        let listed = page["traffic"]["mornings"][0]["bottlenecks"].as_array().unwrap();
        let shown = listed
            .iter()
            .find(|it| it["name"]["id"] == *id)
            .map_or(0.0, |it| it["delay_ms"].as_f64().unwrap());
        assert!(
            (shown / HOUR as f64 - town.expansion * delay).abs() < 0.05,
            "seed {seed}: the page has {shown} ms for {id}"
        );
        caused += row["delay_hours_caused"];
    }
    let all = rig.measured("measures/classes.csv", "all,")["delay_hours"];
    assert!((caused - all).abs() < 0.01, "seed {seed}: links cause {caused} hours of {all}");

    let links = rig.rows("run/links.csv");
    for [time, link, said] in town.rows("link_stats", ["time", "link", "max_queue"]) {
        let id = links[link as usize][1].as_str();
        if passages[id].iter().all(|it| it.arrived.is_some()) {
            // Those that leave just as the bin begins may count too, and so may one that passes without a stop.
            let start = time - 1 - (time - 1 - START) % town.bin;
            let [least, most] = [start, start - 1].map(|from| most_standing(&passages[id], from, time));
            assert!(
                (least..=most + 1).contains(&said),
                "seed {seed}: {said} stood on {id} by {time}, for {least}"
            );
        }
    }
}

#[test]
fn every_figure_of_a_link_equals_a_recount() {
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || (first..40).step_by(4).for_each(check));
        }
    });
}
