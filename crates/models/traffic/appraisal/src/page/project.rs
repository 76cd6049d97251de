//! One project's page.

use std::collections::BTreeSet;

use super::html::{Html, bar, document, element, messages, table, text, within};
use super::{basis, outcome, range, ratio, section, whole};
use crate::inputs::{Inputs, Settings};
use crate::ledger::Item;
use crate::run::{Finding, Run};
use crate::series::Year;
use crate::worth::Project;

pub fn page(project: &Project, [place, count]: [usize; 2], inputs: &Inputs, warnings: &[String]) -> Vec<u8> {
    let settings = &inputs.settings;
    let of_runs =
        project.findings.iter().flat_map(|(run, it)| it.judgement.warnings.iter().chain(&run.warnings));
    let place =
        if project.bcr.is_some() { format!(", place {place} of {count} by ratio") } else { String::new() };
    let body = [
        element("p class=\"kicker\"", format!("Appraisal{place}")),
        element("h1", project.name),
        basis::heading(settings),
        headline(project, settings),
        messages("To bear in mind", &Vec::from_iter(project.remarks.iter().chain(warnings))),
        section("Present values", present_values(project)),
        section("What was modelled", modelled(project)),
        basis::section(inputs, std::slice::from_ref(project)),
        by_year(project, settings),
        messages("What the model warned of", &Vec::from_iter(BTreeSet::from_iter(of_runs))),
    ];
    document(project.name, body)
}

fn headline(project: &Project, settings: &Settings) -> Html {
    let figure = |title: &str, figure: String, below: String| {
        within("div", [element("span", title), element("strong", figure), element("span", below)])
    };
    let (rules, none) = (settings.rules(), || "None".to_owned());
    let other = project.other_bcr.filter(|_| project.other_bcr != project.bcr);
    let other = other.map(|it| format!("The ratio by {}'s rule is {}", rules.other().name(), ratio(it.mean)));
    let figures = [
        figure(
            "Benefit-cost ratio",
            project.bcr.map_or_else(none, |it| ratio(it.mean)),
            project.bcr.map(|it| format!("{}, at 95%", range(it, ratio))).unwrap_or_default(),
        ),
        figure(
            "Net present value",
            project.npv.map_or_else(none, |it| whole(it.mean)),
            project.npv.map(|it| range(it, whole)).unwrap_or_default(),
        ),
        figure("Outcome", outcome(project).into(), other.unwrap_or_default()),
    ];
    within("div class=\"headline\"", figures)
}

fn present_values(project: &Project) -> Html {
    let largest = project.present_values.values().fold(f64::MIN_POSITIVE, |most, it| most.max(it.abs()));
    let row = |item: Item| match project.present_values.get(&item) {
        None | Some(0.0) if matches!(item, Item::Tolls | Item::Revenue) => None,
        None => Some(vec![text(item.title()), text("not counted"), Html::default()]),
        Some(&value) => Some(vec![text(item.title()), text(whole(value)), bar(value / largest)]),
    };
    let total = project
        .npv
        .map(|npv| vec![element("b", "Net present value"), element("b", whole(npv.mean)), Html::default()]);
    table(
        "table class=\"values\"",
        &["Item", "Gain or loss", ""],
        Item::ALL.into_iter().filter_map(row).chain(total),
    )
}

fn modelled(project: &Project) -> Html {
    let row = |(Run { row, .. }, Finding { judgement, savings }): &(&Run, &Finding)| {
        let (hours, tenths) = (judgement.verdict.benefit(), |hours: f64| format!("{hours:.1}"));
        let saved = match savings {
            Ok(_) => format!("{} ({})", tenths(hours.mean), range(hours, tenths)),
            Err(_) => "withheld".into(),
        };
        [&row.name, &row.year.to_string(), &row.period, &row.times_a_year.to_string(), &saved]
            .map(text)
            .into()
    };
    let is_fixed = project.findings.iter().all(|(_, it)| it.judgement.has_fixed_demand());
    let saved =
        if is_fixed { "Vehicle-hours saved each time" } else { "Hours of surplus and tolls each time" };
    let headings = ["Run", "Year", "Period", "Times a year", saved];
    table("table", &headings, project.findings.iter().map(row))
}

fn by_year(project: &Project, settings: &Settings) -> Html {
    let amounts = &project.ledger.amounts;
    // Longer figures would not fit across the paper.
    let largest = amounts.values().fold(0.0, |most: f64, it| most.max(it.abs()));
    let (size, title) = match largest {
        ..1e7 => (1.0, "Year by year"),
        1e7..1e10 => (1e3, "Year by year, in thousands"),
        _ => (1e6, "Year by year, in millions"),
    };
    let whole = |sum: f64| whole(sum / size);
    let items = BTreeSet::from_iter(amounts.keys().map(|key| key.1));
    let row = |year: Year| {
        let (own, factor) =
            (items.iter().map(|&item| amounts.get(&(year, item))), settings.discount_factor(year));
        let present_value = factor * own.clone().flatten().sum::<f64>();
        let own = own.map(|amount| amount.map(|&it| whole(it)).unwrap_or_default());
        let cells =
            [year.to_string()].into_iter().chain(own).chain([format!("{factor:.4}"), whole(present_value)]);
        cells.map(text).collect()
    };
    let headings = ["Year"]
        .into_iter()
        .chain(items.iter().map(|it| it.title()))
        .chain(["Discount factor", "Present value"]);
    let years = BTreeSet::from_iter(amounts.keys().map(|key| key.0));
    section(title, table("table class=\"years\"", &Vec::from_iter(headings), years.into_iter().map(row)))
}
