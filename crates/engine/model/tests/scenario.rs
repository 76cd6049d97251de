//! Each mistake that a scenario can hold, and the message for it.

use proptest::prelude::*;
use tidewarp_model::{Scenario, ScenarioError, parse_clock, parse_duration};

const TOWN: &str = r#"model = "town"
seed = 0xffff_ffff_ffff_ffff
[town]
houses = 1_000
profile = [["06:00", 1], ["25:30:15", 0.5]]
[[town.well]]
depth = 2.5
[[town.well]]
depth = 3
"#;

#[derive(Debug, PartialEq)]
struct Town {
    seed: u64,
    houses: u32,
    profile: Vec<(u64, f64)>,
    depths: Vec<f64>,
    bin: u64,
    tables: Vec<u8>,
}

fn read(text: &str, overrides: &[&str]) -> Result<Town, ScenarioError> {
    Scenario::new("town.toml", text, overrides)?.read(|root| {
        let (town, output) = (root.get("town"), root.get("output"));
        let mut profile = Vec::new();
        for point in town.get("profile").list()? {
            let [time, weight] = point.tuple()?;
            profile.push((time.clock()?, weight.number(0.0..=1.0)?));
        }
        let (wells, tables) = (town.get("well").list()?, output.get("tables").or("[a]").list()?);
        Ok(Town {
            seed: root.get("seed").integer(0..=u64::MAX)?,
            houses: town.get("houses").integer(4..=5000)?,
            profile,
            depths: wells.iter().map(|well| well.get("depth").number(0.0..=9.0)).collect::<Result<_, _>>()?,
            bin: output.get("bin").or("15m").duration(1..=86_400_000)?,
            tables: tables.iter().map(|name| name.choice(&[("a", 0), ("b", 1)])).collect::<Result<_, _>>()?,
        })
    })
}

#[test]
fn values_and_defaults_are_read() {
    let profile = vec![(21_600_000, 1.0), (91_815_000, 0.5)];
    let town =
        Town { seed: u64::MAX, houses: 1000, profile, depths: vec![2.5, 3.0], bin: 900_000, tables: vec![0] };
    assert_eq!(read(TOWN, &[]), Ok(town));
}

#[test]
fn overrides_reach_into_tables_and_lists() {
    let overrides = [
        "town.houses=7",
        "town.well[1].depth=4",
        "town.well.2.depth=5",
        "town.profile.0.0=07:00",
        "output.tables=[b,a]",
        "output.bin=1h30m",
    ];
    let town = read(TOWN, &overrides).unwrap();
    assert_eq!((town.houses, town.profile[0].0, town.bin), (7, 25_200_000, 5_400_000));
    assert_eq!((town.depths, town.tables), (vec![2.5, 4.0, 5.0], vec![1, 0]));
}

#[test]
fn mistakes_name_the_file_line_key_and_what_is_allowed() {
    let cases = [
        ("1_000", "3", "4: town.houses: found 3; expected a whole number from 4 to 5000"),
        ("1_000", "'x'", r#"4: town.houses: found "x"; expected a whole number"#),
        ("2.5", "nan", "7: town.well[0].depth: found NaN; expected a number from 0.0 to 9.0"),
        ("depth = 3", "", "8: town.well[1].depth: missing; expected a number"),
        ("depth = 3", "depth = 3\nwidth = 1", "10: town.well[1].width: unknown key; allowed here: depth"),
        ("houses", "huoses", "4: town.huoses: unknown key; expected `houses`"),
        ("[town]", "output = 1\n[town]", "3: output: found 1; expected a table"),
        ("25:30:15", "25:61", r#"5: town.profile[1][0]: found "25:61"; expected a time such as"#),
        (", 0.5]", "]", "5: town.profile[1]: found a list of 1; expected a list of 2"),
        ("= 2.5", "=", "7: `depth =` is not valid TOML"),
    ];
    for (right, wrong, message) in cases {
        let error = read(&TOWN.replace(right, wrong), &[]).unwrap_err().0;
        assert!(error.starts_with(&format!("town.toml:{message}")), "{error}");
    }
}

#[test]
fn mistakes_in_overrides_quote_the_override() {
    let cases = [
        ("town.houses", "expected KEY=VALUE"),
        ("town.mayor=1", "town.mayor: unknown key; allowed here: profile, well, houses"),
        ("town.well.3.depth=1", "town.well: is a list of 2"),
        ("seed.low=1", "seed: is 18446744073709551615, so it has no key `low`"),
        ("output.tables=[c]", r#"output.tables[0]: found "c"; expected one of "a", "b""#),
    ];
    for (setting, message) in cases {
        let error = read(TOWN, &[setting]).unwrap_err().0;
        assert!(error.starts_with(&format!("town.toml (--set {setting}): {message}")), "{error}");
    }
}

#[test]
fn deep_nesting_is_refused_and_long_values_are_not_quoted_whole() {
    let opening = format!("{{{} = ", ["a"; 30].join("."));
    let deep = format!("{}1{}", opening.repeat(30), "}".repeat(30));
    let error = read(&format!("{TOWN}x = {deep}"), &[]).unwrap_err().0;
    assert!(error.starts_with("town.toml:10: lists and tables are nested"), "{error}");
    let long = "x".repeat(100_000);
    for setting in [format!("seed={deep}"), format!("seed={long}"), format!("{long}=1")] {
        assert!(read(TOWN, &[&setting]).unwrap_err().0.len() < 1000);
    }
}

#[test]
fn files_are_found_beside_the_scenario_and_travel_with_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("town.toml");
    std::fs::write(&path, "model = 'town'\n[files]\nmap = 'map.bin'").unwrap();
    let error = Scenario::load(&path, &[""; 0]).unwrap_err().0;
    assert!(error.contains("town.toml:3: files.map: cannot read"), "{error}");

    std::fs::write(folder.path().join("map.bin"), "roads").unwrap();
    let scenario = Scenario::load(&path, &[""; 0]).unwrap();
    folder.close().unwrap();
    assert_eq!(scenario.read(|root| root.file("map")).unwrap(), "roads");
}

proptest! {
    #[test]
    fn damaged_text_never_panics(at in 0..TOWN.len(), cut in 0..8_usize, junk in r#"[\[\]{}"'=.,:\n0-9a-fé_+-]{0,6}"#) {
        let _ = read(&[&TOWN[..at], &junk, &TOWN[TOWN.len().min(at + cut)..]].concat(), &[]);
    }

    #[test]
    fn strange_overrides_never_panic(setting in r#"(town|well|profile|[0-9.\[\]é]){0,6}=[\[\]{}"=,:0-9a-z]{0,9}"#) {
        let _ = read(TOWN, &[&setting]);
    }

    #[test]
    fn strange_times_never_panic(text in "[0-9:hms é]{0,40}") {
        let _ = (parse_clock(&text), parse_duration(&text));
    }
}

/// A search through the table for each key would take minutes.
#[test]
fn a_table_of_very_many_keys_is_read_in_linear_time() {
    let text = String::from_iter((0..200_000).map(|key| format!("k{key}=1\n")));
    let start = std::time::Instant::now();
    let scenario =
        Scenario::new("town.toml", &format!("model = \"town\"\n[wells]\n{text}"), &[] as &[&str]).unwrap();
    assert_eq!(scenario.read(|root| Ok(root.get("wells").entries()?.len())).unwrap(), 200_000);
    assert!(start.elapsed().as_secs() < 30);
}

#[test]
fn an_identifier_keeps_its_spelling() {
    for id in ["1_2", "-7_0", "+5", "0x1F", "12"] {
        let text = format!("model = 'é'\na = {id} # remark\n[[t]]\nb.c = [ {{ d = {id} }} ]");
        let scenario = Scenario::new("f", &text, &[format!("e= {id}"), format!("f=[main, {id}]")]).unwrap();
        let root = scenario.root().unwrap();
        let nested = root.get("t").list().unwrap()[0].get("b").get("c").list().unwrap()[0].get("d");
        for setting in [root.get("a"), nested, root.get("e"), root.get("f").list().unwrap().remove(1)] {
            assert_eq!(setting.identifier().unwrap(), id);
        }
    }
}
