//! How desks share the links that the trips of several would join or leave.
//!
//! A desk hears the trips from one part of the map. It takes the others to move a link's traffic as it does itself, in proportion
//! to their proposals for that link. So all of them together fill no more than the link's room, with no word between them.

use tidewarp_model::hash::mix;
use tidewarp_model::{Array, EarlierRun};

use crate::proposals::{Filed, Proposal, Proposals};
use crate::router::{ArcId, Graph};
use crate::switching::Switching;

/// A desk with no proposal for a link is taken to have this many.
const LEAST_CLAIMS: f32 = 4.0;
const GREATEST_WEIGHT: f32 = 32.0;

/// Whether a trip is in the sample from which desks learn of each other.
pub fn is_witness(switching: &Switching, trip: u32) -> bool {
    switching.desks > 1 && mix(!u64::from(trip)).is_multiple_of(switching.witness_one_in.into())
}

/// By arc, the proposals in that sample that would join it or leave it.
pub fn witnessed(graph: &Graph, replanning: &EarlierRun) -> Array<u32> {
    graph.shelf.get("claims", &[replanning], || {
        let (proposals, mut claims) =
            (Filed::read_witnesses(replanning).follow(graph), vec![0_u32; graph.arcs()]);
        each_claim(&proposals, |_, arc| claims[arc as usize] += 1);
        claims.into()
    })
}

/// One desk's.
pub struct Claims {
    /// By arc: its own proposals, and those of them that are in the sample.
    own: Vec<[u32; 2]>,
    witnessed: Array<u32>,
    witness_one_in: f32,
}

impl Claims {
    pub fn new(graph: &Graph, switching: &Switching, proposals: &Proposals, witnessed: Array<u32>) -> Self {
        let mut own = vec![[0; 2]; graph.arcs()];
        if switching.desks > 1 {
            each_claim(proposals, |proposal, arc| {
                let [all, in_sample] = &mut own[arc as usize];
                (*all, *in_sample) = (*all + 1, *in_sample + u32::from(is_witness(switching, proposal.trip)));
            });
        }
        Self { own, witnessed, witness_one_in: switching.witness_one_in as f32 }
    }

    /// The trips that each of its switches stands for on a link.
    pub fn weight(&self, arc: ArcId) -> f32 {
        let [all, in_sample] = self.own[arc as usize];
        let others = self.witness_one_in * self.witnessed[arc as usize].saturating_sub(in_sample) as f32;
        (1.0 + others / (all as f32).max(LEAST_CLAIMS)).min(GREATEST_WEIGHT)
    }
}

/// The links between where a proposal's routes part and where they last meet. A trip with no other route may leave any.
fn each_claim(proposals: &Proposals, mut claim: impl FnMut(&Proposal, ArcId)) {
    for proposal in &proposals.list {
        let routes @ [own, other] = proposals.routes(proposal);
        let before = own.iter().zip(other).take_while(|(own, other)| own == other).count();
        let ends = own[before..].iter().rev().zip(other[before..].iter().rev());
        let after = ends.take_while(|(own, other)| own == other).count();
        routes
            .iter()
            .flat_map(|route| &route[before..route.len() - after])
            .for_each(|&arc| claim(proposal, arc));
    }
}
