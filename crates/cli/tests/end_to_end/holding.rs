//! Holds runs at a chosen point, so that a test knows where it finds them. See `tidewarp_process::hold`.
//!
//! A test that needs a run to be somewhere waits until it is held there. One that strikes a run at full speed puts the
//! hold further on, so that the run cannot end first.

use std::fmt::Display;
use std::fs;

use tidewarp_model::{Model, Scenario, Time};
use tidewarp_phold::Phold;
use tidewarp_rows::PartSizes;
use tidewarp_sequential::{Oracle, Sequential};

use crate::rig::{PHOLD, Rig, Running, SLOWLY};

/// The GVT at which [`PHOLD`] has just filled so many parts of `events`.
pub fn end_of_parts(parts: usize) -> Time {
    gvt_with(parts, |_| 0)
}

/// The GVT at which it has also filled half of the next, so that a stop leaves a tail.
pub fn after_parts(parts: usize) -> Time {
    gvt_with(parts, |next| next / 2)
}

fn gvt_with(parts: usize, rows_of_next: fn(u64) -> u64) -> Time {
    let text = include_str!("../../../../scenarios/phold.toml");
    let scenario = Scenario::new("phold.toml", text, &["output.tables=[events]", "phold.end=1000000000000"]);
    let model = Phold::from_scenario(&scenario.unwrap()).unwrap();
    let next = PartSizes::of(&model.spec(), &model.spec().tables[0]).positions_from(0).nth(parts).unwrap();
    let mut oracle = Oracle::new(&model).unwrap();
    oracle.advance(next.start + rows_of_next(next.end - next.start)).unwrap();
    oracle.outcome().gvt
}

impl Rig {
    /// No run of this rig passes this GVT, or no chain begins its run of this name, until the hold is moved or released.
    pub fn hold_at(&self, point: impl Display) {
        let draft = self.hold_file().with_extension("new");
        fs::write(&draft, point.to_string()).unwrap();
        fs::rename(draft, self.hold_file()).unwrap();
    }

    pub fn release(&self) {
        fs::remove_file(self.hold_file()).unwrap();
    }

    /// Starts a command, and returns once it is held at this point.
    #[track_caller]
    pub fn start_held(&self, line: &str, point: impl Display) -> Running {
        self.hold_at(&point);
        let mut run = self.start(line);
        run.wait_for_hold(point);
        run
    }

    /// Starts a run of [`PHOLD`], and returns once it is held with just so many parts in its folder.
    #[track_caller]
    pub fn start_held_after_parts(&self, line: &str, out: &str, parts: usize) -> Running {
        let mut run = self.start_held(line, after_parts(parts));
        self.wait_for_parts(&mut run, out, parts);
        run
    }

    /// Presses Ctrl-C at this point, and then releases the hold.
    #[track_caller]
    pub fn interrupt_at(&self, line: &str, point: impl Display) {
        self.start_held(line, point).interrupt();
        self.release();
    }
}

impl Running {
    #[track_caller]
    pub fn wait_for_hold(&mut self, point: impl Display) {
        self.wait_for_complaint(&format!("Held at {point}.\n"));
    }
}

#[test]
fn every_engine_is_held_at_the_same_row_and_goes_on_to_the_same_end() {
    let rig = Rig::new();
    let (expected, machines) = (rig.sequential(PHOLD), crate::cluster::Machines::start(&rig));
    let engines = [("alone", "--sequential"), ("local", "--workers 2"), ("remote", &machines.through(0))];
    for (out, engine) in engines {
        let mut run = rig.start_held(&format!("run {PHOLD} {engine} --out {out}"), after_parts(1));
        rig.hold_at(after_parts(2));
        run.wait_for_hold(after_parts(2));
        run.interrupt();
        let stopped = rig.summary(out);
        assert_eq!((stopped.published_gvt, stopped.rows["events"]), (Some(after_parts(2)), 640), "{out}");

        let mut run = rig.start_held(&format!("resume {out}"), after_parts(3));
        rig.release();
        run.exits_with(0);
        rig.assert_results(out, &expected);
    }
}

#[test]
fn a_hold_behind_a_run_keeps_it_where_it_is() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.hold_at(after_parts(20));
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    rig.hold_at(0);
    run.wait_for_hold(0);
    rig.release();
    run.exits_with(0);
    rig.assert_results("out", &expected);
}
