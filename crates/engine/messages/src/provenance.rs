//! What a machine's folders show, besides its own cluster's runs.

use tidewarp_checkpoint::RunId;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Provenance {
    /// Runs of which it has results that this cluster has not taken in, and so cannot copy.
    pub unadopted: Vec<RunId>,
    /// Whether it has runs or deletions of another cluster.
    pub knows_of_others: bool,
}
