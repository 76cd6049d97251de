//! What the settings do to links: events that narrow or close them, and the modes that a type of link admits.

use std::collections::BTreeSet;

use tidewarp_traffic::rules::{Classes, Hours, Variation};

use super::{Record, Settings};
use crate::demand::Period;
use crate::formats::gmns::uses::Uses;
use crate::formats::table::{parse_span, says_something};
use crate::notes::{Kind, Notes};
use crate::options::Options;
use crate::problem::{Errors, Located, Result};
use crate::roads::{Link, Roads};

/// When the trips leave.
pub struct Periods {
    starts: BTreeSet<u32>,
    /// The user has moved them all into one period.
    are_moved: bool,
}

impl Periods {
    pub fn new(starts: BTreeSet<u32>, options: &Options) -> Self {
        Self { starts, are_moved: options.period.is_some() }
    }
}

impl Settings {
    /// What holds in a period holds for all its trips, however late they arrive. So it lasts until the next trips leave.
    fn hours_of(&self, period: Period, Periods { starts, are_moved }: &Periods) -> Hours {
        if *are_moved && self.periods().len() == 1 {
            return Hours::ALWAYS;
        }
        let from = if starts.first() < Some(&period.start) { period.start } else { 0 };
        Hours { from, to: starts.range(period.start + period.length..).next().copied().unwrap_or(u32::MAX) }
    }

    /// With no periods, what holds in the first holds always.
    pub fn hours_of_periods(&self, periods: &Periods) -> Vec<Hours> {
        let hours = Vec::from_iter(self.periods().into_iter().map(|period| self.hours_of(period, periods)));
        if hours.is_empty() { vec![Hours::ALWAYS] } else { hours }
    }

    /// Each type of link that bars some classes, with those classes and the hours.
    pub fn bans_by_type(&self, uses: &Uses, periods: &Periods) -> Result<Vec<(String, Classes, Hours)>> {
        let mut bans = Vec::new();
        for (record, kind) in self.records.iter().filter_map(|it| Some((it, it.get(&["link_type"])?))) {
            let named = |key: &str| {
                let list = record.get(&[key]).filter(|list| says_something(list));
                list.map(|list| uses.admitted(list, &record.place)).transpose()
            };
            bans.extend(named("agent_type_blocklist")?.map(|classes| (kind.into(), classes, Hours::ALWAYS)));
            for (hours, number) in self.hours_of_periods(periods).into_iter().zip(1..) {
                let barred =
                    named(&format!("allowed_uses_p{number}"))?.map(|classes| uses.all().without(classes));
                bans.extend(barred.map(|classes| (kind.into(), classes, hours)));
            }
        }
        Ok(bans)
    }

    /// Path4GMNS's special events, and DTALite's lane closures and scenarios of capacity.
    pub fn add_events(&self, periods: &Periods, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
        let (mut errors, mut variations) = (Errors::default(), Vec::new());
        for record in self.records.iter().filter(|it| it.names_a_link() && it.get(&["sensor_id"]).is_none()) {
            for variation in errors.keep(self.event(record, periods, roads, notes)).into_iter().flatten() {
                // Two tools' settings may describe one event.
                if !variations.contains(&variation) {
                    variations.push(variation);
                }
            }
        }
        roads.rules.variations.extend(variations);
        errors.finish()
    }

    fn event(
        &self,
        record: &Record,
        periods: &Periods,
        roads: &Roads,
        notes: &mut Notes,
    ) -> Result<Vec<Variation>> {
        let at = &record.place;
        let ratio = record.amount(&["capacity_ratio", "reduction_ratio"])?;
        let (lanes, capacity) = (record.amount(&["final_lanes"])?, record.amount(&["capacity"])?);
        let changes_lanes = record.get(&["dtm_type"]).is_none_or(|kind| kind.contains("lane"));
        if ratio.or(lanes).or(capacity).is_none() || !changes_lanes {
            notes.tally(
                Kind::Unused,
                "in the settings, entries for links that change no lanes or capacity",
                at,
            );
            return Ok(Vec::new());
        }
        let unknown = |what: &str| {
            at.error(format!("cannot tell when `{what}` is"), "give a time_period such as 0700_0800")
        };
        let hours = match (record.get(&["time_period", "time_window"]), record.period_name()) {
            (Some(text), _) => {
                let span = parse_span(text).ok_or_else(|| unknown(text))?;
                Hours { from: span.start as u32, to: span.end as u32 }
            }
            (None, Some(name)) => {
                self.hours_of(self.period_of(record).ok_or_else(|| unknown(name))?, periods)
            }
            (None, None) => Hours::ALWAYS,
        };
        let is_meant = |link: &Link| {
            let ids = [&link.id, &roads.nodes[link.from].id, &roads.nodes[link.to].id];
            let keys = ["link_id", "from_node_id", "to_node_id"];
            keys.iter().zip(ids).all(|(key, id)| record.id(key).is_none_or(|given| given == id))
        };
        if !roads.links.iter().chain(&roads.left_out).any(is_meant) {
            let [id, from, to] = ["link_id", "from_node_id", "to_node_id"].map(|key| record.id(key));
            let link = id.map_or(format!("from {} to {}", from.unwrap_or("?"), to.unwrap_or("?")), |id| {
                format!("`{id}`")
            });
            return Err(at.error(format!("there is no link {link}"), "correct the event, or switch it off"));
        }
        notes.tally(Kind::Remark, "links that the settings close or change for a period", at);
        let variation = |(link, number): (&Link, u32)| {
            let whole = || roads.links.iter().filter(|other| other.is_beside(link));
            let lanes = lanes.map(|lanes| lanes / whole().map(|link| link.lanes).sum::<f64>());
            let capacity = ratio
                .or(lanes)
                .or(capacity.map(|capacity| capacity / whole().map(|link| link.capacity).sum::<f64>()))
                .unwrap_or(1.0);
            Variation {
                capacity,
                lanes: lanes.filter(|&lanes| lanes > 0.0).unwrap_or(1.0),
                ..Variation::of(number, hours)
            }
        };
        Ok(roads.links.iter().zip(0..).filter(|(link, _)| is_meant(link)).map(variation).collect())
    }
}
