//! Every span of a run, which the coordinator keeps if the run asks for that.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Address;
use tidewarp_model::WorkerId;

use crate::{Leg, SpanLog};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub logs: Vec<(Address, WorkerId, SpanLog)>,
    pub critical_path: Vec<(Address, Leg)>,
}
