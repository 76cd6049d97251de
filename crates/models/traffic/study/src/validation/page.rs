//! What a validation puts in a page: in a study's own, or in one that has nothing else.

use std::collections::{HashMap, HashSet};

use serde_json::{Value, json};
use tidewarp_report::{Roads, street_names};
use tidewarp_traffic::Link;

use super::flows::Sum;
use super::journeys::JourneyTime;
use super::{Criterion, Validation};
use crate::counts::Flow;
use crate::page;

/// Those of the greatest capacity.
const MOST_DRAWN: usize = 20_000;

impl Validation {
    pub(crate) const BODY: &str = include_str!("../../assets/validation.html");

    /// `warnings` are those of the study.
    pub fn page(&self, name: &str, warnings: &[String]) -> String {
        let script = "const report = JSON.parse(byId('data').textContent);
            showHeader(report.name, 'A study against what was observed', report.warnings);
            offerOtherUnits();
            showValidation(report);";
        let mut data = json!({ "name": name, "warnings": warnings, "in_miles": self.roads.is_in_miles() });
        self.add_to(&mut data);
        page::html(Self::BODY, &[script], &data)
    }

    /// For `showValidation`.
    pub(crate) fn add_to(&self, data: &mut Value) {
        let counted = HashSet::<_>::from_iter(self.flows.all.iter().flat_map(|flow| &flow.count.links));
        let links = self.roads.links().filter(|link| counted.contains(&link.id));
        let links = HashMap::from_iter(links.map(|link| (link.id, link)));
        let [_, summary, journey_times, _] = self.sheets().map(|sheet| sheet.records());
        let (screenlines, summary) =
            summary.into_iter().partition::<Vec<_>, _>(|row| row["by"] == "screenline");
        let criterion = |it: &Criterion| json!({ "source": it.source, "what": it.what, "target": it.target_in_words(), "value": it.value_in_words(), "outcome": it.outcome() });
        let with_course = |(mut row, time): (Value, &JourneyTime)| {
            let step = |(&(link, observed), modelled): (&(Link, Option<f64>), &f64)| json!({ "length_m": link.length_m, "observed": observed, "modelled": *modelled as f32, "line": line(&self.roads, [link.from, link.to]) });
            row["steps"] = time.journey.steps.iter().zip(&time.modelled_s).map(step).collect();
            row
        };
        data["counts"] = if links.is_empty() { Value::Null } else { self.counts(&links, screenlines) };
        data["validation"] = json!({
            "criteria": Vec::from_iter(self.criteria.iter().map(criterion)),
            "summary": summary,
            "journeys": Vec::from_iter(journey_times.into_iter().zip(&self.journeys).map(with_course)),
            "map": base_map(&self.roads),
            "warnings": self.warnings,
        });
    }

    fn counts(&self, links: &HashMap<u32, Link>, screenlines: Vec<Value>) -> Value {
        let row = |flow @ Flow { count, modelled }: &Flow| {
            let is_a_line = count.link_id.is_empty();
            let link = flow.road().and_then(|link| links.get(&link));
            json!({
                "link_id": count.screenline.as_ref().filter(|_| is_a_line).unwrap_or(&count.link_id),
                "street": flow.street(&self.roads),
                "period": count.period,
                "counted": count.vehicles,
                "modelled": modelled,
                "held_out": count.is_held_out,
                "geh": flow.geh(),
                "passes": flow.passes(),
                "line": link.map(|link| line(&self.roads, [link.from, link.to])),
            })
        };
        let [main, held_out] = self.flows.of_links();
        let main = if main.is_empty() { Vec::from_iter(&self.flows.judged) } else { main };
        let Sum { fit, counted, modelled, .. } = Sum::of("all", "", &main);
        json!({
            "judged": fit.counts,
            "share_of_good_geh": fit.share_of_good_geh,
            "rmse": fit.rmse,
            "ratio": (counted > 0.0).then(|| modelled / counted),
            "held_out": (!held_out.is_empty()).then(|| Sum::of("held_out", "", &held_out).fit),
            "expansion": self.roads.expansion(),
            "counts": Vec::from_iter(self.flows.all.iter().map(row)),
            "screenlines": screenlines,
        })
    }
}

/// The roads on which `showErrors` draws counts and journeys.
pub fn base_map(roads: &Roads) -> Value {
    let mut drawn = Vec::new();
    for link in roads.links() {
        drawn.push((link.headway_ms, link.id, [link.from, link.to]));
        if drawn.len() == 2 * MOST_DRAWN {
            drawn.sort_unstable();
            drawn.truncate(MOST_DRAWN);
        }
    }
    let lines = Vec::from_iter(drawn.into_iter().map(|(.., ends)| line(roads, ends)));
    json!({ "lines": lines, "names": street_names(roads, |at| at.map(|along| along as f32)) })
}

pub fn line(roads: &Roads, ends: [u32; 2]) -> Vec<f64> {
    ends.into_iter().flat_map(|end| roads.location(end)).map(|along| (along * 1e3).round() / 1e3).collect()
}
