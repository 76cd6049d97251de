//! An appraisal's tables and record, and what the terminal gets.

use std::collections::BTreeSet;

use serde_json::json;
use tidewarp_import::{as_text, csv_table};
use tidewarp_report::interval::Interval;

use crate::inputs::{Inputs, Settings};
use crate::ledger::{Item, Quantity};
use crate::page::{page_name, whole};
use crate::worth::Project;

const SUMMARY: &str = "project,pv_time,pv_running,pv_crashes,pv_emissions,pv_residual,pv_revenue,pv_cost,npv,bcr,bcr_low,bcr_high";
const BY_YEAR: &str = "project,year,item,amount,discount_factor,present_value";
const QUANTITIES: &str = "project,year,item,of,saved,unit,price";

pub fn tables(settings: &Settings, projects: &[Project]) -> Vec<(String, Vec<u8>)> {
    let summary = projects.iter().map(|it| {
        let items =
            [Item::Time, Item::Running, Item::Crashes, Item::Emissions, Item::Residual, Item::Revenue];
        let bcr = it.bcr.map_or([None; 3], |Interval { mean, low, high }| [mean, low, high].map(Some));
        let present_values = items.map(|item| it.present_values.get(&item));
        (as_text(it.name), present_values, it.cost(), it.npv.map(|npv| npv.mean), bcr)
    });
    let by_year = projects.iter().flat_map(|it| {
        it.ledger.amounts.iter().map(|(&(year, item), &amount)| {
            let factor = settings.discount_factor(year);
            (as_text(it.name), year, item, amount, factor, amount * factor)
        })
    });
    let quantities = projects.iter().flat_map(|it| {
        it.ledger.quantities.iter().map(|((year, item, of), Quantity { saved, unit, price })| {
            (as_text(it.name), year, item, as_text(of), saved, as_text(unit), price)
        })
    });
    vec![
        ("appraisal.csv".into(), csv_table(SUMMARY, summary)),
        ("by_year.csv".into(), csv_table(BY_YEAR, by_year)),
        ("quantities.csv".into(), csv_table(QUANTITIES, quantities)),
    ]
}

pub fn record(
    inputs: &Inputs,
    projects: &[Project],
    left_out: &BTreeSet<Item>,
    warnings: &[String],
) -> (String, Vec<u8>) {
    let describe = |(place, it): (usize, &Project)| {
        json!({
            "project": it.name, "page": page_name(place), "npv": it.npv, "bcr": it.bcr,
            "bcr_by_other_rules": it.other_bcr, "present_values": it.present_values, "remarks": it.remarks,
        })
    };
    let Settings { currency, price_year, opening_year, last_year, .. } = &inputs.settings;
    let record = json!({
        "currency": currency, "price_year": price_year, "opening_year": opening_year, "last_year": last_year,
        "rules": inputs.settings.rules(), "not_counted": left_out, "warnings": warnings,
        "projects": Vec::from_iter(projects.iter().enumerate().map(describe)),
    });
    ("appraisal.json".into(), format!("{record:#}\n").into_bytes())
}

pub fn closing_report(settings: &Settings, projects: &[Project]) -> String {
    let line = |it: &Project| {
        let [bcr, low, high] =
            it.bcr.map_or(["none", "", ""].map(String::from), |Interval { mean, low, high }| {
                [mean, low, high].map(|ratio| format!("{ratio:.2}"))
            });
        let [npv, cost] =
            [it.npv.map(|npv| npv.mean), it.cost()].map(|sum| sum.map(whole).unwrap_or_default());
        let remark = if it.has_no_clear_benefit() { " (no clear benefit)" } else { "" };
        format!("\n  {bcr:>6} {low:>7} {high:>7} {npv:>18} {cost:>16}  {}{remark}", it.name)
    };
    let Settings { currency, price_year, opening_year, last_year, .. } = settings;
    format!(
        "Appraised {opening_year} to {last_year} by {}'s rule, in {currency} of {price_year}\n   \
         ratio     low    high  net present value     present cost  project{}",
        settings.rules().name(),
        String::from_iter(projects.iter().map(line))
    )
}
