//! Routes that come from other roads, or from other times, are judged by the present ones.

use std::fs;

use fastrand::Rng;

use super::{each_case, network, write_table};
use crate::rig::Rig;

const QUICK: &str = "--no-report --skim-minutes 0";

/// Empty roads from `O` to `D`. The short cuts are through the zone `Z`, by a link for cars, and by a project's node `N`.
fn draw_roads(rig: &Rig, dice: &mut Rng) {
    let nodes =
        ["O,-500,0,1", "A,0,0,", "M,2000,-2000,", "P,2000,3000,", "Z,2000,0,3", "B,4000,0,", "D,4500,0,2"];
    write_table(rig, "node", "node_id,x_coord,y_coord,zone_id", nodes.map(String::from));
    let links = [
        ("OA", 500),
        ("BD", 500),
        ("AZ", 2000),
        ("ZB", 2000),
        ("AM", 3000),
        ("MB", 3000),
        ("AP", 9000),
        ("PB", 9000),
    ];
    let row = |(id, metres): (&str, u32)| {
        format!(
            "{id},{},false,{metres},5400,1,60,\"car{}\"",
            super::ends(id),
            if id == "AM" { "" } else { ",truck" }
        )
    };
    let heading = "link_id,from_node_id,to_node_id,directed,length,capacity,lanes,free_speed,allowed_uses";
    write_table(rig, "link", heading, links.map(row));
    let trips = ["1,2,car,1200", "1,2,truck,1", "3,1,car,6"];
    write_table(rig, "demand", "o_zone_id,d_zone_id,class,volume", trips.map(String::from));
    fs::remove_dir_all(rig.path("roads")).ok();
    rig.import(&format!("--centroids {}", dice.choice(["none", "zones", "zones"]).unwrap()));
}

fn draw_project(rig: &Rig, dice: &mut Rng, adds: bool) -> &'static str {
    let mut project = String::new();
    if adds {
        let (y, metres) =
            (dice.choice([-6900, 100, 7900]).unwrap(), "length_m = 1000\nspeed_kph = 60\ncapacity = 5400");
        project += &format!("[confirm]\nlengths = true\n[[node]]\nid = 'N'\nx = 3000\ny = {y}\n");
        project += &format!(
            "[[add]]\nid = 'AN'\nfrom = 'A'\nto = 'N'\n{metres}\n[[add]]\nid = 'NB'\nfrom = 'N'\nto = 'B'\n{metres}\n"
        );
    }
    if dice.bool() {
        project += "[[restrict]]\nlinks = ['AM']\nallow = ['car', 'truck']\n";
    }
    rig.write("project.toml", &project);
    if project.is_empty() { "" } else { "--project project.toml" }
}

#[test]
fn a_study_that_borrows_its_routes_ends_with_those_of_a_fresh_one() {
    let are_right = each_case(0..32, |seed, dice| {
        let (rig, adds, keeps_roads) = (network(&[], &[]), seed.is_multiple_of(2), seed % 4 < 2);
        let distances = |options: String, out: &str| {
            rig.assign(&format!("{QUICK} --gap 0 --iterations 4 {options}"), out);
            let totals = &rig.json(&format!("{out}/final/summary.json"))["model"];
            ["car.distance_m", "truck.distance_m"].map(|name| totals[name].as_u64().unwrap())
        };
        draw_roads(&rig, dice);
        distances(draw_project(&rig, dice, adds).into(), "lender");
        if !keeps_roads {
            draw_roads(&rig, dice);
        }
        let project = draw_project(&rig, dice, adds);
        let (fresh, borrowed) =
            (distances(project.into(), "fresh"), distances(format!("{project} --from lender"), "out"));
        println!("{seed}: {borrowed:?} for {fresh:?}");
        borrowed == fresh
    });
    assert!(!are_right.contains(&false));
}

#[test]
fn trips_that_a_queue_delays_into_a_ban_are_reported_and_blamed_on_no_project() {
    let rig = network(&[("OX", 2000, 5400), ("XY", 1000, 1800), ("YD", 1000, 3600), ("YE", 1000, 1800)], &[]);
    write_table(
        &rig,
        "link_tod",
        "link_tod_id,link_id,time_day,allowed_uses",
        ["1,YE,11111111_0815_1800,car".into()],
    );
    write_table(
        &rig,
        "demand",
        "o_node_id,d_node_id,class,volume",
        ["O,D,car,2400", "O,E,truck,100"].map(String::from),
    );
    rig.import("--accept demand");
    let earlier = rig.assign(&format!("{QUICK} --set queues.edition=5"), "earlier");
    assert!(
        earlier["converged"] == false && earlier["warnings"].to_string().contains("too late"),
        "{earlier}"
    );
    assert!(earlier["iterations"].as_u64() < Some(5));
    // They now wait until the evening, which is after the study's end.
    let study = rig.assign(QUICK, "study");
    assert!(study["warnings"].to_string().contains("still under way"), "{study}");
    assert_eq!(rig.summary("study/final").model["bans_broken"], 0);
    rig.write("barred.toml", "[[restrict]]\nlinks = ['YE']\nallow = ['car']\nfrom = '07:30'\nto = '18:00'");
    rig.start("compare study --project barred.toml --sequential --out barred")
        .exits_with(2)
        .says("with no way");
    assert!(rig.saving("[[widen]]\nlinks = ['XY']", 4) > 300.0);
}
