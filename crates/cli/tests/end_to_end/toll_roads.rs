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
    let joins = |links: &str| format!("[[toll_road]]\nlinks = [{links}]\npart_of = '14-1'\n");
    let split = "[[node]]\nid = 9\nx = 10.063\ny = 60\n[[close]]\nlinks = ['13-1']\n";
    for (project, cents) in [
        (split.to_owned() + &add(3, 9, 500) + &add(9, 4, 500) + &joins("3_9, 9_4"), 30_000),
        (add(4, 5, 1000) + &joins("4_5"), 30_000),
        (add(3, 5, 2000) + &joins("3_5") + "[[close]]\nlinks = ['13-1']", 30_000),
        (
            add(3, 5, 2000) + &joins("3_5") + "[[close]]\nlinks = ['13-1']\nfrom = '06:00'\nto = '10:00'",
            30_000,
        ),
        (add(2, 3, 1000) + &joins("2_3"), 30_000),
        (add(1, 2, 1000) + &joins("1_2"), 30_000),
        (add(2, 6, 4000) + &joins("2_6"), 30_000),
        (add(3, 5, 2000) + "[[close]]\nlinks = ['13-1']", 48_000),
        (add(2, 6, 4000), 0),
    ] {
        assert!(rig.saving(&project, 8) > 0.2, "{project}");
        assert_eq!(
            rig.json("project/project/summary.json")["model"]["toll_cents"].as_u64().unwrap_or(0),
            cents,
            "{project}"
        );
        let warnings = rig.json("project/comparison.json")["warnings"].to_string();
        assert_eq!(warnings.contains("meet a toll road"), !project.contains("toll_road"), "{project}");
        std::fs::remove_dir_all(rig.path("project")).unwrap();
    }
}

/// The road charges from 2 to 6, side streets meet it at 3 and 5, and the added link joins those.
#[test]
fn a_bypass_of_works_is_part_of_a_toll_road_only_if_the_project_says_so() {
    let along = (1..=7).map(|id| (id, [1000.0 * id as f64, 0.0], ""));
    let nodes = Vec::from_iter(along.chain([3, 4, 5].map(|at| (10 + at, [1000.0 * at as f64, 500.0], ""))));
    let tags =
        |at| if (2..=5).contains(&at) { "highway=primary,toll=yes,charge=3 EUR" } else { "highway=primary" };
    let mut ways = Vec::from_iter((1..=6).map(|at| (10 + at as u64, vec![at, at + 1], tags(at))));
    ways.extend([3, 4, 5].map(|at| (20 + at as u64, vec![at, 10 + at], "highway=primary")));
    let hours = [["02:00", "03:00"], ["06:00", "10:00"], ["07:20", "07:40"], ["22:00", "23:00"]];
    let cases = [
        ("13,15", false, 0),
        ("13,15", true, 30_000),
        ("13,7", false, 30_000),
        ("13,7", true, 30_000),
        ("1,7", true, 30_000),
    ];
    for ((trip, is_part, cents), [from, to]) in
        cases.into_iter().flat_map(|case| hours.map(|hours| (case, hours)))
    {
        let rig = Rig::new();
        std::fs::create_dir(rig.path("files")).unwrap();
        std::fs::write(rig.path("files/map.osm.pbf"), extract(&nodes, &ways)).unwrap();
        rig.write("files/demand.csv", &format!("origin,destination,trips\n{trip},100\n"));
        rig.ok("import osm files --period 07:00-08:00 --out roads");
        let added = "[[add]]\nid = 'new'\nfrom = 3\nto = 5\nlength_m = 2000\nspeed_kph = 130\n";
        let stated = if is_part { "[[toll_road]]\nlinks = ['new']\npart_of = '13-1'\n" } else { "" };
        rig.write(
            "works.toml",
            &format!("{added}{stated}[[close]]\nlinks = ['13-1']\nfrom = '{from}'\nto = '{to}'"),
        );
        rig.assign("--project works.toml", "study");
        let paid = rig.json("study/final/summary.json")["model"]["toll_cents"].as_u64().unwrap_or(0);
        assert_eq!(paid, cents, "{trip}, with works from {from}");
    }
}

/// A toll road of 2 km, and a free way round that takes about four minutes more.
fn with_a_way_round(charge: &str) -> Rig {
    let (rig, tags) = (Rig::new(), format!("highway=primary,toll=yes,charge={charge}"));
    let nodes = [(1, [0.0, 0.0], ""), (2, [2000.0, 0.0], ""), (3, [1000.0, 2800.0], "")];
    std::fs::create_dir(rig.path("files")).unwrap();
    let ways = [(11, vec![1, 2], &*tags), (12, vec![1, 3, 2], "highway=primary")];
    std::fs::write(rig.path("files/map.osm.pbf"), extract(&nodes, &ways)).unwrap();
    rig.write("files/demand.csv", "origin,destination,trips\n1,2,100\n");
    rig
}

#[test]
fn a_toll_in_a_currency_that_the_usual_value_does_not_fit_needs_a_value_of_time() {
    for charge in ["50 JPY", "¥50", "Rs.50", "50 HK$"] {
        let rig = with_a_way_round(charge);
        rig.refuses("import osm files --out roads", "nothing says what an hour is worth");
        rig.ok("import osm files --vot 2000 --out roads");
        rig.assign("", "study");
        assert_eq!(rig.json("study/final/summary.json")["model"]["toll_cents"], 500_000, "{charge}");
    }
    for charge in ["1 EUR", "$.50", "1.20", "1 CHF"] {
        let rig = with_a_way_round(charge);
        rig.ok("import osm files --out roads");
        assert!(rig.assign("", "study")["warnings"].to_string().contains("an hour is worth 20"), "{charge}");
    }
}

#[test]
fn a_road_still_charges_after_a_first_piece_that_is_made_free() {
    let nodes = Vec::from_iter((1..=4).map(|id| (id, [1000.0 * id as f64, 0.0], "")));
    let ways = Vec::from_iter(
        (1..=3).map(|at| (10 + at as u64, vec![at, at + 1], "highway=primary,toll=yes,charge=2 EUR")),
    );
    for hours in ["", "from = '06:00'\nto = '09:00'", "from = '15:00'\nto = '16:00'"] {
        let rig = Rig::new();
        std::fs::create_dir(rig.path("files")).unwrap();
        std::fs::write(rig.path("files/map.osm.pbf"), extract(&nodes, &ways)).unwrap();
        rig.write("files/demand.csv", "origin,destination,trips\n1,4,100\n");
        rig.ok("import osm files --out roads");
        rig.write("free.toml", &format!("[[toll]]\nlinks = ['11-1']\nprice = 0\n{hours}"));
        rig.assign("--project free.toml", "study");
        assert_eq!(rig.json("study/final/summary.json")["model"]["toll_cents"], 20_000, "{hours}");
    }
}

#[test]
fn a_toll_road_needs_a_link_with_a_toll() {
    let rig = with_a_way_round("1 EUR");
    rig.ok("import osm files --out roads");
    rig.write("free.toml", "[[toll_road]]\nlinks = ['11-1']\npart_of = '12-1'");
    rig.refuses("assign roads/scenario.toml --project free.toml --out study", "this link has no toll");
}
