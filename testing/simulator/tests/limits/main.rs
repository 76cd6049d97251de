//! Whatever a model is heavy in, a worker keeps to its memory, answers its polls, and lets GVT move.

mod heap;
mod model;
mod rig;
mod rows;
mod state;
mod visits;

use std::time::Duration;

use model::{DELAY, Heavy};
use rig::{Findings, Trial};
use tidewarp_checkpoint::{Pacing, Settings};

const BUDGET: u64 = 32 << 20;
/// What a real worker holds besides its heap.
const PROGRAM_BYTES: u64 = 8 << 20;

fn tokens(lps: u32, end: u64) -> Heavy {
    Heavy { lps, holders: lps, tokens_each: 1, end, ..Heavy::default() }
}

/// The step is far too long, so only the budget holds the workers.
fn trial(model: Heavy, speeds: &'static [u32]) -> Trial {
    let settings = Settings { memory: BUDGET, ..Settings::default() };
    Trial {
        model,
        settings,
        steps: [1 << 30; 2],
        speeds,
        most_rounds: 1000,
        is_wary: false,
        has_moves: false,
        gathering: None,
        departure: None,
    }
}

/// Only a run that does not stop is held to the oracle's results.
fn finishes(trial: &Trial) -> Findings {
    let findings = trial.run();
    assert_eq!(findings.stop, None);
    findings
}

fn keeps_to_its_budget(trial: Trial) -> Findings {
    let findings = finishes(&trial);
    assert!(PROGRAM_BYTES + findings.peak_bytes <= trial.settings.memory * 5 / 4, "{findings:?}");
    findings
}

#[test]
fn speculative_rows_do_not_stall_gvt() {
    keeps_to_its_budget(trial(Heavy { rows: 10, ..tokens(64, 4000 * DELAY) }, &[8, 8]));
}

#[test]
fn workers_with_the_usual_budget_keep_to_a_small_machine() {
    rig::MACHINE_BYTES.set(Some(4 * BUDGET));
    let trial = trial(Heavy { rows: 10, ..tokens(64, 4000 * DELAY) }, &[80, 80]);
    let findings = finishes(&Trial { settings: Settings::default(), ..trial });
    assert!(2 * (PROGRAM_BYTES + findings.peak_bytes) <= 3 * BUDGET, "{findings:?}");
}

#[test]
fn events_that_speculation_sends_count_against_their_sender() {
    let broadcast = Heavy { holders: 1, opens: 1000 * DELAY, messages: 20_000, ..tokens(4096, 1150 * DELAY) };
    keeps_to_its_budget(trial(broadcast.clone(), &[8, 1, 1]));
    keeps_to_its_budget(trial(broadcast, &[8]));
}

#[test]
fn many_senders_do_not_flood_a_slow_worker() {
    keeps_to_its_budget(trial(
        Heavy { messages: 100, is_for_the_first: true, ..tokens(64, 200 * DELAY) },
        &[1, 8, 8, 8, 8, 8],
    ));
}

#[test]
fn hundreds_of_senders_do_not_flood_a_slow_worker() {
    const SPEEDS: [u32; 512] = {
        let mut speeds = [8; 512];
        speeds[0] = 1;
        speeds
    };
    let model = Heavy { messages: 20, is_for_the_first: true, ..tokens(512, 25 * DELAY) };
    let settings = Settings { memory: 16 << 20, ..Settings::default() };
    keeps_to_its_budget(Trial { settings, most_rounds: 2000, ..trial(model, &SPEEDS) });
}

#[test]
fn a_tile_moves_without_the_speculation_that_would_not_fit() {
    let model = Heavy { cell_writes: 100, ..tokens(2, 100_000 * DELAY) };
    keeps_to_its_budget(Trial { has_moves: true, ..trial(model, &[4, 100]) });
}

#[test]
fn a_large_tile_moves_in_small_frames() {
    for bytes in [1 << 20, (2 << 20) - 70_000, 5 << 20] {
        let model = Heavy { more_cells: bytes / 8, rewrites_cells: true, ..tokens(2, 30 * DELAY) };
        let trial = Trial { steps: [DELAY / 4; 2], departure: Some(4), ..trial(model, &[8, 8]) };
        let findings = finishes(&Trial { settings: Settings::default(), ..trial });
        assert_eq!(findings.counters.lps_migrated, 1);
        assert!((1 << 20..(1 << 20) + 100).contains(&findings.largest_frame), "{findings:?}");
    }
}

/// A known issue: a tile is held about three times while it is packed, and while it is unpacked.
#[test]
#[should_panic(expected = "peak_bytes")]
fn a_tile_of_half_the_budget_should_move_within_it() {
    let model = Heavy { more_cells: BUDGET as usize / 2 / 8, ..tokens(2, 30 * DELAY) };
    keeps_to_its_budget(Trial { steps: [DELAY / 4; 2], departure: Some(4), ..trial(model, &[8, 8]) });
}

#[test]
fn a_crowded_tile_is_run_and_saved_without_many_copies() {
    keeps_to_its_budget(trial(Heavy { tokens_each: 140_000, rows: 1, ..tokens(1, 2 * DELAY) }, &[8]));
}

#[test]
fn what_one_event_makes_is_kept_to_the_budget() {
    keeps_to_its_budget(trial(Heavy { cell_writes: 3_000_000, ..tokens(1, 4 * DELAY) }, &[8]));
}

#[test]
fn a_call_that_writes_its_cells_again_and_again_is_undone_exactly() {
    let model = Heavy { cell_writes: 5001, roaming_ppm: 300_000, ..tokens(8, 100 * DELAY) };
    assert!(keeps_to_its_budget(trial(model, &[1, 8])).counters.events_undone > 100);
}

/// Each would take about three times the budget.
fn too_heavy(light: Heavy) -> [Heavy; 3] {
    [
        Heavy { rows: 3_000_000, ..light.clone() },
        Heavy { passing_items: 6_000_000, ..light.clone() },
        Heavy { messages: 2_500_000, ..light },
    ]
}

/// A list is charged here for all the room that it has asked for, which is up to an eighth more than it has filled.
fn is_cut_short(trial: Trial) -> Findings {
    let findings = trial.run();
    assert!(findings.peak_bytes < BUDGET * 5 / 4, "{findings:?}");
    findings
}

#[test]
fn an_event_that_cannot_fit_stops_the_run_only_for_what_it_adds_to_the_state() {
    let [rows, changes, messages] = too_heavy(Heavy { opens: DELAY, ..tokens(4, 4 * DELAY) });
    for model in [rows, changes] {
        keeps_to_its_budget(trial(model, &[8, 8]));
    }
    let stop = is_cut_short(trial(messages, &[8, 8])).stop.unwrap();
    assert!(stop.contains("no room for the state: one call has sent over 699050 messages"), "{stop}");
}

#[test]
fn an_event_that_cannot_fit_stops_nothing_if_it_is_undone() {
    for model in too_heavy(Heavy { opens: 2 * DELAY, is_only_a_guess: true, ..tokens(2, 6 * DELAY) }) {
        let findings = is_cut_short(trial(model, &[8, 8]));
        assert!(findings.stop.is_none() && findings.counters.events_undone > 0, "{findings:?}");
    }
}

#[test]
fn the_events_of_one_tick_are_kept_to_the_budget() {
    let model = |lps| Heavy { rows: 1000, start_together: true, ..tokens(lps, 1) };
    keeps_to_its_budget(trial(model(250), &[8]));
    keeps_to_its_budget(trial(model(3000), &[8]));
    keeps_to_its_budget(trial(Heavy { rows: 0, passing_items: 2000, ..model(3000) }, &[8]));
}

#[test]
fn the_rows_of_a_heavy_tick_keep_their_order_in_dealt_tiles_that_move() {
    let model = Heavy { rows: 1000, tokens_each: 300, start_together: true, dealt_tiles: 4, ..tokens(12, 1) };
    for speeds in [&[1, 1], &[1, 2], &[3, 1]] {
        keeps_to_its_budget(Trial { has_moves: true, ..trial(model.clone(), speeds) });
    }
}

#[test]
fn the_rows_of_closing_leave_in_portions() {
    let many_lps = Heavy { closing_rows: 50, rows: 1, dealt_tiles: 12, ..tokens(40_000, DELAY) };
    keeps_to_its_budget(trial(many_lps, &[8, 8]));
    keeps_to_its_budget(trial(Heavy { closing_rows: 1_000_000, rows: 1, ..tokens(2, DELAY) }, &[8]));
}

#[test]
fn a_retreat_frees_memory_as_it_goes() {
    let findings = keeps_to_its_budget(trial(tokens(4096, 300 * DELAY), &[1, 100]));
    assert!(findings.counters.retreats > 0);
}

#[test]
fn many_writes_to_cells_do_not_stall_gvt() {
    let trial = trial(Heavy { cell_writes: 3000, ..tokens(8, 1000 * DELAY) }, &[8, 8]);
    keeps_to_its_budget(Trial { settings: Settings { memory: 16 << 20, ..Settings::default() }, ..trial });
}

#[test]
fn deep_rollbacks_add_nothing_to_the_state() {
    let model = Heavy { tokens_each: 40_000, roaming_ppm: 100, ..tokens(2, 6 * DELAY) };
    let findings = keeps_to_its_budget(Trial { most_rounds: 3000, ..trial(model, &[8, 8]) });
    // The 80,000 tokens take under 8 MiB in all, and the balancer acts from 60% of the budget.
    assert!(
        findings.state_bytes < BUDGET * 6 / 10 && findings.counters.events_undone > 100_000,
        "{findings:?}"
    );
}

#[test]
fn slow_events_keep_no_poll_waiting_whether_they_are_run_or_undone() {
    let takes = Duration::from_millis(5);
    let model = Heavy { tokens_each: 100, roaming_ppm: 10_000, takes, ..tokens(2, 10 * DELAY) };
    let findings = finishes(&Trial { most_rounds: 10_000, ..trial(model, &[1, 200]) });
    assert!(findings.longest_silence < 10 * takes && findings.counters.events_undone > 100, "{findings:?}");
}

#[test]
fn a_wary_worker_keeps_no_poll_waiting_when_events_suddenly_turn_slow() {
    let takes = Duration::from_secs(1);
    let model = Heavy { opens: 10_000 * DELAY, takes, ..tokens(1, 10_100 * DELAY) };
    let findings = finishes(&Trial { is_wary: true, ..trial(model, &[8]) });
    assert!(findings.longest_silence < 2 * takes, "{findings:?}");
}

#[test]
fn a_sweep_is_given_up_when_the_step_is_cut() {
    let model = Heavy { roaming_ppm: 300_000, takes: Duration::from_micros(20), ..tokens(256, 400 * DELAY) };
    let counters =
        finishes(&Trial { steps: [1 << 30, DELAY / 10], most_rounds: 10_000, ..trial(model, &[2, 2]) })
            .counters;
    assert!(counters.events_undone < 500, "{counters:?}");
}

#[test]
fn with_no_pacing_a_rollback_brings_the_horizon_down() {
    let model = Heavy { roaming_ppm: 200_000, takes: Duration::from_micros(20), ..tokens(8, 1000 * DELAY) };
    let settings = Settings { pacing: Pacing::Off, ..Settings::default() };
    let counters = finishes(&Trial { settings, steps: [DELAY; 2], ..trial(model, &[20, 200]) }).counters;
    assert!(counters.events_undone < counters.events_executed / 2, "{counters:?}");
}

#[test]
fn a_call_that_just_fits_keeps_a_full_worker_to_its_budget() {
    let state = Heavy { holders: 1, ..tokens(240_000, 3 * DELAY) };
    keeps_to_its_budget(trial(state.clone(), &[8]));
    for items in [100_000, 300_000, 1_800_000] {
        keeps_to_its_budget(trial(Heavy { passing_items: items, ..state.clone() }, &[8]));
        keeps_to_its_budget(trial(Heavy { rows: items / 4, ..state.clone() }, &[8]));
    }
}

#[test]
fn one_call_that_sends_to_many_workers_keeps_its_own_to_the_budget() {
    let model = Heavy { holders: 1, messages: 800_000, start_together: true, ..tokens(4096, 1) };
    keeps_to_its_budget(trial(model, &[8; 8]));
}

#[test]
fn one_call_that_fills_dozens_of_workers_keeps_its_own_to_the_budget() {
    let model = Heavy { holders: 1, messages: 3_000_000, start_together: true, ..tokens(4096, 1) };
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    keeps_to_its_budget(Trial { settings, ..trial(model, &[8; 48]) });
}

#[test]
fn a_call_that_is_run_again_for_its_messages_does_the_rest_once() {
    let model = Heavy { messages: 150_000, rows: 50_000, cell_writes: 5001, ..tokens(4096, 3 * DELAY) };
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    keeps_to_its_budget(Trial { settings, ..trial(Heavy { holders: 1, ..model }, &[8; 8]) });
}

#[test]
fn a_large_lp_is_not_copied_for_each_call_of_a_heavy_tick() {
    let model = Heavy { holders: 1, tokens_each: 300, rows: 4000, start_together: true, ..tokens(16, 1) };
    let taken = |more_cells| {
        let before = heap::TAKEN.get();
        keeps_to_its_budget(trial(Heavy { more_cells, ..model.clone() }, &[8]));
        heap::TAKEN.get() - before
    };
    for bytes in [2 << 20, 8 << 20] {
        let copies = taken(bytes / 8).saturating_sub(taken(0)) / bytes as u64;
        assert!(copies < 30, "an LP of {bytes} bytes was copied {copies} times");
    }
}

#[test]
fn a_large_lp_that_sends_many_messages_is_not_held_three_times() {
    let model = Heavy { holders: 1, messages: 400_000, start_together: true, ..tokens(4096, 1) };
    keeps_to_its_budget(trial(Heavy { more_cells: (12 << 20) / 8, ..model }, &[8; 8]));
}

#[test]
fn a_large_lp_that_fills_dozens_of_workers_keeps_its_own_to_the_budget() {
    let model = Heavy { holders: 1, messages: 1_500_000, start_together: true, ..tokens(4096, 1) };
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    let model = Heavy { more_cells: (4 << 20) / 8, ..model };
    keeps_to_its_budget(Trial { settings, ..trial(model, &[8; 24]) });
}

#[test]
fn a_call_that_is_run_again_for_its_messages_finds_its_cells_as_they_were() {
    let model = Heavy { holders: 1, messages: 300_000, start_together: true, ..tokens(4096, 1) };
    let model = Heavy { more_cells: 5000, rewrites_cells: true, cell_writes: 5001, closing_rows: 1, ..model };
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    keeps_to_its_budget(Trial { settings, ..trial(model, &[8; 8]) });
}

#[test]
fn a_call_that_rewrites_a_large_lp_and_fills_dozens_of_workers_keeps_its_own_to_the_budget() {
    let model = Heavy { holders: 1, messages: 1_500_000, start_together: true, ..tokens(4096, 1) };
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    let model = Heavy { more_cells: (4 << 20) / 8, rewrites_cells: true, ..model };
    let findings = finishes(&Trial { settings, ..trial(model, &[8; 24]) });
    assert!(
        PROGRAM_BYTES + findings.peak_bytes <= BUDGET / 2 * 5 / 4,
        "the messages are all held at once: {findings:?}"
    );
}

#[test]
fn a_tile_that_is_sending_a_large_calls_messages_moves_when_they_have_gone() {
    let model = Heavy { holders: 1, messages: 1_500_000, start_together: true, ..tokens(4096, 1) };
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    let findings = keeps_to_its_budget(Trial { settings, departure: Some(5), ..trial(model, &[8; 24]) });
    assert!(findings.counters.lps_migrated > 0, "{findings:?}");
}

#[test]
fn one_broadcast_after_another_keeps_its_workers_to_the_budget() {
    let once = Heavy {
        holders: 1,
        messages: 1_200_000,
        come_together: true,
        start_together: true,
        ..tokens(4096, 1)
    };
    let settings = Settings { memory: 40 << 20, ..Settings::default() };
    keeps_to_its_budget(Trial { settings: settings.clone(), ..trial(once.clone(), &[8; 4]) });
    for (speeds, are_logged) in [(&[8; 4], false), (&[64, 1, 8, 8], true)] {
        let trial = trial(Heavy { end: 4 * DELAY, are_logged, ..once.clone() }, speeds);
        keeps_to_its_budget(Trial { settings: settings.clone(), most_rounds: 100_000, ..trial });
    }
}

#[test]
fn tiles_that_move_in_a_heavy_tick_keep_their_receiver_to_the_budget() {
    let model = Heavy { rows: 1000, dealt_tiles: 8, start_together: true, ..tokens(1000, 1) };
    keeps_to_its_budget(trial(model.clone(), &[8; 4]));
    keeps_to_its_budget(Trial { gathering: Some(2), ..trial(model.clone(), &[8; 4]) });
    let changes = Heavy { rows: 0, passing_items: 2000, ..model };
    keeps_to_its_budget(Trial { gathering: Some(2), ..trial(changes, &[8; 4]) });
}

/// No worker has enough rows to ask for a cut.
#[test]
fn tiles_from_many_workers_leave_their_committed_rows_behind() {
    let model = Heavy { rows: 800, dealt_tiles: 32, ..tokens(1024, DELAY + 10) };
    let trial = Trial { steps: [DELAY / 8; 2], gathering: Some(3), ..trial(model, &[8; 16]) };
    let findings = keeps_to_its_budget(trial);
    assert!(findings.counters.lps_migrated > 0, "{findings:?}");
}

#[test]
fn bursts_of_messages_keep_a_very_small_worker_to_its_budget() {
    let model = Heavy { holders: 1, messages: 50_000, dealt_tiles: 2, ..tokens(16, 8 * DELAY) };
    keeps_to_its_budget(trial(model.clone(), &[8]));
    let settings = Settings { memory: BUDGET / 2, ..Settings::default() };
    keeps_to_its_budget(Trial { settings: settings.clone(), ..trial(model.clone(), &[8]) });
    keeps_to_its_budget(Trial { settings, has_moves: true, ..trial(model, &[1, 1]) });
}
