//! The rules of the road that MATSim's files give.

use crate::matsim::{COMMUTE, population, ring};
use crate::matsim_days::{config, parameters};
use crate::rig::Files;

const FAST: &str = "fast work";
const SLOW: &str = "slow1 slow2 work";

fn commute() -> Files {
    ring().with("plans.xml", population(1, COMMUTE))
}

#[test]
fn disallowed_next_links_are_not_driven() {
    for (bans, expected) in [
        (r#"{"car":[["fast"]]}"#, SLOW),
        ("{&quot;car&quot;:[[&quot;fast&quot;,&quot;work&quot;]]}", SLOW),
        (r#"{"car":[["fast","work","back"]]}"#, FAST),
        (r#"{"bus":[["fast"]]}"#, FAST),
    ] {
        let banned = format!(
            "><attributes><attribute name='disallowedNextLinks'>{bans}</attribute></attributes></link>"
        );
        let files = commute().edit("network.xml", r#"permlanes="1"/>"#, &banned);
        assert_eq!(files.import(&[]).routes(), [expected], "{bans}");
        let earlier = files.edit("plans.xml", "'home'", "'back'");
        assert_eq!(earlier.import(&[]).routes(), [format!("home {expected}")], "{bans}");
    }
}

#[test]
fn every_main_mode_is_driven_on_its_own_links() {
    let persons = ["car", "freight"]
        .map(|mode| format!("<person id='{mode}'><plan>{}</plan></person>", COMMUTE.replace("car", mode)));
    let files = ring()
        .with("plans.xml", format!("<population>{}</population>", persons.concat()))
        .with("config.xml", config(&[("qsim", "mainMode=car,freight")]));
    let import = files.import(&[]);
    assert!(import.routes() == [FAST; 2] && import.has_note("guess: no link names the mode `freight`"));
    let network = String::from_utf8_lossy(files.contents("network.xml"))
        .replace(r#""1"/>"#, "'1' modes='car,freight'/>");
    let trips = files.with("network.xml", network).import(&[]).run("");
    assert_eq!(
        Vec::from_iter(trips.iter().map(|trip| (&*trip.person, &*trip.route))),
        [("car/1", FAST), ("freight/1", SLOW)]
    );
}

fn with_changes(events: &[(&str, &str)]) -> Files {
    let event = |(time, change): &(&str, &str)| {
        format!("<networkChangeEvent startTime='{time}'><link refId='fast'/>{change}</networkChangeEvent>")
    };
    commute()
        .with(
            "works.xml",
            format!(
                "<networkChangeEvents>{}</networkChangeEvents>",
                String::from_iter(events.iter().map(event))
            ),
        )
        .with("config.xml", config(&[("network", "timeVariantNetwork=true inputChangeEventsFile=works.xml")]))
}

#[test]
fn a_change_to_a_link_lasts_until_the_next() {
    let (shut, open) =
        ("<flowCapacity type='scaleFactor' value='0'/>", "<flowCapacity type='absolute' value='0.5'/>");
    for (events, expected) in [
        (&[("07:00", shut)][..], SLOW),
        (&[("09:00", open), ("07:00", shut)], SLOW),
        (&[("07:30", open), ("07:00", shut)], FAST),
    ] {
        assert_eq!(with_changes(events).import(&[]).routes(), [expected], "{events:?}");
    }
    assert!(
        with_changes(&[]).without("works.xml").try_import(&[]).err().unwrap().problem.contains("works.xml")
    );
}

/// The slow way takes 100 s more. An hour is worth (6 + 6) / 0.5, so those are worth 0.67.
#[test]
fn a_toll_is_weighed_by_the_scoring() {
    let cost = |hours: [&str; 2], amount| {
        format!("<cost start_time='{}' end_time='{}' amount='{amount}'/>", hours[0], hours[1])
    };
    let (morning, evening) = (["06:00", "10:00"], ["15:00", "19:00"]);
    for (kind, own, general, expected) in [
        ("link", String::new(), cost(morning, 0.7), SLOW),
        ("link", String::new(), cost(morning, 0.6).repeat(2), FAST),
        ("link", cost(evening, 9.0), cost(morning, 9.0), FAST),
        ("link", cost(["07:30", "09:00"], 0.1) + &cost(morning, 0.7), String::new(), SLOW),
        ("link", String::new(), cost(["07:30", "09:00"], 0.1) + &cost(morning, 0.7), FAST),
        ("distance", cost(morning, 0.0007), String::new(), SLOW),
        ("cordon", String::new(), cost(morning, 0.7), SLOW),
    ] {
        let files = commute()
            .with("toll.xml", format!("<roadpricing type='{kind}'><links><link id='fast'>{own}</link></links>{general}</roadpricing>"))
            .with("config.xml", config(&[("roadpricing", "tollLinksFile=toll.xml"), ("planCalcScore", "marginalUtilityOfMoney=0.5")]));
        assert_eq!(files.import(&[]).routes(), [expected], "{kind} {own} {general}");
    }
}

/// The toll is worth paying at 18 an hour or more. Each driver has a subpopulation, or none.
fn tolled(scoring: &str, subpopulations: &[&str]) -> Files {
    let persons = subpopulations.iter().enumerate().map(|(id, name)| {
        let own = format!("<attributes><attribute name='subpopulation'>{name}</attribute></attributes>");
        format!(
            "<person id='{id}'>{}<plan>{COMMUTE}</plan></person>",
            if name.is_empty() { "" } else { &own }
        )
    });
    let toll = "<roadpricing type='link'><links><link id='fast'/></links><cost amount='0.5'/></roadpricing>";
    ring()
        .with("plans.xml", format!("<population>{}</population>", String::from_iter(persons)))
        .with("toll.xml", toll)
        .with("config.xml", config(&[("roadpricing", "tollLinksFile=toll.xml"), ("scoring", scoring)]))
}

#[test]
fn a_value_of_time_is_that_of_the_drivers_subpopulation_and_mode() {
    let set = |kind, pairs, inside: &str| {
        format!("<parameterset type='{kind}'>{}{inside}</parameterset>", parameters(pairs))
    };
    let hurried = set("modeParams", "mode=car marginalUtilityOfTraveling_util_hr=-60", "");
    let scoring = set("scoringParameters", "subpopulation=couriers", &hurried)
        + &set("scoringParameters", "subpopulation=default", "");
    for (subpopulation, expected) in [("", SLOW), ("pupils", SLOW), ("couriers", FAST)] {
        assert_eq!(tolled(&scoring, &[subpopulation]).import(&[]).routes(), [expected], "{subpopulation}");
    }
    let mixed = tolled(&scoring, &["couriers", "", "couriers"]).import(&[]);
    assert!(mixed.routes() == [FAST; 3] && mixed.has_note("guess: the drivers of `car` differ"));

    for (scoring, expected) in
        [("traveling=-60", FAST), ("traveling_car=-60", FAST), ("traveling_pt=-60", SLOW)]
    {
        assert_eq!(tolled(scoring, &[""]).import(&[]).routes(), [expected], "{scoring}");
    }
}

#[test]
fn types_of_vehicle_that_share_a_class_do_not_lend_it_one_of_their_names() {
    for (types, expected) in [
        (["diesel", "electric", "electric"], &["car"][..]),
        (["electric", "diesel", "electric"], &["car"]),
        (["diesel", "truck", "electric"], &["car-1", "truck"]),
        (["diesel"; 3], &["diesel"]),
    ] {
        let persons = (0..3).map(|id| format!("<person id='{id}'><plan>{COMMUTE}</plan></person>"));
        let vehicles = types
            .iter()
            .zip(0..)
            .map(|(kind, id)| format!("<vehicleType id='{kind}'/><vehicle id='{id}' type='{kind}'/>"));
        let settings = [("qsim", "vehiclesSource=fromVehiclesData"), ("vehicles", "vehiclesFile=fleet.xml")];
        let files = ring()
            .with("plans.xml", format!("<population>{}</population>", String::from_iter(persons)))
            .with(
                "fleet.xml",
                format!("<vehicleDefinitions>{}</vehicleDefinitions>", String::from_iter(vehicles)),
            )
            .with("config.xml", config(&settings));
        let import = files.import(&[]);
        let names = Vec::from_iter(import.rules().classes.into_iter().map(|class| class.name));
        assert!(names == expected || (names.is_empty() && expected == ["car"]), "{types:?} gave {names:?}");
        assert_eq!(
            import.has_note("types of vehicle of one size (`diesel`, `electric`)"),
            expected != ["diesel"]
        );
    }
}
