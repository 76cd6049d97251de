//! Speculation relies on catching panics, so a program in which they abort must not be built.

use std::process::Command;

/// The crate's dependencies are left out, so the compiler always finds something to refuse.
fn complains_of_the_strategy(strategy: &str) -> bool {
    let output = Command::new("rustc")
        .args(["src/lib.rs", "--edition=2024", "--crate-type=lib", "--emit=metadata=-"])
        .arg(format!("-Cpanic={strategy}"))
        .output()
        .unwrap();
    String::from_utf8_lossy(&output.stderr).contains("so panics must unwind")
}

#[test]
fn a_build_whose_panics_abort_is_refused() {
    assert_eq!(["abort", "unwind"].map(complains_of_the_strategy), [true, false]);
}
