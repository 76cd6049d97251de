//! The plans in `cases/`, each of which once broke a promise.

use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Mutex;

use tidewarp_simulator::{Case, Mark, Stop};

/// Every attempt must keep the promises. There are more than the least only until one has taken the case's path.
const LEAST_ATTEMPTS: u64 = 8;
const MOST_ATTEMPTS: u64 = 400;

fn check(file: &Path) -> Result<(), String> {
    let case = Case::parse(&std::fs::read_to_string(file).unwrap()).map_err(|error| error.to_string())?;
    let mut has_taken_path = false;
    for attempt in 0..MOST_ATTEMPTS {
        has_taken_path |= catch_unwind(|| case.attempt(attempt, false).is_empty())
            .map_err(|_| format!("it broke a promise with --attempt {attempt}"))?;
        if has_taken_path && attempt + 1 >= LEAST_ATTEMPTS {
            return if case.path.is_empty() { Err("it names no path".into()) } else { Ok(()) };
        }
    }
    Err(format!("no attempt took the path {:?}", case.path))
}

#[test]
fn every_kept_case_takes_its_path_and_keeps_the_promises() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("cases");
    let files: Vec<_> = match std::env::var("TIDEWARP_CASE") {
        Ok(only) => vec![folder.join(only + ".ron")],
        Err(_) => folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect(),
    };
    let (unchecked, failures) = (Mutex::new(files.iter()), Mutex::new(Vec::new()));
    let take = || unchecked.lock().unwrap().next();
    let work = || {
        while let Some(file) = take() {
            let failure = check(file).err().map(|why| format!("{}: {why}", file.display()));
            failures.lock().unwrap().extend(failure);
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    let failures = failures.into_inner().unwrap();
    assert!(
        !files.is_empty() && failures.is_empty(),
        "{}\nreplay with: cargo run -p tidewarp-simulator -- --case FILE",
        failures.join("\n")
    );
}

/// Their bugs were looked for in so many attempts while they were open.
#[test]
fn some_cases_keep_the_promises_for_twice_as_many_attempts() {
    for text in [
        include_str!("../../cases/waiting-run-holds-the-queue.ron"),
        include_str!("../../cases/manifest-waits-on-one-copy.ron"),
        include_str!("../../cases/tied-build-stops-a-run.ron"),
        include_str!("../../cases/minority-build-keeps-the-office.ron"),
        include_str!("../../cases/lifted-cancel-outlasts-the-patience.ron"),
    ] {
        let case = Case::parse(text).unwrap();
        (LEAST_ATTEMPTS..2 * LEAST_ATTEMPTS).for_each(|attempt| _ = case.attempt(attempt, false));
    }
}

/// Without its last fault, the case's other holder boots a minute late, which is long after the patience has run out.
#[test]
fn a_finished_run_is_not_stopped_while_its_holder_is_slow_to_boot() {
    let lines = include_str!("../../cases/nameless-finish-loses-a-part.ron").split_inclusive('\n');
    let case = Case::parse(&String::from_iter(lines.filter(|it| !it.contains("DestroyedMachine")))).unwrap();
    for attempt in 0..3 {
        assert_eq!(case.attempt(attempt, false), [Mark::Stopped(Stop::MissingPieces)]);
    }
}

#[test]
fn a_run_goes_on_without_a_coordinator_whose_network_is_slow() {
    let case = Case::parse(include_str!("../../cases/distant-coordinator-stops-a-run.ron")).unwrap();
    (0..MOST_ATTEMPTS).for_each(|attempt| _ = case.attempt(attempt, false));
}

/// Its bug shows in only about one attempt in four.
#[test]
fn a_coordinator_that_no_challenge_can_reach_does_not_stop_the_run() {
    let case = Case::parse(include_str!("../../cases/cut-off-while-the-register-fails.ron")).unwrap();
    (0..5 * LEAST_ATTEMPTS).for_each(|attempt| _ = case.attempt(attempt, false));
}
