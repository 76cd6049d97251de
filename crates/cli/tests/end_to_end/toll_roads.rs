//! Projects on a road whose charge is paid once.

use crate::pbf::extract;
use crate::rig::Rig;

#[test]
fn a_link_that_a_project_adds_does_not_cut_a_toll_road_in_two() {
    let rig = Rig::new();
    let nodes = Vec::from_iter((1..=7).map(|id| (id, [1000.0 * id as f64, 0.0], "")).chain([(
        8,
        [3000.0, 500.0],
        "",
    )]));
    let tags =
        |at| if (2..=5).contains(&at) { "highway=primary,toll=yes,charge=3 EUR" } else { "highway=primary" };
    let mut ways = Vec::from_iter((1..=6).map(|at| (10 + at as u64, vec![at, at + 1], tags(at))));
    ways.push((20, vec![8, 3], "highway=primary"));
    std::fs::create_dir(rig.path("files")).unwrap();
    std::fs::write(rig.path("files/map.osm.pbf"), extract(&nodes, &ways)).unwrap();
    rig.write("files/demand.csv", "origin,destination,trips\n1,7,60\n7,1,40\n");
    rig.ok("import osm files --period 07:00-08:00 --out roads");
    rig.assign("", "study");

    let add = |from: u32, to: u32, length_m: u32| {
        format!(
            "[[add]]\nid = {from}_{to}\nfrom = {from}\nto = {to}\nlength_m = {length_m}\nspeed_kph = 130\ntwo_way = true\n"
        )
    };
    let split = "[[node]]\nid = 9\nx = 10.063\ny = 60\n[[close]]\nlinks = ['13-1']\n";
    for (project, cents) in [
        (split.to_owned() + &add(3, 9, 500) + &add(9, 4, 500), 30_000),
        (add(4, 5, 1000), 30_000),
        (add(3, 5, 2000) + "[[close]]\nlinks = ['13-1']", 30_000),
        (add(3, 5, 2000) + "[[close]]\nlinks = ['13-1']\nfrom = '06:00'\nto = '10:00'", 30_000),
        (add(2, 3, 1000) + "[[toll]]\nlinks = [2_3]\nprice = 3", 30_000),
        (add(2, 6, 4000), 0),
    ] {
        assert!(rig.saving(&project, 8) > 0.2, "{project}");
        assert_eq!(
            rig.json("project/project/summary.json")["model"]["toll_cents"].as_u64().unwrap_or(0),
            cents,
            "{project}"
        );
        std::fs::remove_dir_all(rig.path("project")).unwrap();
    }
}

/// The road charges from 2 to 6, side streets meet it at 3 and 5, and the added link joins those.
#[test]
fn a_bypass_of_works_is_part_of_a_toll_road_unless_they_end_before_the_run() {
    let along = (1..=7).map(|id| (id, [1000.0 * id as f64, 0.0], ""));
    let nodes = Vec::from_iter(along.chain([3, 4, 5].map(|at| (10 + at, [1000.0 * at as f64, 500.0], ""))));
    let tags =
        |at| if (2..=5).contains(&at) { "highway=primary,toll=yes,charge=3 EUR" } else { "highway=primary" };
    let mut ways = Vec::from_iter((1..=6).map(|at| (10 + at as u64, vec![at, at + 1], tags(at))));
    ways.extend([3, 4, 5].map(|at| (20 + at as u64, vec![at, 10 + at], "highway=primary")));
    for (trip, [from, to], cents) in [
        ("13,15", ["02:00", "03:00"], 0),
        ("13,15", ["06:00", "10:00"], 30_000),
        ("13,7", ["22:00", "23:00"], 30_000),
        ("13,7", ["02:00", "03:00"], 30_000),
        ("13,7", ["06:00", "10:00"], 30_000),
        ("1,7", ["07:20", "07:40"], 30_000),
        ("13,7", ["07:20", "07:40"], 30_000),
    ] {
        let rig = Rig::new();
        std::fs::create_dir(rig.path("files")).unwrap();
        std::fs::write(rig.path("files/map.osm.pbf"), extract(&nodes, &ways)).unwrap();
        rig.write("files/demand.csv", &format!("origin,destination,trips\n{trip},100\n"));
        rig.ok("import osm files --period 07:00-08:00 --out roads");
        let added = "[[add]]\nid = 'new'\nfrom = 3\nto = 5\nlength_m = 2000\nspeed_kph = 130\n";
        rig.write("works.toml", &format!("{added}[[close]]\nlinks = ['13-1']\nfrom = '{from}'\nto = '{to}'"));
        rig.assign("--project works.toml", "study");
        let paid = rig.json("study/final/summary.json")["model"]["toll_cents"].as_u64().unwrap_or(0);
        assert_eq!(paid, cents, "{trip}, with works from {from}");
    }
}
