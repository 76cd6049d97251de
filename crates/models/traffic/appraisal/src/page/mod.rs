//! A page that lists the projects, and one for each. They have no scripts, and are laid out for paper.

mod basis;
mod html;
mod project;

use html::{Html, document, element, link, messages, table, text};
use tidewarp_report::interval::Interval;
use tidewarp_results::Folder;

use crate::inputs::Inputs;
use crate::worth::Project;

/// A name could be anything, so a page is called by its place, which counts from 0 here.
pub fn page_name(place: usize) -> String {
    format!("project-{}.html", place + 1)
}

pub fn files(
    inputs: &Inputs,
    projects: &[Project],
    warnings: &[String],
    of_runs: &[String],
) -> Vec<(String, Vec<u8>)> {
    let own = projects.iter().enumerate().map(|(place, it)| {
        (page_name(place), project::page(it, [place + 1, projects.len()], inputs, warnings))
    });
    own.chain([(Folder::REPORT.into(), list(inputs, projects, warnings, of_runs))]).collect()
}

fn list(inputs: &Inputs, projects: &[Project], warnings: &[String], of_runs: &[String]) -> Vec<u8> {
    let row = |(place, it): (usize, &Project)| {
        let sum = |figure: Option<f64>| text(figure.map(whole).unwrap_or_default());
        vec![
            link(&page_name(place), it.name),
            text(it.bcr.map_or("none".into(), |bcr| ratio(bcr.mean))),
            text(it.bcr.map(|bcr| range(bcr, ratio)).unwrap_or_default()),
            sum(it.npv.map(|npv| npv.mean)),
            sum(it.cost()),
            text(outcome(it)),
        ]
    };
    let headings =
        ["Project", "Benefit-cost ratio", "95% interval", "Net present value", "Present cost", "Outcome"];
    let remarks =
        projects.iter().flat_map(|it| it.remarks.iter().map(|remark| format!("`{}`: {remark}", it.name)));
    let remarks = Vec::from_iter(remarks);
    let body = [
        element("h1", "Appraisal"),
        basis::heading(&inputs.settings),
        table("table class=\"list\"", &headings, projects.iter().enumerate().map(row)),
        messages("To bear in mind", &Vec::from_iter(warnings.iter().chain(&remarks))),
        messages("What the model warned of", &Vec::from_iter(of_runs)),
        basis::section(inputs, projects),
    ];
    document("Appraisal", body)
}

fn outcome(project: &Project) -> &'static str {
    match project.npv {
        None => "Not appraised",
        Some(_) if project.has_no_clear_benefit() => "No clear effect on traffic",
        Some(npv) if npv.low > 0.0 => "Benefits exceed costs",
        Some(npv) if npv.high < 0.0 => "Costs exceed benefits",
        Some(_) => "Too close to call",
    }
}

/// With commas between the thousands.
pub fn whole(number: f64) -> String {
    let digits = format!("{:.0}", number.abs());
    let groups = Vec::from_iter(digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy));
    format!("{}{}", if number < 0.0 && digits != "0" { "-" } else { "" }, groups.join(","))
}

fn ratio(number: f64) -> String {
    format!("{number:.2}")
}

fn range(Interval { low, high, .. }: Interval, show: impl Fn(f64) -> String) -> String {
    format!("{} to {}", show(low), show(high))
}

fn section(title: &str, inner: Html) -> Html {
    html::within("section", [element("h2", title), inner])
}
