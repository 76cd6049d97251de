//! Counts of a whole road that only add up those of its directions.

use std::collections::{BTreeSet, HashMap};

use tidewarp_import::Place;
use tidewarp_import::reading::{Claim, Entry, Role, Sums};

use super::Count;

/// Takes them out, or their road would weigh double. One that is not the sum is a count of its own. Gives warnings.
pub fn leave_out_sums(counts: &mut Vec<Count>, place: &Place) -> Vec<String> {
    // The positions of the counts that are alike, by their first link and then by all.
    let mut alike = HashMap::<_, HashMap<BTreeSet<u32>, Vec<usize>>>::new();
    for (at, count) in counts.iter().enumerate().filter(|(_, count)| !count.link_id.is_empty()) {
        let links = BTreeSet::from_iter(count.links.iter().copied());
        let subject = (&count.period, &count.class, &count.screenline, count.is_held_out);
        alike.entry((subject, links.first().copied())).or_default().entry(links).or_default().push(at);
    }
    let mean = |days: &[usize]| days.iter().map(|&at| counts[at].vehicles).sum::<f64>() / days.len() as f64;
    let (mut sums, mut others) = (BTreeSet::<usize>::new(), 0);
    for (&(subject, _), roads) in &alike {
        for (road, days) in roads {
            let near = road.iter().filter_map(|&link| alike.get(&(subject, Some(link)))).flatten();
            let parts = Vec::from_iter(near.filter(|(links, _)| *links != road && links.is_subset(road)));
            let mut covered = Vec::from_iter(parts.iter().flat_map(|(links, _)| links.iter()));
            covered.sort();
            if !covered.into_iter().eq(road) {
                continue;
            }
            if is_their_sum(mean(days), parts.iter().map(|(_, days)| mean(days)), place) {
                sums.extend(days);
            } else {
                others += days.len();
            }
        }
    }
    let mut places = 0..;
    counts.retain(|_| places.next().is_some_and(|at| !sums.contains(&at)));
    let warnings = [
        ("not used: counts that only add up their road's directions", sums.len()),
        ("counts of a whole road that are not the sum of its directions, and are kept beside them", others),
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
