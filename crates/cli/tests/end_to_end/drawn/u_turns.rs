//! A U-turn waits in its link's main lane group, and routes know that.

use super::{add_signals, network, write_turns};
use crate::fork::hours;

/// The turn from `OA` to `AC` is banned. By a U-turn at `B` the trip takes 240 s and a mean wait of 35 s, and by `OC` 255 s.
#[test]
fn routes_reckon_with_the_light_that_a_u_turn_waits_for() {
    let links =
        [("OA", 1000), ("AB", 1000), ("BA", 1000), ("AC", 1000), ("OC", 4250), ("BX", 500), ("SB", 500)];
    let rig = network(&links.map(|(id, metres)| (id, metres, 1800)), &[("OC", 60)]);
    write_turns(&rig, &["OAB", "BAC", "ABA", "ABX", "SBX"]);
    add_signals(&rig, 10, &[[&["ABX"], &["SBX"]]]);
    rig.import("--accept demand");
    rig.ok("run roads/scenario.toml --sequential --no-report --out imported");
    assert_eq!(rig.summary("imported").model["travel_ms"], 60 * 255_000);
    // In a study those who will meet the green take it, and nobody waits for more than 15 s.
    let studied = hours(&rig.assign("--no-report --skim-minutes 0 --iterations 20", "study")) * 3600.0 / 60.0;
    assert!((250.0..=255.01).contains(&studied), "{studied}");
}
