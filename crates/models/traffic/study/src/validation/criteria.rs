//! The criteria that reviewers usually apply. `docs/reference/validation.md` gives their sources.

use tidewarp_import::reading::{names, words_of};

use super::error;
use super::flows::{Flows, Sum};
use super::journeys::JourneyTime;
use crate::counts::{Fit, Flow, geh, hourly_total, share};

const TAG: &str = "TAG M3.1";
const TOOLBOX: &str = "FHWA microsimulation";
const REGIONAL: &str = "FHWA regional";
const MOST: Target = Target::ShareOver(0.85);
const ROAD_TYPES: [(&str, &str, f64); 4] = [
    ("fhwa_freeways", "freeways", 0.07),
    ("fhwa_principal_arterials", "principal arterials", 0.1),
    ("fhwa_minor_arterials", "minor arterials", 0.15),
    ("fhwa_collectors", "collectors", 0.25),
];

#[derive(Clone, Copy)]
enum Target {
    ShareOver(f64),
    All,
    ShareUnder(f64),
    /// The figure is an error, as a share of what was observed.
    Within(f64),
    Over(f64),
    Under(f64),
}

pub struct Criterion {
    pub key: &'static str,
    pub source: &'static str,
    pub what: String,
    target: Target,
    /// `None` if nothing was observed that it could be judged by.
    pub value: Option<f64>,
}

impl Criterion {
    pub fn is_met(&self) -> Option<bool> {
        let value = self.value?;
        Some(match self.target {
            Target::ShareOver(least) | Target::Over(least) => value > least,
            Target::ShareUnder(most) | Target::Under(most) => value < most,
            Target::Within(most) => value.abs() <= most,
            Target::All => value == 1.0,
        })
    }

    pub fn target_in_words(&self) -> String {
        let percent = |share: f64| (1000.0 * share).round() / 10.0;
        match self.target {
            Target::ShareOver(least) => format!("over {}%", percent(least)),
            Target::ShareUnder(most) => format!("under {}%", percent(most)),
            Target::Within(most) => format!("within {}%", percent(most)),
            Target::Over(least) => format!("over {least}"),
            Target::Under(most) => format!("under {most}"),
            Target::All => "all".into(),
        }
    }

    pub fn value_in_words(&self) -> String {
        match (self.value, self.target) {
            (None, _) => String::new(),
            (Some(value), Target::ShareOver(_) | Target::All) => format!("{:.1}%", 100.0 * value),
            (Some(value), Target::ShareUnder(_)) => format!("{:.2}%", 100.0 * value),
            (Some(value), Target::Within(_)) => format!("{:+.1}%", 100.0 * value),
            (Some(value), Target::Over(_)) => format!("{value:.3}"),
            (Some(value), Target::Under(_)) => format!("{value:.2}"),
        }
    }

    pub fn outcome(&self) -> &'static str {
        self.is_met().map_or("no data", |is_met| if is_met { "met" } else { "not met" })
    }
}

pub fn judge(flows: &Flows, journeys: &[JourneyTime], gap: Option<f64>) -> Vec<Criterion> {
    let [main, held_out] = flows.of_links();
    let share_of =
        |flows: &[&Flow], test: fn(&Flow) -> Option<bool>| share(flows.iter().copied().filter_map(test));
    let error_of = |flows: &[&Flow]| {
        let [modelled, counted] = hourly_total(flows.iter().copied());
        error(modelled, counted)
    };
    let [modelled, counted] = hourly_total(main.iter().copied().filter(|flow| flow.is_hourly()));
    let total_geh = main.iter().any(|flow| flow.is_hourly()).then(|| geh(modelled, counted));
    let screenlines =
        share(flows.sums.iter().filter(|it| it.by == "screenline").map(Sum::is_a_good_screenline));
    let timely = share(journeys.iter().map(JourneyTime::passes));
    let of_journeys = "Journeys within 15% or a minute";
    let general = [
        ("tag_links", TAG, "Counts that pass on flow or on GEH", MOST, share_of(&main, Flow::passes)),
        ("tag_links_held_out", TAG, "The same, of those held out", MOST, share_of(&held_out, Flow::passes)),
        ("tag_screenlines", TAG, "Screenlines within 5%", Target::All, screenlines),
        ("tag_journeys", TAG, of_journeys, MOST, timely),
        ("tag_gap", TAG, "The study's gap", Target::ShareUnder(0.001), gap),
        ("fhwa_flows", TOOLBOX, "Counts that pass on flow", MOST, share_of(&main, Flow::is_near)),
        ("fhwa_geh", TOOLBOX, "Counts with a GEH under 5", MOST, share_of(&main, Flow::has_good_geh)),
        ("fhwa_total", TOOLBOX, "The sum of all counts", Target::Within(0.05), error_of(&main)),
        ("fhwa_total_geh", TOOLBOX, "The GEH of that sum", Target::Under(4.0), total_geh),
        ("fhwa_journeys", TOOLBOX, of_journeys, MOST, timely),
        ("fhwa_r2", REGIONAL, "R² of modelled and counted", Target::Over(0.88), Fit::of_flows(&main).r2),
    ];
    let general = general.map(|(key, source, what, target, value)| Criterion {
        key,
        source,
        what: what.into(),
        target,
        value,
    });
    let of_types = ROAD_TYPES.map(|(key, name, most)| Criterion {
        key,
        source: REGIONAL,
        what: format!("The sum on {name}"),
        target: Target::Within(most),
        value: error_of(&Vec::from_iter(
            main.iter().copied().filter(|it| road_type(it.group()) == Some(name)),
        )),
    });
    general.into_iter().chain(of_types).collect()
}

/// The first whose name is in the group's, so that an `interstate principal arterial` is a freeway.
fn road_type(group: &str) -> Option<&'static str> {
    let words = format!("_{}_", words_of(group).join("_"));
    let is_named = |list: &str| {
        let is_there =
            |name: &&str| ["", "s"].iter().any(|plural| words.contains(&format!("_{name}{plural}_")));
        names(&format!("roads: {list}")).iter().any(is_there)
    };
    ROAD_TYPES.iter().map(|it| it.1).find(|name| is_named(name)).filter(|_| !is_named("others"))
}

#[cfg(test)]
mod tests {
    use super::road_type;

    #[test]
    fn a_group_has_a_target_only_if_its_name_tells_the_type_of_road() {
        for (group, expected) in [
            ("Principal Arterial - Interstate", Some("freeways")),
            ("Motorways", Some("freeways")),
            ("major_arterial", Some("principal arterials")),
            ("secondary", Some("minor arterials")),
            ("Minor Collector", Some("collectors")),
            ("motorway_link", None),
            ("Freeway ramp", None),
            ("Non-freeway", None),
            ("arterial", None),
            ("3", None),
        ] {
            assert_eq!(road_type(group), expected, "{group}");
        }
    }
}
