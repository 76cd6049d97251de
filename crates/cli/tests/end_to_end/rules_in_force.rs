//! Projects, skims and measures go by the figures and the plan of the hour.

use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use rustix::process::Signal;

use crate::fork::fork;
use crate::rig::Rig;

/// With no detour, and three lanes on every link.
fn one_road(trips: u32) -> Rig {
    let rig = fork(3000, trips);
    let links = "in,1,2,2000\nmain,2,3,3000\nout,3,4,1000\n".replace('\n', ",3,60,1800\n");
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity\n{links}"),
    );
    rig
}

impl Rig {
    fn study_files(&self) {
        self.import("");
        self.assign("", "study");
    }

    fn hours_saved_by(&self, project: &str) -> f64 {
        self.judge(project)["vehicle_hours_saved"]["mean"].as_f64().unwrap()
    }

    /// A figure of `measure` for a link, in the project that was judged last.
    fn figure_of(&self, link: &str, heading: &str) -> f64 {
        self.ok(&format!("measure project/project --out {heading}"));
        let text = std::fs::read_to_string(self.path(heading).join("links.csv")).unwrap();
        let row = text.lines().find(|row| row.contains(&format!(",{link},"))).unwrap();
        let mut cells = text.lines().next().unwrap().split(',').zip(row.split(','));
        cells.find(|cell| cell.0 == heading).unwrap().1.parse().unwrap()
    }
}

#[test]
fn a_projects_speed_replaces_that_of_the_hour() {
    let rig = one_road(200);
    rig.write("files/link_tod.csv", "link_id,time_day,free_speed\nmain,11111111_0600_1000,30\n");
    rig.study_files();
    let peak = "from = '06:30'\nto = '09:00'";
    for (change, hours, kph) in [
        ("speed_kph = 40", peak, 40.0),
        ("speed_kph = 60", peak, 60.0),
        ("speed_kph = 30", "", 30.0),
        ("speed_factor = 1.5", "", 45.0),
        ("lanes = 2", peak, 30.0),
    ] {
        let saved = rig.hours_saved_by(&format!("[[change]]\nlinks = ['main']\n{change}\n{hours}"));
        assert!((saved - 200.0 * (3.0 / 30.0 - 3.0 / kph)).abs() < 0.05, "{change} {hours}: {saved}");
    }
}

#[test]
fn a_turn_whose_ban_is_lifted_obeys_the_signal() {
    let rig = fork(3000, 97);
    rig.write("files/movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id\n1,2,in,d1\n");
    rig.write("files/signal_timing_plan.csv", "timing_plan_id,cycle_length\nday,100\n");
    rig.write(
        "files/signal_timing_phase.csv",
        "timing_phase_id,timing_plan_id,min_green\na,day,20\nb,day,80\n",
    );
    rig.write("files/signal_phase_mvmt.csv", "timing_phase_id,mvmt_id\na,1\n");
    rig.study_files();
    for (key, seconds) in [("lift = true", 72.0), ("penalty = 12", 60.0)] {
        let saved = rig.hours_saved_by(&format!("[[ban]]\nlinks = ['in', 'main']\n{key}"));
        assert!((saved - 97.0 * seconds / 3600.0).abs() < 0.1, "{key}: {saved}");
    }
}

#[test]
fn skims_do_not_wait_for_a_closure_to_end_with_the_run() {
    let rig = fork(3000, 50);
    let links = std::fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &links.replace("2100,2,60", "2100,2,4"));
    rig.import("");
    rig.assign("--set end=08:01", "study");
    rig.judge("[[close]]\nlinks = ['main']\nfrom = '06:00'\nto = '18:00'");
    let distances = rig.batches("project/project/skims.parquet");
    let distances = Vec::from_iter(
        distances.flat_map(|it| Vec::from_iter(it["distance_m"].as_primitive::<Float32Type>())),
    );
    assert!(distances.contains(&Some(7200.0)) && !distances.contains(&Some(6000.0)), "{distances:?}");
}

#[test]
fn skims_have_no_way_over_a_link_that_is_shut_for_good() {
    let rig = one_road(50);
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,2,50\n3,4,50\n");
    rig.study_files();
    rig.judge("[[close]]\nlinks = ['main']\nfrom = '06:00'");
    let times = rig.batches("project/project/skims.parquet");
    let times = times.flat_map(|it| Vec::from_iter(it["time_s"].as_primitive::<Float32Type>()));
    assert_eq!(times.flatten().fold(0.0, f32::max), 120.0);
}

#[test]
fn measures_know_the_lanes_of_the_hour_and_of_the_plan() {
    let rig = one_road(2600);
    let links = std::fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &format!("{links}side,3,5,2100,1,60,1800\n"));
    rig.study_files();
    rig.judge("[[change]]\nlinks = ['out']\nlanes = 1\nfrom = '06:00'\nto = '10:00'");
    assert!(rig.figure_of("out", "delay_hours_caused") > 500.0);
    let green =
        |to, lanes| format!("{{ from = ['main'], to = ['{to}'], start = 0, length = 30, lanes = {lanes} }}");
    rig.judge(&format!(
        "[[signal]]\nnode = 3\ncycle = 90\ngreens = [{}, {}]",
        green("out", 2),
        green("side", 1)
    ));
    assert!((rig.figure_of("main", "volume_over_capacity") - 1.0).abs() < 0.03);
}

#[test]
fn plans_and_lanes_that_change_over_queues_are_exact_on_workers_though_one_is_killed() {
    let rig = fork(3000, 0);
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,4,1000\n1,5,300\n");
    let table = "[[table]]\nfile = 'demand.csv'\nperiod = '07:00-08:00'\n";
    rig.write(
        "files/demand.toml",
        &format!("{table}class = 'car'\n{table}class = 'truck'\nscale = 0.1\npce = 2.5"),
    );
    rig.ok("import gmns files --demand files/demand.toml --out roads");
    rig.assign("", "study");
    let mut project = "[[ban]]\nlinks = ['main', 'out']\npenalty = 45\n".to_owned();
    for spell in 0..9 {
        let hours = format!("from = '07:{:02}'\nto = '07:{:02}'\n", 6 * spell + 3, 6 * spell + 8 + spell % 2);
        let (start, length) = [(0, 30), (35, 20), (20, 50)][spell % 3];
        project += &format!(
            "[[change]]\nlinks = ['in', 'out']\nlanes = {}\nspeed_kph = {}\n{hours}\
             [[signal]]\nnode = 2\ncycle = 70\n{hours}greens = [{{ from = ['in'], to = ['main'], start = 0, length = 30 }}, \
             {{ from = ['in'], to = ['d1'], start = {start}, length = {length} }}]\n",
            [0.5, 2.0, 1.0, 3.0][spell % 4],
            20 + 5 * spell,
        );
    }
    rig.write("project.toml", &project);
    let compare = "compare study --project project.toml --seeds 2 --iterations 6 --no-report";
    rig.ok(&format!("{compare} --sequential --out expected"));
    let mut run = rig.start(&format!("{compare} --workers 2 --out out"));
    rig.wait_for_workers(&mut run, "out", 2).workers()[1].signal(Signal::KILL);
    run.exits_with(0);
    assert_eq!(rig.json("out/comparison.json")["digest"], rig.json("expected/comparison.json")["digest"]);
    rig.assert_results("out/project", &rig.results("expected/project"));
}

/// The trips to `out` have one lane that is green for a third of the time, and so passes 600 an hour, while the two lanes to `side` stand empty.
#[test]
fn a_links_load_is_that_of_its_fullest_lane_group() {
    let rig = one_road(540);
    let links = std::fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &format!("{links}side,3,5,2100,1,60,1800\n"));
    rig.study_files();
    rig.judge(
        "[[signal]]\nnode = 3\ncycle = 90\ngreens = [\
         { from = ['main'], to = ['out'], start = 0, length = 30, lanes = 1 },\
         { from = ['main'], to = ['side'], start = 35, length = 50, lanes = 2 }]",
    );
    let load = rig.figure_of("main", "volume_over_capacity");
    let volume = rig.figure_of("main", "peak_hour_volume");
    // They take 5 minutes to the light, and the last green before 08:00 ends at 07:59. So that hour has 54 minutes' trips.
    assert!((volume - 486.0).abs() <= 1.0 && (load - 0.81).abs() < 0.005, "{load} {volume}");
}
