//! A comparison's surplus by the zones that trips leave, and by class.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tidewarp_assign::Tally;
use tidewarp_import::{as_id, as_text, csv_table};

use super::surplus::{Part, classes_of};
use crate::cases::Cases;
use crate::names::roads_of;
use crate::runner::ChainRunner;
use crate::verdict::Verdict;

pub const TABLE: &str = "surplus.csv";
/// So many zones are in the record too, for its page.
const LISTED: usize = 20;
const HEADINGS: &str = "zone,class,trips_base,trips_project,existing_hours,new_hours";

/// Writes the table if demand responds. The last responses stay in the folder, so that it can be written again.
pub fn write(runner: &mut ChainRunner, cases: &Cases, verdict: &mut Verdict) -> Result<()> {
    if cases.terms.demand.is_fixed() {
        return Ok(());
    }
    let (roads, classes) = (roads_of(runner.chain.scenario())?, classes_of(cases));
    let zones = roads.labels().map(|labels| (labels.zoning.trip_zones(), &labels.zoning.zones));
    // A node that is in no zone, or in several, stands for itself. A generated city has too many for that.
    let place_of = |origin| zones.as_ref().map(|(zones, _)| zones.only_one_at(origin).ok_or(origin));
    let mut sums = BTreeMap::<_, [Tally; 2]>::new();
    for (case, branches) in cases.pair(0, 0).into_iter().enumerate() {
        for branch in branches {
            let id = &branch.responder.runs.last().context("demand has not responded")?.id;
            Tally::each_sum(&runner.chain.fetch(id)?, |origin, class, tally| {
                sums.entry((place_of(origin), class)).or_default()[case] += tally;
            });
            runner.chain.keep_only_here(id)?;
        }
    }
    let each = cases.expansion / (verdict.seeds.len() * verdict.iterations.div_ceil(2)) as f64;
    let rows = sums.iter().map(|(&(place, class), [base, project])| {
        let gain = |field: fn(&Tally) -> i64| each * (field(project) - field(base)) as f64 / 3.6e6;
        let (surplus, new) = (gain(|it| it.worth_ms - it.cost_ms), gain(|it| it.new_ms));
        let zone = match place.zip(zones.as_ref()) {
            Some((Ok(zone), (_, all))) => all[zone as usize].id.clone(),
            Some((Err(node), _)) => format!("node {}", roads.intersection_name(node)),
            None => "all".into(),
        };
        let figures = [each * base.trips as f64, each * project.trips as f64, surplus - new, new];
        (zone, &classes[class].name, figures)
    });
    let rows = Vec::from_iter(rows);
    if let Some(gain) = &mut verdict.gain {
        let of_zones = rows.chunk_by(|one, next| one.0 == next.0).map(|own| {
            let [trips_base, trips_project, existing_hours, new_hours] =
                std::array::from_fn(|figure| own.iter().map(|row| row.2[figure]).sum());
            Part { name: own[0].0.clone(), trips_base, trips_project, existing_hours, new_hours }
        });
        let (zones, size) = (&mut gain.surplus.zones, |it: &Part| (it.existing_hours + it.new_hours).abs());
        zones.extend(of_zones);
        zones.sort_by(|one, other| size(other).total_cmp(&size(one)));
        zones.truncate(LISTED);
    }
    let rounded = |figure: f64| (1e4 * figure).round() / 1e4 + 0.0;
    let rows = rows.iter().map(|(zone, class, figures)| (as_id(zone), as_text(class), figures.map(rounded)));
    Ok(runner.chain.folder().write(TABLE, &csv_table(HEADINGS, rows))?)
}
