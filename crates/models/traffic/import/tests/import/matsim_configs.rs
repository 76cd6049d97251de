//! Which sample MATSim's configurations say that the plans are.

use crate::matsim::{COMMUTE, population, ring};
use crate::rig::Files;

fn module(name: &str, parameter: &str, value: &str) -> String {
    format!("<module name='{name}'><param name='{parameter}' value='{value}'/></module>\n")
}

fn config(plans: &str, flow: &str) -> String {
    format!(
        "<config>{}{}</config>",
        module("plans", "inputPlansFile", plans),
        module("qsim", "flowCapacityFactor", flow)
    )
}

/// The share, and whether it is a guess.
fn sample(files: &Files, arguments: &[&str]) -> (f64, bool) {
    let provenance = files.import(arguments).labels().provenance;
    (provenance.sample, provenance.caveats.guesses.iter().any(|guess| guess.text.contains("--sample")))
}

#[test]
fn only_the_engine_that_is_run_gives_the_sample() {
    let engines = [("JDEQSim", "0.5"), ("hermes", "0.25"), ("qsim", "0.1")];
    let engines = engines.map(|(name, flow)| module(name, "flowCapacityFactor", flow)).concat();
    for (choice, share) in [
        (String::new(), 0.1),
        (module("controler", "mobsim", "qsim"), 0.1),
        (module("controller", "mobsim", "hermes"), 0.25),
    ] {
        let files = ring().with("config.xml", format!("<config>{engines}{choice}</config>"));
        assert_eq!(sample(&files, &[]), (share, false), "{choice}");
    }
    let error = ring().with("config.xml", config("plans.xml", "0,1")).try_import(&[]).err().unwrap();
    assert!(error.problem.contains("`0,1`") && error.place.line == Some(2), "{error}");
}

#[test]
fn the_sample_is_that_of_the_plans_that_are_read() {
    let with_plans =
        |name| ring().with(name, population(2, COMMUTE)).with("config.xml", config("plans.xml", "0.1"));
    let few = with_plans("few.xml");
    assert_eq!(sample(&few, &[]), (0.1, false));
    assert_eq!(sample(&few, &["--plans", "few.xml"]), (1.0, true));
    assert_eq!(
        sample(&few.with("other.xml", config("few.xml", "0.02")), &["--plans", "few.xml"]),
        (0.02, false)
    );
    assert_eq!(sample(&with_plans("1pct.xml"), &["--plans", "1pct.xml"]), (0.01, true));
    assert_eq!(
        sample(
            &ring().with("a.xml", config("plans.xml", "0.1")).with("b.xml", config("plans.xml", "0.2")),
            &[]
        ),
        (0.1, true)
    );
    let of_a_run =
        with_plans("run.output_plans.xml").with("run.output_config.xml", config("plans.xml", "0.5"));
    assert_eq!(sample(&of_a_run, &["--plans", "run.output_plans.xml"]), (0.5, false));
}

fn naming_no_plans(flow: &str) -> String {
    format!("<config>{}</config>", module("qsim", "flowCapacityFactor", flow))
}

#[test]
fn a_configuration_that_names_no_plans_is_not_taken_for_theirs_in_silence() {
    let own = format!("<config>{}</config>", module("plans", "inputPlansFile", "plans.xml"));
    let files = ring().with("test.xml", naming_no_plans("0.01"));
    assert_eq!(sample(&files.with("config.xml", own), &[]), (1.0, true));
    let files = ring().without("plans.xml").with("config.xml", naming_no_plans("0.1"));
    assert_eq!(
        sample(&files.with("in/few.xml", population(2, COMMUTE)), &["--plans", "in/few.xml"]),
        (0.1, true)
    );
}

#[test]
fn a_configuration_may_come_from_windows() {
    let files = ring()
        .with("many.xml", population(50, COMMUTE))
        .with("config.xml", config(r"C:\in\plans.xml", "0.1"));
    assert_eq!((files.import(&[]).summary.trips, sample(&files, &[])), (2, (0.1, false)));
}

#[test]
fn drafts_beside_the_plans_own_configuration_do_not_stop_the_import() {
    for draft in [naming_no_plans("${FLOW}"), "<config><module></config>".into()] {
        let files = ring().with("config.xml", config("plans.xml", "0.1")).with("draft.xml", draft);
        assert!(sample(&files, &[]) == (0.1, false) && files.import(&[]).has_note("draft.xml"));
    }
}

#[test]
fn a_draft_may_come_first_by_its_name() {
    let files =
        ring().with("run.xml", config("plans.xml", "0.1")).with("draft.xml", "<config><module></config>");
    assert!(sample(&files, &[]) == (0.1, false) && files.import(&[]).has_note("draft.xml"));
    assert!(files.without("run.xml").try_import(&[]).is_err());
}

#[test]
fn a_broken_configuration_that_may_be_the_scenarios_is_refused() {
    for (name, sound) in [("config.xml", naming_no_plans("1")), ("old.xml", config("plans.xml", "1"))] {
        let broken = config("plans.xml", "0.1").replace("</config>", "<module></config>");
        let said = ring().with(name, sound).with("run.xml", broken).refusal(&[]);
        assert!(said.contains("run.xml:"), "{said}");
    }
}

#[test]
fn so_is_one_that_breaks_before_its_first_tag() {
    let said = ring().with("config.xml", format!("<!-- mine {}", config("plans.xml", "0.1"))).refusal(&[]);
    assert!(said.contains("config.xml:"), "{said}");
}
