//! Days with a surprise. Two ways of saying one thing give one day, and its vehicles keep the law.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;

use super::{add_signals, each_case, network, write_table, write_turns};
use crate::fork::hours;
use crate::rig::Rig;

pub const LINKS: &str = "link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed";
pub const QUICK: &str = "--no-report --skim-minutes 0 --iterations 6";

pub fn link(from: &str, to: &str, metres: u32, capacity: u32, lanes: u32) -> String {
    format!("{from}-{to},{from},{to},{metres},{capacity},{lanes},60")
}

pub fn rows(rig: &Rig, out: &str, table: &str) -> Vec<BTreeMap<String, String>> {
    parse(&rig.ok(&format!("follow {out} --table {table}")))
}

fn parse(csv: &str) -> Vec<BTreeMap<String, String>> {
    let mut lines = csv.lines().map(|line| line.split(',').map(String::from));
    let headings = lines.next().unwrap();
    lines.map(|cells| headings.clone().zip(cells).collect()).collect()
}

/// Gives the time of all trips, and the diversions.
pub fn day(rig: &Rig, out: &str, project: &str, options: &str) -> [u64; 2] {
    rig.write("project.toml", project);
    let project = if project.is_empty() { "" } else { "--project project.toml" };
    let engine = if options.contains("--workers") { "" } else { "--sequential" };
    rig.ok(&format!("run study {project} {options} {engine} --no-report --out {out}"));
    ["travel_ms", "diversions"].map(|total| rig.summary(out).model[total].as_u64().unwrap())
}

/// Sixteen crossings with some one-way streets inside, and beside them a road from `X` to `Y` that nobody needs. Its study
/// is stopped early, so there is a gap to cash in. Gives the streets.
fn draw_town(dice: &mut Rng) -> (Rig, Vec<[u32; 2]>) {
    let (rig, mut streets) = (network(&[], &[]), Vec::new());
    for (node, step) in (0..16).flat_map(|node| [(node, 1), (node, 4)]) {
        let [along, across] = if step == 1 { [node % 4, node / 4] } else { [node / 4, node % 4] };
        let ways = if along == 1 && across % 3 != 0 && dice.bool() { 1 } else { 2 };
        streets
            .extend([[node, node + step], [node + step, node]].into_iter().take(ways).filter(|_| along < 3));
    }
    let nodes = (0..16).map(|node| format!("{node},{},{}", node % 4 * 900, node / 4 * 900));
    write_table(
        &rig,
        "node",
        "node_id,x_coord,y_coord",
        nodes.chain(["X,-900,0".into(), "Y,-1800,0".into()]),
    );
    let street = |[from, to]: &[u32; 2]| {
        let metres = if dice.u32(0..8) == 0 { dice.u32(20..60) } else { dice.u32(400..1500) };
        link(&from.to_string(), &to.to_string(), metres, dice.u32(700..1800), 1)
    };
    let aside = [link("0", "X", 900, 900, 1), link("X", "Y", 900, 900, 1)];
    write_table(&rig, "link", LINKS, Vec::from_iter(streets.iter().map(street).chain(aside)));
    let trips = (0..24).map(|row| {
        let (origin, (class, most)) =
            (dice.u32(0..16), if row % 4 == 0 { ("truck", 60) } else { ("car", 400) });
        format!("{origin},{},{class},{}", (origin + dice.u32(1..16)) % 16, dice.u32(20..most))
    });
    write_table(&rig, "demand", "o_node_id,d_node_id,class,volume", Vec::from_iter(trips));
    rig.import("--accept lengths,demand");
    rig.assign(QUICK, "study");
    (rig, streets)
}

/// So many streets, one after the other.
fn draw_run(dice: &mut Rng, streets: &[[u32; 2]], length: usize) -> Vec<String> {
    let first = dice.choice(streets);
    let next = |last: &&[u32; 2]| {
        dice.choice(Vec::from_iter(streets.iter().filter(|it| it[0] == last[1] && it[1] != last[0])))
    };
    std::iter::successors(first, next).take(length).map(|[from, to]| format!("{from}-{to}")).collect()
}

#[test]
fn a_day_depends_on_its_surprise_alone_however_that_is_given() {
    let diversions = each_case(0..12, |seed, dice| {
        let (rig, streets) = draw_town(dice);
        let closures = [(); 3].map(|()| {
            let (links, from) = (draw_run(dice, &streets, 1), dice.u32(10..30));
            format!("links={links:?},from='07:{from}',to='07:{}'", from + dice.u32(5..30))
        });
        let works =
            String::from_iter(closures.iter().map(|it| format!("[[close]]\n{}\n", it.replace(',', "\n"))));
        let incidents = closures.map(|it| format!("{{{it},capacity=0}}")).join(",");
        let (informed, some) = (format!("--informed {}%", dice.u32(30..=100)), draw_run(dice, &streets, 3));
        let evening = "from = '20:00'\nto = '22:00'";
        let irrelevant = format!(
            "[[toll]]\nlinks = {some:?}\nprice = 5\n{evening}\n\
             [[ban]]\nlinks = {some:?}\n{evening}\n\
             [[close]]\nlinks = ['X-Y']\nfrom = '07:33'\nto = '07:44'\n\
             [[change]]\nlinks = ['0-X']\nspeed_factor = 2\n\
             [[add]]\nid = 'new'\nfrom = 5\nto = 'Y'\nlength_m = 3000\nspeed_kph = 60\n{}",
            works.replace("'07:", "'19:")
        );
        let plain = day(&rig, "plain", &works, &informed);
        day(&rig, "irrelevant", &(works.clone() + &irrelevant), &informed);
        day(&rig, "incident", "", &format!("{informed} --set incident=[{incidents}]"));
        for (other, table) in
            ["irrelevant", "incident"].into_iter().flat_map(|it| [(it, "trips"), (it, "diversions")])
        {
            assert!(rows(&rig, other, table) == rows(&rig, "plain", table), "{seed}: {table} of {other}");
        }
        if seed % 4 == 0 {
            day(&rig, "shared", &works, &format!("{informed} --workers 3 --placement scatter"));
            rig.assert_results("shared", &rig.results("plain"));
        }
        let calm = day(&rig, "calm", "", &informed);
        println!("{seed}: {plain:?}, and {calm:?} with no surprise");
        [plain[1], calm[1]]
    });
    let [surprised, calm] = [0, 1].map(|case| diversions.iter().map(|it| it[case]).sum::<u64>());
    assert!(surprised > 200 * calm.max(1), "{surprised} and {calm}");
}

#[test]
fn nobody_breaks_a_new_ban_or_arrives_elsewhere() {
    each_case(100..116, |seed, dice| {
        let (rig, streets) = draw_town(dice);
        let bans = [1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 4, 4].map(|length| draw_run(dice, &streets, length));
        let table = |links: &Vec<String>| match links.len() {
            1 => format!("[[restrict]]\nlinks = {links:?}\nclasses = ['truck']\n"),
            _ => format!("[[ban]]\nlinks = {links:?}\n"),
        };
        let cut_off = dice.u32(0..16);
        let around =
            streets.iter().filter(|it| it.contains(&cut_off)).map(|[from, to]| format!("{from}-{to}"));
        let project = format!(
            "{}[[close]]\nlinks = {:?}\nfrom = '07:10'\nto = '07:30'\n\
             [[restrict]]\nlinks = {:?}\nclasses = ['car']\nfrom = '07:35'\nto = '07:50'\n",
            String::from_iter(bans.iter().map(table)),
            draw_run(dice, &streets, 2),
            Vec::from_iter(around)
        );
        let options = format!("--informed {}% --set output.tables=[trips,events]", seed % 3 * 50);
        let outcome = day(&rig, "day", &project, &options);
        let labels = |file: &str, key: &str, name: &str| {
            let all = parse(&std::fs::read_to_string(rig.path("day").join(file)).unwrap());
            BTreeMap::from_iter(all.iter().map(|row| (row[key].clone(), row[name].clone())))
        };
        let (ids, classes) =
            (labels("links.csv", "link", "link_id"), labels("classes.csv", "class", "class_name"));
        let (trips, mut driven) = (rows(&rig, "day", "trips"), BTreeMap::<_, Vec<_>>::new());
        for event in rows(&rig, "day", "events") {
            driven.entry(event["trip"].clone()).or_default().push(ids[&event["link"]].clone());
        }
        println!("{seed}: {outcome:?}");
        assert_eq!(rig.json("study/study.json")["trips"], trips.len(), "{seed}");
        assert_eq!(rig.summary("day").model["bans_broken"], 0, "{seed}");
        for trip in trips {
            let route = driven.remove(&trip["trip"]).unwrap_or_default();
            for ban in bans.iter().filter(|ban| ban.len() > 1 || classes[&trip["class"]] == "truck") {
                assert!(!route.windows(ban.len()).any(|run| run == ban), "{seed}: {route:?} breaks {ban:?}");
            }
            assert!(trip["finished"] == "false" || trip["lp"] == trip["destination"], "{seed}: {trip:?}");
        }
        if seed % 4 == 0 {
            day(&rig, "shared", &project, &format!("{options} --workers 3 --placement scatter"));
            rig.assert_results("shared", &rig.results("day"));
        }
    });
}

/// Links of two lanes with their metres, and trips from `A` to `E`. Gives the study's vehicle-hours too.
pub fn studied(links: &[(&str, u32)], trips: u32) -> (Rig, f64) {
    let rig = network(&[], &[]);
    let nodes = BTreeSet::from_iter(links.iter().flat_map(|(id, _)| id.chars().map(String::from)));
    write_table(&rig, "node", "node_id", nodes);
    write_table(
        &rig,
        "link",
        LINKS,
        links.iter().map(|(id, metres)| link(&id[..1], &id[1..], *metres, 1800, 2)),
    );
    write_table(&rig, "demand", "o_node_id,d_node_id,volume", [format!("A,E,{trips}")]);
    rig.import("--accept demand");
    let usual = hours(&rig.assign(QUICK, "study"));
    (rig, usual)
}

#[test]
fn nobody_goes_round_a_closure_into_a_jam_that_is_in_the_news() {
    let at_the_origin = [("AD", 4000), ("DE", 2000), ("AR", 4000), ("RD", 600)];
    let further_on = [("AB", 3000), ("BD", 4000), ("DE", 2000), ("BR", 4000), ("RD", 600)];
    for (links, shut) in [(&at_the_origin[..], "A-D"), (&further_on, "B-D")] {
        let (rig, _) = studied(links, 1500);
        let works = format!(
            "[[close]]\nlinks = ['{shut}']\nfrom = '07:10'\nto = '07:40'\n[[change]]\nlinks = ['R-D']\ncapacity = 300"
        );
        day(&rig, "day", &works, "--informed 100%");
        let diverted = rig.summary("day").rows["diversions"];
        // The way round lets 150 through before the link opens, of the 750 who come. Another 140 have set out
        // before the first reach its end and their queue is heard of.
        assert!((100..290).contains(&diverted), "{shut}: {diverted}");
    }
}

#[test]
fn drivers_who_stand_in_a_queue_hear_of_a_closure() {
    let links = [("AB", 9000), ("BC", 40), ("CD", 4000), ("DE", 2000), ("BR", 2500), ("RD", 2500)];
    let (rig, _) = studied(&links, 2000);
    let works = "[[change]]\nlinks = ['A-B']\ncapacity = 1200\n[[close]]\nlinks = ['C-D']\nfrom = '07:50'";
    day(&rig, "day", works, "--informed 100%");
    // The 80 who are on the link are caught, and the few that fit on the one before it.
    let arrived = rig.summary("day").model["trips_finished"].as_u64().unwrap();
    assert!(arrived > 1900, "{arrived}");
}

#[test]
fn a_new_speed_counts_on_a_road_that_had_a_queue() {
    let links =
        [("AB", 2000, 3600), ("BE", 14000, 3600), ("BR", 500, 1800), ("SR", 500, 1800), ("RE", 16000, 900)];
    let rig = network(&links, &[("AE", 40), ("SE", 930)]);
    rig.import("--accept demand");
    rig.assign(QUICK, "study");
    assert_eq!(day(&rig, "day", "[[change]]\nlinks = ['RE']\nspeed_factor = 8", "--informed 100%")[1], 40);
}

/// Those of a day with no surprise, on roads with a signal at `X`. Each of its two movements has a phase, with its green.
pub fn diversions_at_a_signal(rig: &Rig, movements: [&str; 2], [first, second]: [u32; 2]) -> u64 {
    let heading = "mvmt_id,node_id,ib_link_id,ob_link_id,type,start_ib_lane,end_ib_lane";
    write_table(rig, "movement", heading, [format!("1,X,{}\n2,X,{}", movements[0], movements[1])]);
    let phases = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,ring,barrier,position";
    for (name, heading, rows) in [
        (
            "signal_timing_plan",
            "timing_plan_id,controller_id,cycle_length",
            format!("1,1,{}", first + second + 10),
        ),
        ("signal_timing_phase", phases, format!("1,1,2,{first},5,1,1,1\n2,1,4,{second},5,1,2,1")),
        ("signal_phase_mvmt", "signal_phase_mvmt_id,timing_phase_id,mvmt_id", "1,1,1\n2,2,2".into()),
    ] {
        write_table(rig, name, heading, [rows]);
    }
    rig.import("--accept demand");
    rig.assign(QUICK, "study");
    day(rig, "day", "", "--informed 100%")[1]
}

#[test]
fn the_usual_wait_at_a_long_red_is_no_news() {
    let links =
        [("AB", 2000), ("BX", 2000), ("XE", 2000), ("BR", 2550), ("RE", 2550), ("SX", 900), ("XN", 900)];
    let rig = network(&links.map(|(id, metres)| (id, metres, 3600)), &[("AE", 600), ("SN", 600)]);
    assert_eq!(diversions_at_a_signal(&rig, ["BX,XE,thru,1,1", "SX,XN,thru,1,1"], [50, 120]), 0);
}

#[test]
fn nor_is_the_usual_queue_for_an_arrow() {
    let links = [("AB", 2000), ("BX", 2000), ("XE", 2000), ("XN", 800), ("BN", 4000)];
    let rig = network(&links.map(|(id, metres)| (id, metres, 0)), &[("AE", 360), ("AN", 1500)]);
    write_table(&rig, "link", LINKS, links.map(|(id, metres)| link(&id[..1], &id[1..], metres, 1800, 3)));
    assert_eq!(diversions_at_a_signal(&rig, ["B-X,X-E,left,1,1", "B-X,X-N,thru,2,3"], [15, 65]), 0);
}

#[test]
fn nor_does_through_traffic_go_round_it() {
    [180, 260].into_iter().for_each(|turning| drop(check_through_traffic_stays(turning)));
}

#[test]
fn a_new_queue_at_an_arrow_sends_no_through_traffic_round() {
    let plan = "[[signal]]\nnode = 'X'\ncycle = 90\ngreens = [\n\
                { from = ['B-X'], to = ['X-N'], start = 0, length = 70 },\n\
                { from = ['B-X'], to = ['X-E'], start = 75, length = 4 }]";
    for rig in [180, 260].map(check_through_traffic_stays) {
        assert_eq!(day(&rig, "shortened", plan, "--informed 100%")[1], 0, "through traffic went round");
    }
}

fn check_through_traffic_stays(turning: u32) -> Rig {
    let links = [("AB", 1000), ("BX", 2000), ("XE", 1000), ("XN", 1000), ("BN", 3600)];
    let rig = network(&links.map(|(id, metres)| (id, metres, 0)), &[("AE", turning), ("AN", 1500)]);
    write_table(&rig, "link", LINKS, links.map(|(id, metres)| link(&id[..1], &id[1..], metres, 1800, 3)));
    assert_eq!(diversions_at_a_signal(&rig, ["B-X,X-N,thru,,", "B-X,X-E,thru,,"], [70, 10]), 0);
    rig
}

#[test]
fn a_green_wave_that_turns_red_is_news() {
    let blocks = ["B1", "12", "23", "34", "45", "56", "67", "78"];
    let others = [("AB", 1000), ("8E", 1500), ("BR", 7250), ("RE", 7250)];
    let links =
        Vec::from_iter(blocks.map(|id| (id, 1500)).into_iter().chain(others).map(|(id, m)| (id, m, 3600)));
    let rig = network(&links, &[("AE", 400)]);
    let turns = ["B12", "123", "234", "345", "456", "567", "678", "78E"];
    write_turns(&rig, &turns);
    add_signals(&rig, 40, &Vec::from_iter(turns.chunks(1).map(|turn| [turn, &[]])));
    rig.import("--accept demand");
    rig.assign(QUICK, "study");
    let plan = |(id, node): (&&str, u32)| {
        let greens = format!("[{{ from = ['{id}'], start = 0, length = 40 }}]");
        format!("[[signal]]\nnode = '{node}'\ncycle = 90\noffset = {}\ngreens = {greens}\n", node * 45 % 90)
    };
    let [_, diverted] =
        day(&rig, "day", &String::from_iter(blocks.iter().zip(1..).map(plan)), "--informed 100%");
    assert!(diverted > 350, "{diverted}");
}

#[test]
fn being_informed_gains_nothing_at_the_studys_own_closure() {
    let rig =
        network(&[("AX", 4000, 3600), ("XD", 2000, 3600), ("XN", 800, 3600)], &[("AD", 300), ("AN", 900)]);
    rig.import("");
    rig.assign(
        &format!("{QUICK} --set incident=[{{links=['XD'],from='07:10',to='07:30',capacity=0}}]"),
        "study",
    );
    assert_eq!(day(&rig, "everyone", "", "--informed 100%"), day(&rig, "nobody", "", ""));
}

#[test]
fn a_links_second_closure_is_a_surprise_too() {
    let (rig, _) = studied(&[("AB", 2000), ("BE", 4000), ("BR", 2500), ("RE", 2500)], 600);
    let works = |hour| format!("[[close]]\nlinks = ['B-E']\nfrom = '0{hour}:10'\nto = '0{hour}:40'\n");
    let once = day(&rig, "once", &works(7), "--informed 100%");
    assert_eq!(day(&rig, "twice", &(works(5) + &works(7)), "--informed 100%"), once);
}

#[test]
fn a_closure_that_outlasts_the_day_is_one_for_good() {
    let (rig, usual) = studied(&[("AB", 2000), ("BE", 4000), ("BR", 2500), ("RE", 2500)], 600);
    for (out, to) in [("open", ""), ("midnight", "to = '24:00'"), ("nearly", "to = '23:59'")] {
        let [travel_ms, diverted] = day(&rig, out, &format!("[[close]]\nlinks = ['B-E']\n{to}"), "");
        assert!(
            diverted == 600 && (travel_ms as f64 / 3.6e6 - usual - 10.0).abs() < 0.1,
            "{to}: {travel_ms}"
        );
    }
}

/// From `A` by a fork at `M0` to `E`. The main road has so many links, and the way round is by `R`. Gives the time of all trips.
fn corridor(first_m: u32, pieces: u32, round_m: u32, trips: u32) -> (Rig, u64) {
    let (rig, blocks) = (network(&[], &[]), Vec::from_iter((0..=pieces).map(|node| format!("M{node}"))));
    write_table(
        &rig,
        "node",
        "node_id",
        blocks.iter().cloned().chain(["A", "D", "E", "R"].map(String::from)),
    );
    let main = blocks.windows(2).map(|ends| (&*ends[0], &*ends[1], 4000 / pieces));
    let ends = [("A", "M0", first_m), (&blocks[pieces as usize], "D", 50), ("D", "E", 2000)];
    let all = main.chain(ends).chain([("M0", "R", round_m / 2), ("R", "D", round_m / 2)]);
    write_table(&rig, "link", LINKS, all.map(|(from, to, metres)| link(from, to, metres, 1800, 2)));
    write_table(&rig, "demand", "o_node_id,d_node_id,volume", [format!("A,E,{trips}")]);
    rig.import("");
    rig.assign(QUICK, "study");
    let [usual_ms, _] = day(&rig, "usual", "", "");
    (rig, usual_ms)
}

#[test]
fn where_a_roads_nodes_are_hardly_matters() {
    each_case(0..8, |seed, dice| {
        let (round_m, trips) = (dice.u32(5000..8000), dice.u32(2200..3200));
        let works = format!("[[change]]\nlinks = ['LAST-D']\ncapacity_factor = 0.{}\n", dice.u32(2..6));
        let costs_ms = [(2000, 1), (2000, 4), (2000, dice.choice([20, 40, 80]).unwrap()), (30, 10)].map(
            |(first_m, pieces)| {
                let (rig, usual_ms) = corridor(first_m, pieces, round_m, trips);
                day(&rig, "day", &works.replace("LAST", &format!("M{pieces}")), "--informed 100%")[0]
                    - usual_ms
            },
        );
        println!("{seed}: {:?} hours", costs_ms.map(|ms| ms / 3_600_000));
        assert!(costs_ms.iter().all(|ms| ms.abs_diff(costs_ms[0]) < costs_ms[0] / 4), "{seed}: {costs_ms:?}");
    });
}
