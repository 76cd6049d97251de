//! The sums across screenlines. Each has every link of its line exactly once, throughout its period.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewarp::Time;
use tidewarp_report::Roads;

use super::tally::{Flow, by_road_and_hour, cover, grouped, in_hours, means_over_days};
use super::{Counts, holds};

/// A screenline's traffic of one class in one period.
pub struct Crossing {
    /// It has the line's name, and no link's.
    pub total: Flow,
    /// Empty if the line was counted as a whole.
    pub parts: Vec<Flow>,
}

impl Counts {
    /// `flows` are those of [`Self::flows`]. Gives warnings too, of the counts that are in no sum.
    pub fn crossings(&self, flows: &[Flow], roads: &Roads) -> (Vec<Crossing>, Vec<String>) {
        let (mut crossings, mut warnings) = (Vec::new(), Vec::new());
        // Earlier releases kept their own sums among a calibration's counts.
        let is_counted = |Flow { count, .. }: &&Flow| {
            count.screenline.is_some() && !(count.is_a_sum && count.link_id.is_empty())
        };
        let line = |Flow { count, .. }: &Flow| (count.screenline.clone(), count.subject().1);
        for own in grouped(flows.iter().filter(is_counted), line) {
            let name = own[0].count.screenline.as_deref().unwrap_or_default();
            // A count across a whole screenline stands alone, since its links may have been counted too.
            let (whole, parts): (Vec<_>, Vec<_>) =
                own.iter().copied().partition(|it| it.count.link_id.is_empty());
            let counted = parts.iter().flat_map(|part| &part.count.links);
            let links =
                BTreeSet::from_iter(self.screenlines.get(name).into_iter().flatten().chain(counted).copied());
            let parts = means_over_days(parts);
            let covers = shared_periods(&parts, links.len());
            let is_lone = |part: &&Flow| !covers.iter().any(|(period, _)| holds(period, &part.count.times()));
            if let Some(lone) = parts.iter().find(is_lone) {
                let alike =
                    Vec::from_iter(parts.iter().filter(|part| part.count.period == lone.count.period));
                let lacking =
                    links.iter().find(|link| !alike.iter().any(|part| part.count.links.contains(link)));
                let such_as =
                    lacking.map(|&link| format!(", such as `{}`", roads.link_id(link))).unwrap_or_default();
                warnings.push(format!(
                    "not judged: the screenline `{name}` at the times of {} of its counts, since other links of it have none for \
                     just those times{such_as}",
                    parts.iter().filter(is_lone).count()
                ));
            }
            let of_parts = in_hours(covers, |(period, _)| period.clone()).into_iter().map(|covers| {
                let parts = Vec::from_iter(covers.into_iter().flat_map(|(_, parts)| parts));
                let mut total = Flow::sum_of(&parts);
                total.count.link_id.clear();
                Crossing { total, parts: by_road_and_hour(parts) }
            });
            let whole =
                by_road_and_hour(whole).into_iter().map(|total| Crossing { total, parts: Vec::new() });
            let mut own = Vec::from_iter(of_parts.chain(whole));
            own.sort_by_key(|it| (it.total.count.times().start, it.total.count.times().end));
            crossings.extend(own);
        }
        (crossings, warnings)
    }
}

/// The shortest periods for which all of so many links have counts, and those counts.
fn shared_periods(parts: &[Flow], links: usize) -> Vec<(Range<Time>, Vec<&Flow>)> {
    let ends = BTreeSet::from_iter(parts.iter().map(|part| part.count.times().end));
    let mut covers = Vec::<(Range<Time>, _)>::new();
    for start in BTreeSet::from_iter(parts.iter().map(|part| part.count.times().start)).into_iter().rev() {
        let limit = covers.iter().map(|(period, _)| period.end).min();
        let mut ends = ends.range(start + 1..).take_while(|&&end| limit.is_none_or(|limit| end < limit));
        let found = ends.find_map(|&end| Some((start..end, cover(parts, links, &(start..end))?)));
        covers.extend(found);
    }
    covers
}
