//! Counts that only add up others: a road beside its directions, or an hour beside its quarters.

use std::collections::{BTreeMap, HashMap};

use tidewarp_import::Place;
use tidewarp_import::reading::{Claim, Entry, Role, Sums};

use super::Count;
use super::tally::cover;

/// Takes them out, or their traffic would weigh double. One that is not the sum is a count of its own. Gives warnings.
pub fn leave_out(counts: &mut Vec<Count>, place: &Place) -> Vec<String> {
    let line = |count: &Count| count.screenline.clone().filter(|_| count.link_id.is_empty());
    // The positions of each road's and period's days. The least extensive come first, so that no sum is taken for a part.
    let mut alike = BTreeMap::<_, Vec<usize>>::new();
    for (at, count) in counts.iter().enumerate() {
        alike
            .entry((count.extent(), count.subject(), line(count), count.times().start))
            .or_default()
            .push(at);
    }
    // The means over their days of those that are no sums, by their first link.
    let mut kept = HashMap::<_, Vec<Count>>::new();
    let (mut is_spare, mut sums, mut others) = (vec![false; counts.len()], 0, 0);
    for ((_, (links, class), line, _), days) in alike {
        let mean =
            |days: &[usize]| days.iter().map(|&at| counts[at].vehicles).sum::<f64>() / days.len() as f64;
        let near = links.iter().filter_map(|&link| kept.get(&(link, class.clone(), line.clone()))).flatten();
        let within = near.filter(|part| part.links.iter().all(|link| links.contains(link)));
        let parts = cover(within, links.len(), &counts[days[0]].times()).unwrap_or_default();
        let add_up = |days: &[usize]| {
            !parts.is_empty() && is_their_sum(mean(days), parts.iter().map(|part| part.vehicles), place)
        };
        // Some days may have been counted only as a whole.
        let all_add_up = add_up(&days);
        let (totals, own): (Vec<_>, Vec<_>) = days.iter().partition(|&&at| all_add_up || add_up(&[at]));
        let whole = own.first().map(|&at| Count { vehicles: mean(&own), ..counts[at].clone() });
        (sums, others) = (sums + totals.len(), others + if parts.is_empty() { 0 } else { own.len() });
        for at in totals {
            let Count { screenline, is_a_sum, .. } = &mut counts[at];
            *is_a_sum = true;
            // A screenline that lacks its parts still needs it.
            is_spare[at] = screenline.is_none() || parts.iter().all(|part| part.screenline == *screenline);
        }
        if let Some(whole) = whole {
            kept.entry((whole.links[0], class, line)).or_default().push(whole);
        }
    }
    let mut is_spare = is_spare.into_iter();
    counts.retain(|_| is_spare.next() == Some(false));
    let warnings = [
        ("not used: counts that only add up shorter periods, or their road's directions", sums),
        (
            "counts that are not the sum of their shorter periods or directions, and are taken for other days or stations",
            others,
        ),
    ];
    warnings.iter().filter(|it| it.1 > 0).map(|(what, number)| format!("{what}: {number}")).collect()
}

fn is_their_sum(whole: f64, parts: impl Iterator<Item = f64>, place: &Place) -> bool {
    let figures = Vec::from_iter([whole].into_iter().chain(parts));
    let mut entries = vec![Entry::new("", Role::VEHICLES, place.clone()); figures.len()];
    let mut claims = vec![Claim::Settled; figures.len()];
    claims[0] = Claim::Total(vec![(1..figures.len()).collect()]);
    Sums::new(figures.iter().map(|&figure| vec![(0, figure)]).collect(), true).check(&mut entries, &claims);
    figures.iter().all(|&figure| figure == 0.0)
        || entries[0].role.vehicles().is_some_and(|it| !it.total_of.is_empty())
}
