//! What is news on a day with a surprise, and who hears it.

use super::days::{LINKS, QUICK, day, diversions_at_a_signal, link, rows, studied};
use super::{each_case, network, write_table};

/// Each queue is there every day, and has a way round. The surprise is on a road that has nothing to do with it.
#[test]
fn a_usual_queue_is_no_news_in_the_whole_or_in_a_sample() {
    each_case(0..12, |seed, dice| {
        let links = [
            ("OF", 1000, 5400),
            ("FM", dice.u32(100..900), 5400),
            ("ME", 500, 5400),
            ("SM", 500, 3600),
            ("MD", 1500, dice.u32(500..800)),
            ("FD", dice.u32(5000..10_000), 1800),
            ("XY", 2000, 1800),
        ];
        let trips = [("OD", dice.u32(900..1400)), ("OE", dice.u32(300..900)), ("SD", 200), ("XY", 600)];
        let rig = network(&links, &trips);
        rig.import(&format!("--accept demand --sample {}", [1.0, 0.1, 0.04][seed as usize % 3]));
        rig.assign(QUICK, "study");
        let works = "[[change]]\nlinks = ['XY']\ncapacity_factor = 0.2";
        let everyone = day(&rig, "everyone", works, "--informed 100%");
        assert!(everyone[1] == 0 && everyone == day(&rig, "nobody", works, ""), "{seed}: {everyone:?}");
        assert!(rig.summary("everyone/usual").rows["aside_surveys"] > 20, "{seed}");
    });
}

/// The bottleneck's usual queue is twenty minutes long by eight o'clock. Works add a ninth to every wait, and to its growth.
#[test]
fn a_few_minutes_on_top_of_a_long_usual_queue_are_news() {
    let rig = network(
        &[("AB", 1000, 3600), ("BE", 9000, 900), ("BR", 16_000, 3600), ("RE", 16_000, 3600)],
        &[("AE", 1200)],
    );
    rig.import("--accept demand");
    rig.assign(QUICK, "study");
    let works = "[[change]]\nlinks = ['BE']\ncapacity_factor = 0.8";
    let [everyone, nobody] =
        [100, 0].map(|it| day(&rig, &format!("day-{it}"), works, &format!("--informed {it}%")));
    assert!(everyone[1] > 50 && everyone[0] < nobody[0], "{everyone:?} {nobody:?}");
}

#[test]
fn no_crowd_drives_into_a_narrowed_road_each_time_that_its_queue_has_cleared() {
    let links =
        [("AB", 5000), ("BC", 60), ("CN", 60), ("ND", 3880), ("DE", 2000), ("BR", 2330), ("RD", 2330)];
    let (rig, usual) = studied(&links, 2400);
    let crash = "[[change]]\nlinks = ['C-N']\ncapacity_factor = 0.02\nfrom = '07:15'\nto = '07:55'";
    let [travel_ms, diverted] = day(&rig, "day", crash, "--informed 100%");
    // The 40 who are caught leave every 50 s, which is 11 hours. The other 1,560 of those 40 minutes lose 40 s each, or 17 hours.
    // And 140 stand behind them at the fork for the three minutes until the last has looked, which is 7 more.
    let lost = travel_ms as f64 / 3.6e6 - usual;
    assert!((lost - (11.0 + 17.0 + 7.0)).abs() < 4.0, "{lost}");
    // And the road is used again as soon as it is clear.
    assert!((1500..1680).contains(&diverted), "{diverted}");
}

#[test]
fn those_who_wait_at_their_origin_hear_of_the_queue_there_and_leave_by_another_road() {
    let (rig, _) = studied(&[("AB", 30), ("BE", 2000), ("AR", 6000), ("RE", 6000)], 1800);
    day(
        &rig,
        "day",
        "[[change]]\nlinks = ['A-B']\ncapacity_factor = 0.02\nfrom = '07:10'",
        "--informed 100%",
    );
    let minutes = |trip: &std::collections::BTreeMap<String, String>| {
        (trip["time"].parse::<u64>().unwrap() - trip["depart"].parse::<u64>().unwrap()) / 60_000
    };
    // The way round takes 12 minutes, and is worth it for a saving of 3 at most. A driver looks every 2, at news of under 2.
    let longest = rows(&rig, "day", "trips").iter().map(minutes).max().unwrap();
    assert!((12..20).contains(&longest), "{longest}");
}

#[test]
fn each_of_many_queues_is_heard_of_as_if_it_were_the_only_one() {
    let [few, many] = [100, 1600].map(|towns| {
        let rig = network(&[], &[]);
        let node = |name: char, town: u32| format!("{name}{town}");
        write_table(
            &rig,
            "node",
            "node_id",
            (0..towns).flat_map(|town| ['A', 'E', 'R'].map(|it| node(it, town))),
        );
        let roads = |town| {
            [('A', 'E', 2000), ('A', 'R', 3000), ('R', 'E', 3000)]
                .map(|(from, to, metres)| link(&node(from, town), &node(to, town), metres, 1800, 1))
        };
        write_table(&rig, "link", LINKS, (0..towns).flat_map(roads));
        write_table(
            &rig,
            "demand",
            "o_node_id,d_node_id,volume",
            (0..towns).map(|it| format!("A{it},E{it},40")),
        );
        rig.import("--accept demand");
        rig.assign("--no-report --skim-minutes 0 --iterations 1", "study");
        let links = Vec::from_iter((0..towns).map(|it| format!("A{it}-E{it}")));
        let works = format!("[[change]]\nlinks = {links:?}\ncapacity = 12");
        day(&rig, "day", &works, "--informed 100%")[0] as f64 / f64::from(towns)
    });
    assert!((many / few - 1.0).abs() < 0.03, "{few} {many}");
}

#[test]
fn a_new_queue_at_an_arrow_sends_those_round_who_would_join_it() {
    let links = [("AB", 1000), ("BX", 2000), ("XE", 1000), ("XN", 1000), ("BE", 6000), ("BN", 3600)];
    let rig = network(&links.map(|(id, metres)| (id, metres, 0)), &[("AE", 180), ("AN", 1500)]);
    write_table(&rig, "link", LINKS, links.map(|(id, metres)| link(&id[..1], &id[1..], metres, 1800, 3)));
    assert_eq!(diversions_at_a_signal(&rig, ["B-X,X-N,thru,,", "B-X,X-E,thru,,"], [70, 10]), 0);
    let plan = "[[signal]]\nnode = 'X'\ncycle = 90\ngreens = [\n\
                { from = ['B-X'], to = ['X-N'], start = 0, length = 70 },\n\
                { from = ['B-X'], to = ['X-E'], start = 75, length = 4 }]";
    // The arrow passes 80 an hour of the 180, or a few less if it is ever idle.
    let [_, diverted] = day(&rig, "shortened", plan, "--informed 100%");
    assert!(diverted.abs_diff(180 - 80) <= 15, "{diverted}");
}

#[test]
fn a_day_that_was_stopped_after_its_usual_one_does_not_drive_that_again() {
    let (rig, _) = studied(&[("AB", 2000), ("BE", 4000), ("BR", 2500), ("RE", 2500)], 600);
    let works = "[[change]]\nlinks = ['B-E']\ncapacity = 300";
    let whole = day(&rig, "whole", works, "--informed 100%");
    std::fs::create_dir(rig.path("stopped")).unwrap();
    std::fs::rename(rig.path("whole/usual"), rig.path("stopped/usual")).unwrap();
    assert_eq!(day(&rig, "stopped", works, "--informed 100%"), whole);
    rig.ok("verify stopped");
}
