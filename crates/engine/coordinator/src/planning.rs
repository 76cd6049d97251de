//! The balancer, which is lent to a blocking task for each plan, so that the coordinator never waits for it.

use tidewarp_balance::{Balancer, Host, Move, NoRoom, WorkerLoad};
use tidewarp_checkpoint::Settings;
use tidewarp_model::{TileGeometry, Time, WorkerId};

pub(super) enum Planning {
    Idle(Planner),
    /// No measurements are taken meanwhile.
    Busy,
    Done(Plan),
}

#[derive(Clone)]
pub enum Planner {
    /// Building a balancer takes as long as a plan does, so the first task does it.
    Unbuilt {
        map: TileGeometry,
        hosts: Vec<Host>,
        settings: Box<Settings>,
        has_inputs: bool,
    },
    Built(Box<Balancer>),
}

pub struct PlanRequest {
    pub planner: Planner,
    pub owners: Vec<WorkerId>,
    pub loads: Vec<WorkerLoad>,
    /// From GVT to the end.
    pub left: Time,
}

#[derive(Clone)]
pub struct Plan {
    pub planner: Planner,
    pub moves: Result<Vec<Move>, NoRoom>,
}

impl PlanRequest {
    pub fn perform(self) -> Plan {
        let mut balancer = match self.planner {
            Planner::Unbuilt { map, hosts, settings, has_inputs } => {
                let mut balancer = Box::new(Balancer::new(&map, &hosts, &self.owners, &settings));
                if has_inputs {
                    balancer.expect_fetching();
                }
                balancer
            }
            Planner::Built(balancer) => balancer,
        };
        let moves = balancer.plan(&self.owners, &self.loads, self.left);
        Plan { planner: Planner::Built(balancer), moves }
    }
}
