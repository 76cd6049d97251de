//! What a project does to a network, in the form that a study's runs read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewarp_model::LpId;
use tidewarp_traffic::rules::Rules;
use tidewarp_traffic::{Link, RoadClass};

/// What a project does, by the number of the link. It travels in the scenario, as JSON under `project`.
pub type Changes = BTreeMap<u32, LinkChange>;

/// A link as a project leaves it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkChange {
    /// The user's id for a link that the project adds.
    pub added_as: Option<String>,
    /// No route may use it. It stays on the map.
    pub closed: bool,
    pub from: LpId,
    pub to: LpId,
    pub exit: u16,
    pub approach: u16,
    pub length_m: f32,
    pub lanes: f32,
    pub free_flow_ms: u32,
    pub headway_ms: u32,
    pub storage: u32,
    /// All [its rules](Rules::of_link), if the project changes any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<Box<Rules>>,
    /// Whether the project has taken away its [`Link::signal`], or made a plan of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loses_signal: bool,
    /// Those of its ends that the project adds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub new_ends: Vec<AddedNode>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddedNode {
    pub lp: LpId,
    pub id: String,
    /// In the user's coordinates, and on the network's flat map.
    pub position: [f64; 2],
    pub location: [f64; 2],
}

impl AddedNode {
    /// In the order of their numbers.
    pub fn all_in(changes: &Changes) -> Vec<Self> {
        let ends = changes.values().flat_map(|change| &change.new_ends);
        BTreeMap::from_iter(ends.map(|node| (node.lp, node.clone()))).into_values().collect()
    }
}

impl LinkChange {
    /// A change that leaves this link as it is.
    pub fn of(link: &Link) -> Self {
        let Link { from, to, exit, approach, length_m, lanes, free_flow_ms, headway_ms, storage, .. } = *link;
        Self {
            added_as: None,
            closed: false,
            rules: None,
            loses_signal: false,
            new_ends: Vec::new(),
            from,
            to,
            exit,
            approach,
            length_m,
            lanes,
            free_flow_ms,
            headway_ms,
            storage,
        }
    }

    pub fn applied_to(&self, link: Link) -> Link {
        let Self { lanes, free_flow_ms, headway_ms, storage, .. } = *self;
        Link {
            lanes,
            free_flow_ms,
            headway_ms,
            storage,
            signal: link.signal.filter(|_| !self.loses_signal),
            ..link
        }
    }

    pub(crate) fn added_link(&self, id: u32) -> Link {
        let Self { from, to, exit, approach, length_m, lanes, free_flow_ms, headway_ms, storage, .. } = *self;
        let (class, wave_ms) = (RoadClass::Arterial, Link::wave_ms_for(length_m));
        Link {
            id,
            from,
            to,
            exit,
            approach,
            class,
            length_m,
            lanes,
            free_flow_ms,
            wave_ms,
            headway_ms,
            storage,
            signal: None,
        }
    }
}
