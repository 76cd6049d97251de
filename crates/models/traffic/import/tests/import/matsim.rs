use crate::rig::{Files, at};

/// A ring, on which `fast` takes 100 s and `slow1 slow2` 200 s. The other links take 100 s each.
const NETWORK: &str = r#"<?xml version="1.0" encoding="utf-8"?>
<!DOCTYPE network SYSTEM "network_v2.dtd">
<network>
  <attributes><attribute name="coordinateReferenceSystem" class="java.lang.String">EPSG:2056</attribute></attributes>
  <nodes>
    <node id="a" x="0" y="0"/> <node id="b" x="1000" y="0"/> <node id="c" x="1500" y="800"/>
    <node id="d" x="2000" y="0"/> <node id="e" x="1000" y="-3000"/>
  </nodes>
  <links capperiod="12:00:00">
    <link id="home" from="a" to="b" length="1000" freespeed="10" capacity="21600" permlanes="1"/>
    <link id="fast" from="b" to="d" length="1000" freespeed="10" capacity="21600" permlanes="1" modes="bus, car"/>
    <link id="slow1" from="b" to="c" length="1000" freespeed="10" capacity="21600" permlanes="1"/>
    <link id="slow2" from="c" to="d" length="1000" freespeed="10" capacity="21600" permlanes="1"/>
    <link id="work" from="d" to="e" length="1000" freespeed="10" capacity="21600" permlanes="1"/>
    <link id="back" from="e" to="a" length="1000" freespeed="10" capacity="21600" permlanes="1"></link>
    <link id="rail" from="b" to="d" length="1000" freespeed="Infinity" capacity="9999" permlanes="1" modes="pt"/>
  </links>
</network>
"#;

const OLD_PLANS: &str = r#"<plans>
  <person id="ann"><plan>
    <act type="h" link="home" end_time="08:00"/>
    <leg mode="car"><route>b c d</route></leg>
    <act type="w" link="work" dur="01:00" end_time="24:00"/>
    <leg mode="car"><route> e a </route></leg>
    <act type="h" link="home"/>
  </plan></person>
</plans>
"#;

const PLANS: &str = r#"<population>
  <person id="ann">
    <attributes><attribute name="age" class="java.lang.Integer">40</attribute></attributes>
    <plan selected="no">
      <activity type="h" link="home" end_time="05:00:00"/><leg mode="car"/><activity type="w" link="back"/>
    </plan>
    <plan selected="yes">
      <activity type="h" link="home" end_time="08:00:00"/>
      <leg mode="car"><route type="links" start_link="home" end_link="work">home slow1 slow2 work</route></leg>
      <activity type="w" link="work" max_dur="01:00:00"/>
      <leg mode="car"><route type="links" start_link="work" end_link="home">work back home</route></leg>
      <activity type="h" link="home"/>
    </plan>
  </person>
</population>
"#;

pub fn ring() -> Files {
    Files::new("matsim").with("network.xml", NETWORK).with("plans.xml", PLANS)
}

pub fn old_ring() -> Files {
    ring().with("plans.xml", OLD_PLANS)
}

pub fn population(persons: usize, plan: &str) -> String {
    let persons: String =
        (0..persons).map(|id| format!("<person id='{id}'><plan>{plan}</plan></person>\n")).collect();
    format!("<population>{persons}</population>")
}

pub const COMMUTE: &str = "<activity link='home' end_time='08:00'/><leg mode='car'/><activity link='work'/>";

#[test]
fn given_routes_are_kept_in_old_and_current_formats() {
    for files in [ring(), old_ring(), ring().gzipped()] {
        let import = files.import(&[]);
        let trips = import.run("");
        let trips: Vec<_> =
            trips.iter().map(|trip| (&*trip.person, &*trip.route, trip.depart, trip.arrive)).collect();
        let outward = ("ann/1", "slow1 slow2 work", at("08:00"), at("08:05"));
        assert_eq!(trips, [outward, ("ann/2", "back home", at("09:05"), at("09:08:20"))]);
        assert_eq!(import.labels().crs.as_deref(), Some("EPSG:2056"));
        assert!(import.text("persons.csv").contains(",ann,2\n"));
    }
}

#[test]
fn a_missing_route_is_computed_and_sets_the_next_departure() {
    let trips = old_ring().edit("plans.xml", "<route>b c d</route>", "").import(&[]).run("");
    assert_eq!((&*trips[0].route, trips[1].depart), ("fast work", at("09:03:20")));
}

#[test]
fn a_route_over_a_link_that_is_taken_out_is_replaced() {
    for files in [ring(), old_ring()] {
        let import = files.import(&["--without-link", "slow2"]);
        assert_eq!(import.routes(), ["back home", "fast work"]);
        assert!(import.has_note("routes replaced"));
    }
}

#[test]
fn activities_without_a_link_for_cars_use_the_nearest() {
    let plan = "<activity x='400' y='30' end_time='08:00'/><leg mode='car'/><activity link='rail' x='1600' y='-1400'/>";
    assert_eq!(ring().with("plans.xml", population(1, plan)).import(&[]).routes(), ["fast work"]);
}

#[test]
fn legs_that_are_not_driven_are_listed_and_take_their_time() {
    let plan = "<activity link='back' end_time='08:00'/><leg mode='walk'><route type='generic' trav_time='00:04:00'/></leg>\
                <activity link='home' max_dur='00:00:00'/><leg mode='car'><route type='links'>home</route></leg>\
                <activity link='home' max_dur='00:01:00'/><leg mode='car'/><activity link='work'/>";
    let import = ring().with("plans.xml", population(1, plan)).import(&[]);
    assert_eq!(import.skipped(), ["other_mode,back,home,1,0,1", "same_place,home,home,1,0,2"]);
    assert_eq!(import.run("")[0].depart, at("08:05"));
}

#[test]
fn a_leg_with_no_way_there_is_listed() {
    let import = ring().import(&["--without-link", "back", "--accept", "routes"]);
    assert_eq!(import.skipped(), ["no_route,e,b,1,ann,2"]);
}

#[test]
fn capacity_follows_its_period_and_the_sample() {
    let headway = |files: Files, arguments: &[&str]| {
        let trips = files.import(&[arguments, &["--rounds", "1"]].concat()).run("");
        // The first few of a sample use capacity that the link has saved up.
        let headway = trips[5].arrive - trips[4].arrive;
        // That is two headways, times the share of the trips that is left out.
        assert_eq!(trips[5].arrive - trips[0].arrive, 5 * headway - 2 * (headway - 2000));
        headway
    };
    let plans = |name| ring().without("plans.xml").with(name, population(6, COMMUTE));
    let config =
        r#"<config><module name="qsim"><param name="flowCapacityFactor" value="0.25"/></module></config>"#;
    assert_eq!(headway(plans("plans.xml"), &[]), 2000);
    assert_eq!(headway(plans("plans.xml"), &["--sample", "0.5"]), 4000);
    assert_eq!(headway(plans("town-v1.2-10pct.plans.xml"), &[]), 20_000);
    assert_eq!(headway(plans("plans-10pct.xml").with("config.xml", config), &[]), 8000);
    assert_eq!(headway(plans("plans-10pct.xml"), &["--sample", "1"]), 2000);
}

#[test]
fn a_samples_storage_is_scaled_like_its_flow_whatever_the_configuration_says() {
    let config = r#"<config><module name="qsim"><param name="flowCapacityFactor" value="0.1"/>
                    <param name="storageCapacityFactor" value="0.3"/></module></config>"#;
    let import = ring().with("config.xml", config).import(&[]);
    assert!(import.text("scenario.toml").contains("storage_factor = 0.1\n") && import.has_note("not by 0.3"));
}

#[test]
fn of_several_populations_the_largest_is_read_unless_another_is_named() {
    let files = ring().with("many.xml", population(50, COMMUTE)).with("events.xml", "<events/>");
    assert_eq!(files.import(&[]).summary.trips, 50);
    assert_eq!(files.import(&["--plans", "plans.xml"]).summary.trips, 2);
    let config = r#"<config><module name="plans"><param name="inputPlansFile" value="in/plans.xml.gz"/></module></config>"#;
    assert_eq!(files.with("config.xml", config).import(&[]).summary.trips, 2);
}

#[test]
fn plans_in_another_coordinate_system_are_refused_or_noted() {
    let plans = |east: u32, system: &str| {
        let plan = format!(
            "<activity x='{}' y='30' end_time='08:00'/><leg mode='car'/><activity x='{}' y='-1400'/>",
            east + 400,
            east + 1600
        );
        let stated = format!(
            "<population><attributes><attribute name='coordinateReferenceSystem'>{system}</attribute></attributes>\n"
        );
        ring().with("plans.xml", population(3, &plan).replace("<population>", &stated))
    };
    for system in ["EPSG:21781", ""] {
        let error = plans(2_000_000, system).try_import(&[]).err().unwrap();
        assert!(error.problem.contains("from every road") && error.place.line == Some(2), "{error}");
    }
    assert!(
        plans(0, "EPSG:21781").import(&[]).has_note("guess: the activities' coordinates are taken to be")
    );
    assert!(!plans(0, "EPSG:2056").import(&[]).has_note("the activities' coordinates"));
}

#[test]
fn a_table_may_stand_in_for_plans() {
    let files = ring().with("od.csv", "origin,destination,trips\nb,e,4\n");
    let import = files.import(&["--demand", "od.csv", "--demand-scale", "0.5", "--period", "05:00-06:00"]);
    assert_eq!(import.routes(), ["fast work"; 2]);
    let error = files.try_import(&["--demand", "network.xml"]).err().unwrap();
    assert!(error.problem.contains("no plans"), "{error}");
    assert_eq!(files.with("demand.toml", "[[table]]\nfile = 'od.csv'").import(&[]).summary.trips, 4);
}

#[test]
fn a_stray_node_does_not_warp_the_search_for_the_nearest_link() {
    // The activity is 560 m from the end of `east`, and 330 m from that of `north`.
    let nodes = [
        ("0", -9999.0, -9999.0),
        ("a", 9.015, 0.0),
        ("b", 9.025, 0.0),
        ("c", 9.01, 0.003),
        ("d", 9.01, 0.013),
    ];
    let nodes = String::from_iter(nodes.map(|(id, x, y)| format!("<node id='{id}' x='{x}' y='{y}'/>")));
    let links = [("east", "a", "b"), ("north", "c", "d"), ("x", "b", "d"), ("y", "d", "b")];
    let links = String::from_iter(links.map(|(id, from, to)| {
        format!("<link id='{id}' from='{from}' to='{to}' length='1100' freespeed='10' capacity='900'/>")
    }));
    let plan = "<activity x='9.01' y='0' end_time='08:00'/><leg mode='car'/><activity link='y'/>";
    let files = Files::new("matsim")
        .with("network.xml", format!("<network><nodes>{nodes}</nodes><links>{links}</links></network>"))
        .with("plans.xml", population(1, plan));
    assert_eq!(files.import(&[]).run("")[0].origin, "d");
}

#[test]
fn plans_in_degrees_are_refused_on_a_map_that_lies_around_its_origin() {
    let day = |x: &str| {
        let stops = String::from_iter((1..=8).map(|stop| {
            format!(
                "<activity x='{}' y='52.5' end_time='08:00'/><leg mode='car'/>",
                x.replace('#', &stop.to_string())
            )
        }));
        ring().with("plans.xml", population(1, &format!("{stops}<activity link='home'/>"))).try_import(&[])
    };
    assert!(day("13.4#").err().unwrap().problem.contains("look like degrees") && day("#00.25").is_ok());
}
