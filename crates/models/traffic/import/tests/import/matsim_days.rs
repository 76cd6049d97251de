//! Which files and plans are read, and when their trips leave.

use crate::matsim::{COMMUTE, old_ring, population, ring};
use crate::rig::{Files, at};

pub fn parameters(pairs: &str) -> String {
    let pairs = pairs.split_whitespace().filter_map(|pair| pair.split_once('='));
    pairs.map(|(name, value)| format!("<param name='{name}' value='{value}'/>")).collect()
}

/// Each module has `name=value` pairs, or else XML.
pub fn config(modules: &[(&str, &str)]) -> String {
    let module = |&(name, inside): &(&str, &str)| {
        let inside = if inside.starts_with('<') { inside.into() } else { parameters(inside) };
        format!("<module name='{name}'>{inside}</module>")
    };
    format!("<config>{}</config>", String::from_iter(modules.iter().map(module)))
}

fn last_departure(files: &Files) -> u64 {
    files.import(&[]).run("").last().unwrap().depart
}

#[test]
fn the_files_that_the_configuration_names_are_read_or_missed_aloud() {
    let slow = ring().edit("network.xml", r#"to="d" length="1000""#, r#"to="d" length="3000""#);
    let files = || {
        ring()
            .with("policy/network.xml", slow.contents("network.xml"))
            .with("policy/plans.xml", population(3, COMMUTE))
    };
    let naming = |folder| {
        config(&[
            ("network", &format!("inputNetworkFile={folder}network.xml")),
            ("plans", &format!("inputPlansFile={folder}plans.xml")),
        ])
    };
    let declared = format!("<!DOCTYPE config [<!ENTITY BASE 'policy'>]>{}", naming("&BASE;/"));
    for config in [naming("policy/"), declared] {
        assert_eq!(files().with("config.xml", config).import(&[]).routes(), ["slow1 slow2 work"; 3]);
    }
    assert!(
        files()
            .with("config.xml", naming("gone/"))
            .import(&[])
            .has_note("guess: network.xml is read in place of gone/")
    );
    let error = files().with("config.xml", naming("other-")).try_import(&[]).err().unwrap();
    assert!(error.problem.contains("other-plans.xml") && error.fix.contains("--plans"), "{error}");
}

#[test]
fn an_activity_with_a_duration_and_an_end_time_ends_by_the_configurations_rule() {
    let both = || ring().edit("plans.xml", "max_dur", "end_time='17:00:00' max_dur");
    let ruled = |files: Files, rule| {
        files.with("config.xml", config(&[("plans", &format!("activityDurationInterpretation={rule}"))]))
    };
    assert_eq!(last_departure(&both()), at("17:00"));
    assert_eq!(last_departure(&ruled(both(), "minOfDurationAndEndTime")), at("09:05"));
    assert_eq!(last_departure(&ruled(old_ring(), "tryEndTimeThenDuration")), at("24:00"));
    assert!(old_ring().import(&[]).has_note("guess: activities that end after their duration"));
    assert!(ruled(both(), "whichever").try_import(&[]).is_err());
}

#[test]
fn a_leg_that_is_not_driven_takes_the_time_that_its_mode_needs() {
    let set = parameters("mode=walk teleportedModeSpeed=1.0 beelineDistanceFactor=1.5");
    let set = format!("<parameterset type='teleportedModeParameters'>{set}</parameterset>");
    for (mode, module, expected) in [
        ("walk", ("routing", set.as_str()), "07:55"),
        ("walk", ("planscalcroute", "teleportedModeSpeed_walk=1.3"), "07:40"),
        ("walk", ("global", ""), "07:56:48"),
        ("pt", ("global", ""), "07:13:20"),
    ] {
        let plan = format!(
            "<activity link='back' x='0' y='0' end_time='07:00'/><leg mode='{mode}'/>\
             <activity link='home' x='1800' y='0' max_dur='00:10'/><leg mode='car'/><activity link='work'/>"
        );
        let files = ring().with("plans.xml", population(1, &plan)).with("config.xml", config(&[module]));
        assert_eq!(last_departure(&files), at(expected), "{mode} {module:?}");
    }
}

#[test]
fn the_last_of_two_selected_plans_is_driven() {
    assert_eq!(last_departure(&ring().edit("plans.xml", r#"selected="no""#, "selected='yes'")), at("09:05"));
}

#[test]
fn a_route_may_have_entities_and_character_data() {
    for written in ["b-&gt;c", "b-&#62;c", "<![CDATA[b->c]]>"] {
        let files = ring().edit("network.xml", "slow1", "b-&gt;c").edit("plans.xml", "slow1", written);
        assert_eq!(files.import(&[]).routes()[0], "b->c slow2 work");
    }
}

#[test]
fn a_facility_places_an_activity() {
    let files = ring()
        .with("plans.xml", population(1, &COMMUTE.replace("link='work'", "facility='mill'")))
        .with("places.xml", "<facilities><facility id='mill' x='0' y='0' linkId='work'/></facilities>")
        .with("config.xml", config(&[("facilities", "inputFacilitiesFile=places.xml")]));
    assert_eq!(files.import(&[]).routes(), ["fast work"]);
}

#[test]
fn nobody_leaves_before_the_simulation_starts() {
    let within = |hours| ring().with("config.xml", config(&[("qsim", hours)]));
    assert_eq!(last_departure(&within("startTime=10:00:00 endTime=00:00:00")), at("11:05"));
    assert!(within("startTime=undefined endTime=09:00:00").import(&[]).has_note("not used: the endTime"));
}
