//! Which movements and classes have a signal's lanes, before and after a project.

use crate::fork::fork;
use crate::rig::Rig;

/// `main` ends at a signal, and leads on to `out` and `side`. Of 90 s, phase 1 is green for 10 and phase 2 for 36.
fn junction(lanes: u32, movements: &str, phases: &str, demand: &str) -> Rig {
    let rig = fork(3000, 0);
    let links = format!(
        "in,1,2,2000,4,60,1800 main,2,3,3000,{lanes},60,1800 out,3,4,1000,4,60,1800 side,3,5,2100,4,60,1800"
    );
    let movements = Vec::from_iter(movements.split(' ').map(|row| format!("3,main,{row}"))).join(" ");
    for (name, heading, rows) in [
        ("link", "link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity", links.as_str()),
        (
            "movement",
            "node_id,ib_link_id,mvmt_id,ob_link_id,start_ib_lane,end_ib_lane,allowed_uses",
            movements.as_str(),
        ),
        ("signal_timing_plan", "timing_plan_id,cycle_length", "day,90"),
        (
            "signal_timing_phase",
            "timing_phase_id,timing_plan_id,min_green,clearance",
            "1,day,10,4 2,day,36,4 3,day,32,4",
        ),
        ("signal_phase_mvmt", "timing_phase_id,mvmt_id", phases),
        ("demand", "o_node_id,d_node_id,class,volume", demand),
    ] {
        rig.write(&format!("files/{name}.csv"), &format!("{heading}\n{}\n", rows.replace(' ', "\n")));
    }
    rig
}

fn studied_hours(rig: &Rig) -> f64 {
    rig.import("--accept demand");
    rig.assign("", "study")["vehicle_hours"].as_f64().unwrap()
}

fn saved(rig: &Rig, table: &str, keys: &str) -> f64 {
    rig.judge(&format!("[[{table}]]\nlinks = ['main']\n{keys}"))["vehicle_hours_saved"]["mean"]
        .as_f64()
        .unwrap()
}

#[test]
fn a_narrow_stretch_that_is_eased_leaves_the_stop_line_as_it_was() {
    let rig = junction(2, "t,out,1,2,", "2,t", "1,4,sov,1600");
    rig.write(
        "files/segment.csv",
        "segment_id,link_id,ref_node_id,start_lr,end_lr,lanes\n1,main,2,100,300,1\n",
    );
    studied_hours(&rig);
    for keys in ["capacity = 1980", "capacity = 3600", "capacity = 2400\nfrom = '07:20'"] {
        let saved = saved(&rig, "change", keys);
        assert!(saved.abs() < 5.0, "{keys}: {saved}");
    }
}

#[test]
fn a_ban_that_a_queue_drives_through_has_no_verdict() {
    let rig = junction(1, "t,out,,,", "2,t", "1,4,sov,1200");
    studied_hours(&rig);
    let verdict = rig.judge("[[ban]]\nlinks = ['main', 'out']\nfrom = '08:15'");
    assert!(verdict["effect"] == "unknown" && verdict["doubts"][0]["cause"] == "broken_bans", "{verdict}");
}

#[test]
fn an_added_lane_goes_to_no_bay() {
    for bay in ["2,2", "-2,-1"] {
        let rig =
            junction(1, &format!("t,out,1,1, r,side,{bay},"), "2,t 1,r 2,r", "1,4,sov,1000 1,5,sov,100");
        studied_hours(&rig);
        assert!(saved(&rig, "widen", "") > 150.0, "{bay}");
    }
}

#[test]
fn a_car_pool_with_a_queue_jump_takes_neither_the_lanes_of_others_nor_an_added_one() {
    for movements in ["t,out,,,all j,out,,,hov2", "t,out,1,2,all j,out,2,2,hov2"] {
        let [without, with] = ["", " 1,4,hov2,1"].map(|pool| {
            let rig = junction(2, movements, "2,t 1,j", &format!("1,4,sov,1800{pool}"));
            (studied_hours(&rig), saved(&rig, "widen", ""))
        });
        assert!(
            (with.0 - without.0).abs() < 10.0 && (with.1 - without.1).abs() < 10.0,
            "{with:?} {without:?}"
        );
    }
}

#[test]
fn classes_that_share_lanes_are_no_faster_than_if_all_had_every_green() {
    let [apart, alike] = ["2,t 1,j", "1,t 2,t 1,j"].map(|phases| {
        studied_hours(&junction(2, "t,out,1,2,all j,out,2,2,hov2", phases, "1,4,sov,1500 1,4,hov2,1500"))
    });
    assert!(apart > 0.97 * alike, "{apart} {alike}");
}

/// The trips that end in forty cycles of a run.
fn hourly_flow(rig: &Rig) -> usize {
    rig.import("--accept demand");
    rig.ok("run roads/scenario.toml --sequential --no-report --out run");
    let rows = rig.ok("follow run --table trips");
    let times = rows.lines().skip(1).map(|row| row.split(',').next().unwrap().parse::<u64>().unwrap());
    times.filter(|ms| (440..500).contains(&(ms / 60_000))).count()
}

#[test]
fn a_saturated_green_passes_its_lanes_flow_however_the_links_headway_is_rounded() {
    for lanes in 2..=9 {
        let rig = junction(lanes, &format!("t,out,1,1, r,side,2,{lanes},"), "2,t 1,r", "1,4,sov,1200");
        assert_eq!(hourly_flow(&rig), 720, "{lanes} lanes");
    }
}

#[test]
fn car_pools_that_come_in_everyones_green_use_some_of_it() {
    let rig = junction(2, "t,out,,,all j,out,,,hov2", "2,t 1,j", "1,4,sov,3200 1,4,hov2,800");
    rig.write("files/demand.toml", "[[table]]\nfile = 'demand.csv'\nperiod = '07:00-09:00'\n");
    // The long green passes 1,440, and the jump those who come in the other 50 s but for the clearance.
    let flow = hourly_flow(&rig);
    assert!(flow.abs_diff(1440 + 400 * 50 / 90) < 40, "{flow}");
}

#[test]
fn a_saturated_class_with_a_queue_jump_leaves_the_others_their_part_of_the_green() {
    let rig = junction(2, "t,out,,,all j,out,,,hov2", "2,t 1,j", "1,4,sov,300 1,4,hov2,2400");
    rig.import("--accept demand");
    rig.ok("run roads/scenario.toml --sequential --no-report --out run");
    let totals = &rig.json("run/summary.json")["model"];
    let [cars, pools] = ["sov", "hov2"].map(|class| {
        let [ms, trips] =
            ["travel_ms", "trips_finished"].map(|it| totals[format!("{class}.{it}")].as_f64().unwrap());
        ms / trips / 60_000.0
    });
    assert!(cars < 1.1 * pools, "cars take {cars} minutes, and pools {pools}");
}

#[test]
fn a_movement_has_the_peak_lane_that_it_names() {
    let [at_peak, all_day] = [1, 2].map(|lanes| {
        let rig = junction(lanes, "t,out,1,2, r,side,2,2,", "2,t 1,r 2,r", "1,4,sov,1200 1,5,sov,100");
        rig.write("files/link_tod.csv", "link_id,time_day,lanes\nmain,11111111_0600_1200,2\n");
        studied_hours(&rig)
    });
    assert!((at_peak - all_day).abs() < 1.0, "{at_peak} {all_day}");
}

#[test]
fn a_lane_can_be_taken_from_a_link_that_has_only_one_in_other_hours() {
    let [parked, plain] = [1, 2].map(|lanes| {
        let rig = junction(2, "t,out,1,2,", "2,t", "1,4,sov,1000");
        rig.write(
            "files/link_tod.csv",
            &format!("link_id,time_day,lanes\nmain,11111111_2000_2300,{lanes}\n"),
        );
        studied_hours(&rig);
        saved(&rig, "widen", "lanes = -1")
    });
    assert!(plain < -100.0 && (parked - plain).abs() < 1.0, "{parked} {plain}");
}
