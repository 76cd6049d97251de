//! A study goes on for longer, or on the roads of a project.

use std::fs;

use crate::fork::{fork, hours};
use crate::rig::{Rig, TOWN};

#[test]
fn an_extended_study_is_the_one_that_asked_for_as_much_at_once() {
    let rig = Rig::new();
    rig.ok(&format!("assign {TOWN} --gap 0 --iterations 5 --sequential --out whole"));
    let read = |out: &str, file: &str| fs::read(rig.path(out).join(file)).unwrap();
    for (out, engine) in [("alone", "--sequential"), ("workers", "--workers 2")] {
        rig.ok(&format!("assign {TOWN} --gap 0 --iterations 2 {engine} --out {out}"));
        let routes = read(out, "routes/part-000000.parquet");
        rig.refuses(&format!("resume {out} --iterations 1"), "come to iteration 2");
        rig.refuses(&format!("resume {out} --gap 5%"), "no more than");
        rig.ok(&format!("resume {out} --iterations 3"));
        assert!(read(out, "set-aside/routes/part-000000.parquet") == routes);
        rig.ok(&format!("verify {out}/set-aside/final"));
        (0..2).for_each(|_| drop(rig.ok(&format!("resume {out} --iterations 5"))));
        assert_eq!(rig.json(&format!("{out}/study.json"))["digest"], rig.json("whole/study.json")["digest"]);
        for file in ["iterations.parquet", "routes/part-000000.parquet", "skims.parquet"] {
            assert!(read(out, file) == read("whole", file), "{out}/{file} differs");
        }
        assert!(rig.ok(&format!("verify {out}")).contains("runs have the digests"));
    }
    rig.refuses("resume whole/final --iterations 9", "single run");
}

#[test]
fn a_converged_study_goes_on_only_to_a_smaller_gap() {
    let rig = Rig::new();
    let iterations = || rig.json("study/study.json")["iterations"].as_u64().unwrap();
    rig.ok(&format!("assign {TOWN} --set demand.trips=2000 --gap 10% --out study"));
    let at_first = iterations();
    rig.start("resume study --iterations 99").exits_with(0).says("smaller --gap");
    assert!(iterations() == at_first && !rig.path("study/set-aside").exists());
    rig.ok("resume study --gap 9.99%");
    assert!(iterations() == at_first && rig.json("study/study.json")["goal"].as_f64().unwrap() < 0.1);
    rig.ok("verify study");
    rig.ok("resume study --gap 0.2%");
    assert!(iterations() > at_first && rig.json("study/study.json")["gap"].as_f64() < Some(0.002));
    rig.ok("verify study");
}

#[test]
fn a_killed_study_takes_a_new_limit_and_keeps_it() {
    let rig = Rig::new();
    let iterations = || rig.json("study/study.json")["iterations"].as_u64().unwrap_or(0);
    rig.ok(&format!("assign {TOWN} --gap 0 --iterations 1 --workers 2 --out study"));
    let mut study = rig.start("resume study --iterations 999");
    study.wait_until("it has gone on", || (iterations() >= 3).then_some(()));
    drop(study);
    crate::rig::poll(|| (rig.status("study")["state"] == "stopped").then_some(())).unwrap();
    let limit = iterations() + 2;
    rig.ok(&format!("resume study --iterations {limit}"));
    rig.ok("resume study");
    rig.ok(&format!("assign {TOWN} --gap 0 --iterations {limit} --sequential --out whole"));
    assert_eq!(rig.json("study/study.json")["digest"], rig.json("whole/study.json")["digest"]);
}

#[test]
fn a_study_of_a_project_has_the_hours_of_its_roads() {
    let rig = fork(3000, 500);
    rig.import("");
    let base = hours(&rig.assign("", "study"));
    rig.write("closed.toml", "[[close]]\nlinks = ['main']\n");
    for (out, options) in [("cold", ""), ("warm", "--from study")] {
        let study = rig.assign(&format!("--project closed.toml {options}"), out);
        // The detour is 72 s longer.
        assert!((hours(&study) - base - 10.0).abs() < 0.2 && study["project"] == "closed", "{study}");
        ["verify", "resume", "report"].iter().for_each(|command| drop(rig.ok(&format!("{command} {out}"))));
    }
    rig.ok("assign roads/scenario.toml --project closed.toml --workers 2 --out workers");
    assert_eq!(rig.json("workers/study.json")["digest"], rig.json("cold/study.json")["digest"]);

    let link = "id = 'new'\nfrom = '2'\nto = '3'\nlength_m = 3000\nspeed_kph = 120";
    rig.write("new.toml", &format!("[[add]]\n{link}\n"));
    let saved = base - hours(&rig.assign("--project new.toml --from study --gap 0.01%", "new"));
    assert!((saved - 12.5).abs() < 0.3, "{saved}");
    rig.ok("measure new --out measures");
    rig.assign("--project new.toml --from new", "again");
    rig.refuses("assign roads/scenario.toml --from new --out out", "adds");
    rig.refuses("compare new --project closed.toml --out out", "without --project");
    rig.refuses("run new --out out", "without --project");
    rig.write("cut.toml", "[[close]]\nlinks = ['out']\n");
    rig.refuses("assign roads/scenario.toml --project cut.toml --out out", "500 trips with no way");
    rig.assign("", "out");
}

#[test]
fn a_resumed_study_keeps_every_digit_of_what_it_was_asked() {
    let is_misread = |goal: &f64| serde_json::from_str::<f64>(&goal.to_string()).unwrap() != *goal;
    let (rig, percent) =
        (Rig::new(), (1..).map(|it| f64::from(it) / 997.0).find(|it| is_misread(&(it / 100.0))).unwrap());
    let goal = || {
        let record = fs::read_to_string(rig.path("study/chain-record.json")).unwrap();
        record.split("\"goal\":").nth(1).unwrap().split(',').next().unwrap().to_owned()
    };
    rig.ok(&format!("assign {TOWN} --gap {percent}% --iterations 1 --sequential --out study"));
    let asked = goal();
    rig.ok("resume study --iterations 2");
    assert_eq!(goal(), asked);
}
