//! Which links with a toll but no price lie in the middle of a road that has one.

use std::collections::{BTreeSet, HashMap};

type Ends = [i64; 2];

/// Their positions among the `unpriced`. They lead from the `road` back to it, and either no other toll road joins them
/// or none leaves them. So one bridge's price does not spread over the unpriced network around it.
pub fn find(road: &[Ends], unpriced: &[Ends]) -> BTreeSet<usize> {
    let reversed = |links: &[Ends]| Vec::from_iter(links.iter().map(|&[from, to]| [to, from]));
    &fed_only_by(road, unpriced) | &fed_only_by(&reversed(road), &reversed(unpriced))
}

fn fed_only_by(road: &[Ends], unpriced: &[Ends]) -> BTreeSet<usize> {
    let links = [unpriced, road].concat();
    let mut by_end = [(); 2].map(|()| HashMap::<i64, Vec<usize>>::new());
    for (at, ends) in links.iter().enumerate() {
        (0..2).for_each(|end| by_end[end].entry(ends[end]).or_default().push(at));
    }
    // U-turns are left out.
    let meeting = |at: usize, end: usize| {
        let all = by_end[1 - end].get(&links[at][end]).into_iter().flatten().copied();
        Vec::from_iter(all.filter(|&other| links[other][end] != links[at][1 - end]))
    };
    let spread = |end: usize, admits: &dyn Fn(usize, &BTreeSet<usize>) -> bool| {
        let (mut reached, mut waiting) = (BTreeSet::new(), Vec::from_iter(unpriced.len()..links.len()));
        while let Some(at) = waiting.pop() {
            for next in meeting(at, end) {
                if next < unpriced.len() && admits(next, &reached) && reached.insert(next) {
                    waiting.push(next);
                }
            }
        }
        reached
    };
    let fed = spread(1, &|at, fed| meeting(at, 0).iter().all(|it| *it >= unpriced.len() || fed.contains(it)));
    spread(0, &|at, _| fed.contains(&at))
}
