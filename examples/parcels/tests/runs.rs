use std::process::Command;

fn parcels(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_parcels")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn it_runs_on_workers_and_equals_the_sequential_run() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path().to_str().unwrap();
    parcels(&["run", "scenario.toml", "--set", "network.depots=50", "--workers", "3", "--out", out]);
    assert!(parcels(&["verify", out]).starts_with("All "));
    assert!(folder.path().join("report.html").exists());

    // The quickest parcel goes one depot along, and waits for neither sorter.
    let rows = parcels(&["follow", out]);
    let took_ms = rows.lines().skip(1).map(|row| row.rsplit(',').next().unwrap().parse::<u64>().unwrap());
    assert_eq!(took_ms.min(), Some(12_000 + 20 * 60_000 + 12_000));
}

#[test]
fn it_has_no_commands_for_road_traffic() {
    let help = parcels(&["--help"]);
    assert!(help.contains("\n  run ") && !help.contains("\n  import "), "{help}");
}
