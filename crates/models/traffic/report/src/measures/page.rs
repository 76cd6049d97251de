//! The page of a case's measures.

use serde_json::{Value, json};

use super::Measured;
use super::link_sums::LinkSheet;
use super::sheet::Sheet;
use crate::SCRIPTS;

const LISTED: usize = 10;
/// The busiest.
const MOST_DRAWN: usize = 40_000;

pub fn html(
    mut data: Value,
    (own, base): (&Measured, Option<&Measured>),
    [classes, zones, districts]: [&Sheet; 3],
    links: &LinkSheet,
) -> String {
    let records = |sheet: &Sheet| Vec::from_iter((0..sheet.rows().len()).map(|row| sheet.record(row)));
    let (LinkSheet { sheet, links }, connectors) = (links, own.roads.connectors());
    let greatest = |heading: &str, most: usize| {
        let rows = (0..links.len()).filter(|&row| !connectors.contains(&links[row].id));
        let mut rows = Vec::from_iter(rows.map(|row| (sheet.number(row, heading).unwrap_or(0.0), row)));
        rows.sort_by(|one, other| other.0.total_cmp(&one.0));
        rows.into_iter().take(most)
    };
    let place = |row: usize| ("at".into(), json!(own.roads.middle(&links[row])));
    for heading in ["delay_hours", "delay_hours_caused"] {
        let worst = greatest(heading, LISTED).filter(|&(hours, _)| hours > 0.0);
        data[heading] = worst
            .map(|(_, row)| Value::from_iter(sheet.record(row).into_iter().chain([place(row)])))
            .collect();
    }
    let line = |(_, row): (f64, usize)| {
        let [[x, y], [to_x, to_y]] =
            [links[row].from, links[row].to].map(|end| own.roads.location(end).map(|along| along as f32));
        json!([
            x,
            y,
            to_x,
            to_y,
            sheet.number(row, "volume_over_capacity"),
            sheet.number(row, "volume_change"),
            sheet.number(row, "volume_margin")
        ])
    };
    data["names"] = crate::street_names(&own.roads, |at| at.map(|along| along as f32));
    data["has_delays"] = own.links.has_ledger.into();
    data["lines"] = greatest("volume", MOST_DRAWN).map(line).collect();
    let of_all = records(zones).into_iter().filter(|zone| zone["class"] == "all").zip(&own.areas.zones);
    let of_mix =
        base.map(|base| own.minutes_of_mix(base)).into_iter().flatten().chain(std::iter::repeat(0.0));
    data["zones"] = of_all.zip(of_mix).map(|((zone, (_, at)), minutes)| json!([at, zone, minutes])).collect();
    data["classes"] = records(classes).into();
    data["districts"] = records(districts).into();
    let scripts = [&SCRIPTS[..], &[crate::PLAIN_MAP, include_str!("../../assets/measures.js")]].concat();
    tidewarp_web::report_page(include_str!("../../assets/measures.html"), &data.to_string(), &scripts)
}
