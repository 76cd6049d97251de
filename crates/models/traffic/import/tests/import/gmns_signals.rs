//! Signal plans from the timing tables, as a lone car meets them.

use crate::gmns::town;
use crate::rig::Files;

/// A cycle of 60 s at B. The turn onto the bridge is green in phase 2, for the first 20 s, and phase 4 is another's.
pub fn signalled() -> Files {
    town()
        .edit("link.csv", "ring2,C,D", "ring2,D,C")
        .with("movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id\n1,B,west,bridge\n")
        .with("signal_timing_plan.csv", "timing_plan_id,controller_id,time_day,cycle_length\nday,B,,60\n")
        .with(
            "signal_timing_phase.csv",
            "timing_phase_id,timing_plan_id,signal_phase_num,min_green,max_green,clearance,barrier,ring,position\n\
             p2,day,2,20,,5,1,1,1\np4,day,4,30,,5,2,1,1\n",
        )
        .with("signal_phase_mvmt.csv", "timing_phase_id,mvmt_id\np2,1\n")
}
