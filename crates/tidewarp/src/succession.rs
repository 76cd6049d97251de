//! Which epoch came last. A new record may use numbers again, so between two records only what disks show can tell.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{EpochId, Lineage};

/// Pairs of records, of which the first is known to have come before the second.
#[derive(Default)]
pub struct Succession(BTreeSet<(Lineage, Lineage)>);

impl Succession {
    /// These are known to have come in this order.
    pub fn note(&mut self, epochs: impl IntoIterator<Item = EpochId>) {
        let lineages = Vec::from_iter(epochs.into_iter().map(|epoch| epoch.lineage));
        self.0.extend(lineages.windows(2).filter(|pair| pair[0] != pair[1]).map(|pair| (pair[0], pair[1])));
    }

    pub fn is_before(&self, one: EpochId, other: EpochId) -> bool {
        if one.lineage == other.lineage {
            return one < other;
        }
        self.leads_to(one.lineage, other.lineage) && !self.leads_to(other.lineage, one.lineage)
    }

    fn leads_to(&self, first: Lineage, last: Lineage) -> bool {
        let (mut reached, mut open) = (BTreeSet::new(), vec![first]);
        while let Some(lineage) = open.pop() {
            let next = self.0.iter().filter(|(before, _)| *before == lineage).map(|&(_, after)| after);
            open.extend(next.filter(|&after| reached.insert(after)));
        }
        reached.contains(&last)
    }
}
