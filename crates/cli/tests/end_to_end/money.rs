//! Sums of money, and the values of time that they rest on.

use std::fs;

use crate::rig::Rig;

/// 600 cars and 120 trucks take six minutes on one road.
fn studied(currency: &str, options: &str) -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", &format!("long_length,speed,currency\nkm,kph,{currency}\n"));
    rig.write("files/node.csv", "node_id\n1\n2\n");
    rig.write(
        "files/link.csv",
        "link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes\nroad,1,2,6,60,1800,4\n",
    );
    rig.write("files/od.csv", "origin,destination,trips\n1,2,600\n");
    let tables =
        "[[table]]\nfile = 'od.csv'\n[[table]]\nfile = 'od.csv'\nclass = 'truck'\nscale = 0.2\nvot = 60\n";
    rig.write("files/demand.toml", tables);
    rig.import(options);
    rig.assign("", "study");
    rig
}

#[test]
fn time_is_given_in_money_only_if_every_class_has_a_value() {
    for (options, worth) in [("", None), ("--vot 25", Some(30.0 * 25.0 + 6.0 * 60.0))] {
        let rig = studied("", options);
        rig.write("faster.toml", "cost = 3\n[[change]]\nlinks = ['road']\nspeed_factor = 2\n");
        rig.write("slower.toml", "cost = 3\n[[change]]\nlinks = ['road']\nspeed_factor = 0.5\n");
        rig.ok("rank study faster.toml slower.toml --seeds 2 --iterations 2 --sequential --out board");
        let row = rig.measured("board/ranking.csv", "faster,");
        assert!((row["vehicle_hours_saved"] - 36.0).abs() < 0.1, "{row:?}");
        assert_eq!(row.get("net_benefit").map(|money| 10.0 * (money / 10.0).round()), worth);
        assert!(!fs::read_to_string(rig.path("board/ranking.csv")).unwrap().contains("benefit_per_cost"));
        let appraisal = &rig.json("board/ranking.json")["projects"][0]["appraisal"];
        for money in ["/net_benefit", "/drivers_benefit", "/classes/0/vot"] {
            assert_eq!(appraisal.pointer(money).unwrap().is_null(), worth.is_none(), "{money}");
        }
    }
}

#[test]
fn a_projects_toll_is_held_to_the_networks_currency() {
    let compare = "compare study --project toll.toml --seeds 2 --iterations 2 --sequential --out toll";
    for (currency, options, says) in [
        ("Japanese yen", "", Err("the tolls are in Japanese yen")),
        ("Japanese yen", "--vot 2000", Ok(false)),
        ("US dollars", "", Ok(true)),
        ("", "", Err("a currency that nothing names")),
    ] {
        let rig = studied(currency, options);
        rig.write("toll.toml", "[[toll]]\nlinks = ['road']\nprice = 50\n");
        match says {
            Err(problem) => rig.refuses(compare, problem),
            Ok(is_a_guess) => {
                rig.ok(compare);
                let warnings = rig.json("toll/comparison.json")["warnings"].to_string();
                assert_eq!(warnings.contains("an hour is worth 20"), is_a_guess, "{warnings}");
            }
        }
    }
}
