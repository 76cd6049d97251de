//! Emissions, against sums by hand.

use std::fs;

use crate::rig::Rig;

/// Grams for a kilometre at 20, 40, ... 120 km/h.
const CARS: [f64; 6] = [260.0, 170.0, 140.0, 150.0, 180.0, 230.0];
const TRUCKS: [f64; 6] = [1500.0, 1000.0, 800.0, 760.0, 900.0, 1200.0];

/// Each link has its kilometres and its place in those lists. Cars drive all of them, and trucks all but the first.
fn studied(links: &[(u32, usize)]) -> Rig {
    let (rig, last) = (Rig::new(), links.len() + 1);
    fs::create_dir(rig.path("files")).unwrap();
    rig.write(
        "files/node.csv",
        &format!("node_id\n{}", String::from_iter((1..=last).map(|id| format!("{id}\n")))),
    );
    let row = |(from, (km, speed)): (usize, &(u32, usize))| {
        format!("l{from},{from},{},{km},{},1800,4\n", from + 1, 20 * speed + 20)
    };
    let rows = String::from_iter((1..).zip(links).map(row));
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes\n{rows}"),
    );
    rig.write(
        "files/demand.csv",
        &format!("origin,destination,trips,class\n1,{last},100,car\n2,{last},20,truck\n"),
    );
    rig.import("--length-unit km --speed-unit kph");
    rig.assign("", "study");
    let rows = (0..6).map(|at| {
        format!("car\t{0}\t{1}\t1.125\ntruck\t{0}\t{2}\t0.42\n", 20 * at + 20, CARS[at], TRUCKS[at])
    });
    rig.write(
        "rates.csv",
        &format!("vehicle_type\tspeed_kph\tco2_g_per_km\tnox_g_per_km\n{}", String::from_iter(rows)),
    );
    rig
}

/// Of the cars, and of the trucks.
fn kilos(links: &[(u32, usize)]) -> [f64; 2] {
    [(100.0, CARS, links), (20.0, TRUCKS, &links[1..])].map(|(vehicles, rates, links)| {
        links.iter().map(|&(km, speed)| vehicles * f64::from(km) * rates[speed] / 1000.0).sum()
    })
}

#[test]
fn each_link_emits_at_the_rate_for_its_own_speed() {
    for seed in 0..6 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut links = Vec::from_iter((0..rng.usize(3..7)).map(|_| (rng.u32(1..12), rng.usize(0..6))));
        let (rig, before) = (studied(&links), kilos(&links));
        links[1].1 = (links[1].1 + rng.usize(1..6)) % 6;
        rig.saving(&format!("[[change]]\nlinks = ['l2']\nspeed_kph = {}\n", 20 * links[1].1 + 20), 2);
        let after = kilos(&links);
        rig.ok("measure study --rates rates.csv --out today");
        rig.ok("measure project --rates rates.csv --out seeds");
        // An earlier release kept no such sums.
        fs::remove_file(rig.path("project/speed_sums.parquet")).unwrap();
        rig.start("measure project --rates rates.csv --out first")
            .exits_with(0)
            .says("Emissions are those of the first seed");
        for (class, (zone, name)) in [("1,all,", "car,"), ("2,all,", "truck,")].into_iter().enumerate() {
            for (file, keys) in [("zones", zone), ("classes", name)] {
                let [today, seeds, first] =
                    ["today", "seeds", "first"].map(|out| rig.measured(&format!("{out}/{file}.csv"), keys));
                let change = after[class] - before[class];
                for (found, right) in [
                    (today["co2_kg"], before[class]),
                    (today["nox_kg"], today["vehicle_km"] * [1.125e-3, 0.42e-3][class]),
                    (seeds["co2_kg"], after[class]),
                    (seeds["co2_kg_change"], change),
                    (first["co2_kg_change"], change),
                ] {
                    assert!(
                        (found - right).abs() < 0.005 * right.abs() + 0.001,
                        "seed {seed}, {keys} {found} for {right}"
                    );
                }
                assert!(seeds.contains_key("co2_kg_margin") && !first.contains_key("co2_kg_margin"));
            }
        }
    }
}

#[test]
fn a_run_may_keep_the_speeds_of_all_its_traversals_or_of_a_share() {
    let links = [(1, 0), (2, 5), (1, 2), (2, 3), (1, 1), (2, 4)];
    let (rig, right) = (studied(&links), kilos(&links).iter().sum::<f64>());
    let mut digests = Vec::new();
    for (weight, error) in [(0, 0.005), (1, 0.005), (2, 0.1)] {
        rig.ok(&format!("run roads/scenario.toml --set output.aside_speeds={weight} --set output.aside_ledger=true --workers 2 --out run{weight}"));
        rig.ok(&format!("measure run{weight} --rates rates.csv --out of{weight}"));
        let found = rig.measured(&format!("of{weight}/classes.csv"), "all,")["co2_kg"];
        assert!((found / right - 1.0).abs() < error, "{found} for {right}");
        digests.push(rig.summary(&format!("run{weight}")).digest);
    }
    assert!(digests.iter().all(|digest| *digest == digests[0]));
}

#[test]
fn rates_for_unlike_vehicles_never_make_one_curve() {
    let rig = studied(&[(1, 2), (1, 2)]);
    for (text, says) in [
        ("name,speed_kph,co2_g_per_km\ncar,10,200\ntruck,20,900\n", "`name` is `truck` here"),
        ("speed_kph,car_co2_g_per_km,truck_co2_g_per_km\n10,200,900\n", "a rate for only some vehicles"),
        (
            "fuel,speed_kph,co2_g_per_km\npetrol,10,200\ndiesel,20,900\n",
            "`fuel` is `diesel` here and `petrol` above",
        ),
        (
            "class,road_type,speed_kph,co2_g_per_km\nall,urban,10,200\nall,rural,90,100\n",
            "`road_type` is `rural`",
        ),
        (
            "class,speed_kph,co2_g_per_km\ncar,10,200\n,90,100\ntruck,15,900\n,80,800\n",
            "this row has no class",
        ),
    ] {
        rig.write("file", text);
        rig.refuses("measure study --rates file --out measures", says);
    }
    rig.write("file", "class,fuel,speed_kph,co2_g_per_km,note\ncar,petrol,10,200,a\ncar,petrol,90,200,b\ntruck,diesel,15,900,c\n");
    rig.write("zones.csv", "zone_id,district,emp_total\n1,West,10\n");
    rig.start("measure study --rates file --zone-data zones.csv --out measures")
        .exits_with(0)
        .says("`fuel`")
        .says("`emp_total`");
    assert!((rig.measured("measures/classes.csv", "all,")["co2_kg"] - 58.0).abs() < 0.01);
}
