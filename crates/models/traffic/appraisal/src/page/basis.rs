//! What every page says of how its figures were made.

use super::html::{Html, element, table, text, within};
use crate::inputs::{Collector, Inputs, Rules, Settings};
use crate::series::{Series, Year};
use crate::worth::Project;

const FIXED: &str =
    "The same trips are made with and without the project, so induced traffic is not counted.";
const RESPONDING: &str =
    "Demand responds to the project, so time and running costs are the gain in travellers' surplus.";
const MIXED: &str = "Demand responds in only some of the runs, and the others count no induced traffic.";
const LIMITS: &str = "The figures leave out periods that were not modelled, reliability, delays during the works, and taxes. \
                      The intervals cover the model's noise, and not errors in the forecasts, values or costs.";

pub fn heading(settings: &Settings) -> Html {
    let Settings { currency, price_year, opening_year, last_year, .. } = settings;
    let rate = |(&from, rate): (&Year, &f64)| {
        let from = if from == Year::MIN { String::new() } else { format!(" from {from}") };
        format!("{}%{from}", (100.0 * rate) as f32)
    };
    let rates = Vec::from_iter(settings.discount_rates.iter().map(rate)).join(", and ");
    let words = format!(
        "Benefits from {opening_year} to {last_year}, in {currency} at {price_year} prices, discounted to {price_year} at {rates}."
    );
    element("p class=\"terms\"", words)
}

pub fn section(inputs: &Inputs, projects: &[Project]) -> Html {
    let mut are_fixed =
        projects.iter().flat_map(|it| &it.findings).map(|(_, it)| it.judgement.has_fixed_demand());
    let demand = match (are_fixed.clone().all(|is| is), are_fixed.any(|is| is)) {
        (true, _) => FIXED,
        (_, true) => MIXED,
        _ => RESPONDING,
    };
    let (settings, values) = (&inputs.settings, &inputs.values);
    let rule = match settings.rules() {
        Rules::Usdot => {
            "The ratio follows US DOT: benefits and residual value, less maintenance, over capital. Tolls are a transfer."
        }
        Rules::Tag if settings.toll_collector == Some(Collector::Private) => {
            "The ratio follows TAG: benefits and residual value, over capital and maintenance. Tolls go to a private operator."
        }
        Rules::Tag => {
            "The ratio follows TAG: benefits and residual value, less tolls paid, over capital and maintenance less revenue."
        }
    };
    let ends = |series: &Series| {
        let [first, last] =
            [settings.opening_year, settings.last_year].map(|year| series.in_year(year) as f32);
        text(if first == last { first.to_string() } else { format!("{first} to {last}") })
    };
    let rows = values
        .classes
        .iter()
        .map(|(name, it)| vec![text(name), ends(&it.person_hour), ends(&it.occupancy), ends(&it.running)]);
    let running = format!("Cost per {}", values.distance.name.trim_end_matches('s'));
    let used = table("table", &["Class", "Value of a person-hour", "Persons in a vehicle", &running], rows);
    super::section("Basis", within("div", [element("p", format!("{rule} {demand} {LIMITS}")), used]))
}
