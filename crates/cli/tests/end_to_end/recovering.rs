//! A known demand is counted, and calibration gives it back.

use tidewarp_model::hash::mix;

use crate::rig::Rig;

/// One road of six links is counted in two periods, which begin at any quarter and may differ in length.
#[test]
fn counted_periods_come_back_despite_clones_and_a_bad_detector() {
    for seed in 0..12 {
        let (rig, draw) = (Rig::new(), |of: u64, choices: u64| mix(16 * seed + of) % choices);
        let clock = |quarter: u64| format!("{:02}:{:02}", quarter / 4, quarter % 4 * 15);
        let (first, lengths) = (28 + draw(0, 4), [3 + draw(1, 4), 3 + draw(2, 4)]);
        let edges = [first, first + lengths[0], first + lengths[0] + lengths[1]].map(clock);
        let rates = if draw(3, 2) == 0 { [320, 180] } else { [190, 310] };
        let truth = [0, 1].map(|period| rates[period] * lengths[period]);
        let (clones, bad_percent) = ([1.0, 1.25][seed as usize % 2], [100, 0, 10, 300][seed as usize / 3]);

        std::fs::create_dir(rig.path("files")).unwrap();
        let nodes = String::from_iter((0..7).map(|node| format!("{node},{},0\n", 100 * node)));
        rig.write("files/node.csv", &format!("node_id,x_coord,y_coord\n{nodes}"));
        let links = String::from_iter((0..6).map(|link| format!("{link},{link},{},100,2\n", link + 1)));
        rig.write("files/link.csv", &format!("link_id,from_node_id,to_node_id,length,lanes\n{links}"));
        let trips = 250.0 * (lengths[0] + lengths[1]) as f64 / clones;
        rig.write("files/demand.csv", &format!("origin,destination,trips\n0,6,{trips}\n"));
        rig.import(&format!("--period {}-{}", edges[0], edges[2]));
        rig.assign(&format!("--set network.clones={clones}"), "study");

        let counts = (0..6).flat_map(|link| [(link, 0), (link, 1)]).map(|(link, period)| {
            let count = truth[period] * if link == draw(4, 6) { bad_percent } else { 100 } / 100;
            format!("{link},{},{},{count}\n", edges[period], edges[period + 1])
        });
        rig.write("counts.csv", &format!("link_id,from,to,count\n{}", String::from_iter(counts)));
        rig.ok("calibrate study --counts counts.csv --holdout 0 --sequential --out fitted");
        let rows = rig.rows("fitted/validation.csv");
        assert_eq!(rows.len(), 12);
        for row in rows {
            let right = truth[usize::from(!row[3].starts_with(&edges[0]))] as f64;
            assert!((row[8].parse::<f64>().unwrap() / right - 1.0).abs() < 0.04, "{seed}: {row:?}");
        }
        rig.ok("assign fitted/scenario.toml --sequential --out again");
        let trips = rig.json("again/study.json")["trips"].as_f64().unwrap();
        assert!((trips / (truth[0] + truth[1]) as f64 - 1.0).abs() < 0.03, "{seed}: {trips} for {truth:?}");
    }
}

#[test]
fn a_dead_detector_in_the_town_is_as_good_as_none() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --sequential --out study");
    let (text, dead) = (std::fs::read_to_string(rig.path("town/counts.csv")).unwrap(), "C6-D6,");
    assert!(text.contains(dead) && text.lines().next().unwrap().ends_with(",count"));
    let [without, with] = [0, 1].map(|weight| {
        let row = |(number, line): (usize, &str)| match line.rsplit_once(',').unwrap() {
            _ if number == 0 => format!("{line},weight\n"),
            (site, _) if line.starts_with(dead) => format!("{site},0,{weight}\n"),
            _ => format!("{line},1\n"),
        };
        rig.write("counts.csv", &String::from_iter(text.lines().enumerate().map(row)));
        rig.ok(&format!("calibrate study --counts counts.csv --holdout 0 --sequential --out {weight}"));
        rig.json(&format!("{weight}/calibration.json"))["after"]["trips"].as_f64().unwrap()
    });
    assert!((with / without - 1.0).abs() < 0.03, "{with} trips, for {without}");
}
