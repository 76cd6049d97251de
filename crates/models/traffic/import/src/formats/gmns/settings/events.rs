//! What the settings do to links: events that narrow or close them, and the modes that a type of link admits.

use std::collections::BTreeSet;

use tidewarp_traffic::rules::{Classes, Hours, Variation};

use super::{Record, Settings};
use crate::demand::Period;
use crate::formats::gmns::uses::Uses;
use crate::formats::table::{parse_span, says_something};
use crate::notes::{Kind, Notes, file_name};
use crate::options::Options;
use crate::problem::{Errors, Located, Result};
use crate::roads::{Link, Roads};

/// Those that are read, or that only name an event.
const EVENT_KEYS: &str = "link_id from_node_id to_node_id capacity_ratio reduction_ratio final_lanes capacity dtm_type \
    dtm_id name time_period time_window period demand_period activate enable scenario_index_vector";

/// When the trips leave.
pub struct Periods {
    spans: BTreeSet<Period>,
    /// The user has moved them all into one period.
    are_moved: bool,
}

impl Periods {
    pub fn new(mut spans: BTreeSet<Period>, options: &Options) -> Self {
        spans.extend(options.gravity.map(|_| options.period.unwrap_or(Period::MORNING)));
        Self { spans, are_moved: options.period.is_some() }
    }
}

impl Settings {
    /// What holds in a period holds for all its trips, however late they arrive. So it lasts until the next trips leave.
    /// `None` if it has no trips.
    fn hours_of(&self, period: Period, Periods { spans, are_moved }: &Periods) -> Option<Hours> {
        if *are_moved && self.periods().len() == 1 {
            return Some(Hours::ALWAYS);
        }
        let next_trip = |time: u32| {
            spans.iter().find(|it| it.start + it.length.max(1) > time).map(|it| it.start.max(time))
        };
        let end = period.start + period.length;
        next_trip(period.start).filter(|&time| time < end)?;
        let from = if next_trip(0) < Some(period.start) { period.start } else { 0 };
        Some(Hours { from, to: next_trip(end).unwrap_or(u32::MAX) })
    }

    /// Of those that have trips, each with its `demand_period_id` or else its place. With no periods, what holds in the
    /// first holds always.
    pub fn hours_of_periods(&self, periods: &Periods) -> Vec<(usize, Hours)> {
        let numbered = |(period, place): (Period, usize)| {
            let own = self.records.iter().filter(|record| record.period() == Some(period));
            let id = own.filter_map(|record| record.id("demand_period_id")).find_map(|id| id.parse().ok());
            Some((id.unwrap_or(place), self.hours_of(period, periods)?))
        };
        match self.periods() {
            all if all.is_empty() => vec![(1, Hours::ALWAYS)],
            all => all.into_iter().zip(1..).filter_map(numbered).collect(),
        }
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
            for (number, hours) in self.hours_of_periods(periods) {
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
        let is_an_event = |it: &&Record| it.names_a_link() && it.get(&["sensor_id"]).is_none();
        for record in self.records.iter().filter(is_an_event) {
            for variation in errors.keep(self.event(record, periods, roads, notes)).into_iter().flatten() {
                // Two tools' settings may describe one event.
                if !variations.contains(&variation) {
                    variations.push(variation);
                }
            }
        }
        let events = self.records.iter().filter(|it| {
            it.get(&["capacity_ratio", "reduction_ratio", "final_lanes", "dtm_type"]).is_some()
                || is_an_event(it)
        });
        let unread = events.flat_map(|it| {
            it.keys_besides(EVENT_KEYS).map(|key| format!("`{key}` of {}", file_name(&it.place.path)))
        });
        let unread = Vec::from_iter(BTreeSet::from_iter(unread));
        if !unread.is_empty() {
            notes.unused(format!("in the settings' events: {}", unread.join(", ")));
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
                let period = self.period_of(record).ok_or_else(|| unknown(name))?;
                self.hours_of(period, periods)
                    .unwrap_or(Hours { from: period.start, to: period.start + period.length })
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
