//! What each release stored is opened, verified and carried on, with no option.

use std::fs;

use tidewarp_checkpoint::Manifest;
use tidewarp_format::MANIFEST;

use crate::for_each_release;
use crate::rig::Rig;
use crate::samples::{files, manifest_in, unpack};

for_each_release!(
    [of_49da2ab, of_d2a2f1a, of_bd93a2d, of_ca1633c, of_9ef12375, of_211d5a8e, of_5bfc0b4b],
    [
        finished_runs_are_read_and_mended,
        unfinished_runs_are_carried_on,
        disks_are_salvaged,
        an_import_is_run_and_studied
    ]
);
for_each_release!(
    [
        studies_of_d2a2f1a,
        studies_of_bd93a2d,
        studies_of_ca1633c,
        studies_of_9ef12375,
        studies_of_211d5a8e,
        studies_of_5bfc0b4b
    ],
    [finished_ones_keep_their_figures, unfinished_ones_are_carried_on]
);
for_each_release!(
    [planning_of_211d5a8e, planning_of_5bfc0b4b],
    [
        finished_rankings_regions_and_calibrations_keep_their_figures,
        unfinished_rankings_regions_and_calibrations_are_carried_on
    ]
);

fn rig_with(release: &str) -> Rig {
    let rig = Rig::new();
    unpack(release, &rig.path("."));
    rig
}

fn finished_runs_are_read_and_mended(release: &str) {
    let rig = rig_with(release);
    for (out, table) in [
        ("city-finished", "trips"),
        ("roads-finished", "trips"),
        ("sample-finished", "trips"),
        ("phold-finished", "events"),
    ] {
        let (results, parts) = (rig.results(out), files(&rig.path(out).join(table)));
        assert!(rig.ok(&format!("verify {out}")).contains("both digests"));
        for command in ["status", "report", "resume"] {
            rig.ok(&format!("{command} {out}"));
        }
        assert!(files(&rig.path(out).join(table)) == parts);
        fs::remove_file(&rig.parts(out, table)[0]).unwrap();
        rig.ok(&format!("resume {out}"));
        rig.assert_results(out, &results);
    }
}

fn unfinished_runs_are_carried_on(release: &str) {
    let rig = rig_with(release);
    for out in [
        "city-stopped",
        "city-killed",
        "city-cancelled",
        "roads-stopped",
        "sample-stopped",
        "phold-stopped",
        "weeks-sequential",
    ] {
        let model = out.split_once('-').unwrap().0;
        let table = if model == "phold" { "events" } else { "link_stats" };
        let follow = format!("follow {out} --table {table}");
        let saved = rig.start(&follow).exits_with(3).stdout;
        let has_no_part = (release, out) == ("49da2ab", "weeks-sequential");
        assert_eq!(rig.ok(&format!("verify {out}")).contains("Its 0 rows"), has_no_part);
        rig.ok(&format!("report {out}"));
        rig.ok(&format!("resume {out}"));
        assert!(rig.ok(&follow).starts_with(&saved), "{out}");
        assert!(rig.ok(&format!("verify {out}")).contains("both digests"));
        if model != "weeks" {
            rig.assert_results(out, &rig.results(&format!("{model}-finished")));
        }
    }
}

fn disks_are_salvaged(release: &str) {
    let rig = rig_with(release);
    let before = files(&rig.path("cluster"));
    let salvage = |name: &str| {
        let run = rig.json(&format!("cluster/{name}/run.json"))["engine"]["cluster"]["job"]["run"].take();
        let run: tidewarp_checkpoint::RunId = serde_json::from_value(run).unwrap();
        rig.start(&format!(
            "salvage cluster/data-0 cluster/data-1 cluster/data-2 --run {run} --out saved-{name}"
        ))
    };
    for name in ["roads-finished", "city-cancelled", "phold-running"] {
        salvage(name).exits_with(0);
        assert!(!rig.ok(&format!("verify saved-{name}")).contains("Its 0 rows"));
        rig.ok(&format!("report saved-{name}"));
    }
    rig.assert_results("saved-roads-finished", &rig.results("roads-finished"));
    if release != "49da2ab" {
        salvage("city-deleted").exits_with(3).says("nothing can be salvaged");
    }
    assert!(files(&rig.path("cluster")) == before);
}

/// A new run gets the present rules.
fn an_import_is_run_and_studied(release: &str) {
    let rig = rig_with(release);
    rig.ok("run roads/scenario.toml --workers 2 --out again");
    assert!(rig.json("again/run.json")["scenario"]["model_version"].as_u64() >= Some(4));
    rig.ok("verify again");
    let plans = |out: &str| {
        let trips = rig.ok(&format!("follow {out} --table trips"));
        let headings = Vec::from_iter(trips.lines().next().unwrap().split(','));
        let is_planned =
            |(heading, _): &(&&str, &str)| ["trip", "origin", "destination", "depart"].contains(heading);
        let plan = |row: &str| {
            Vec::from_iter(headings.iter().zip(row.split(',')).filter(is_planned).map(|it| it.1.to_owned()))
        };
        std::collections::BTreeSet::from_iter(trips.lines().skip(1).map(plan))
    };
    assert!(plans("again").len() == 960 && plans("again").iter().all(|plan| plan.len() == 4));
    assert!(plans("again") == plans("roads-finished"));
    rig.assign("--iterations 3", "new-study");
    rig.ok("verify new-study/final");
}

#[test]
fn no_route_is_chosen_over_a_link_that_an_import_barred_without_a_mark() {
    for (release, has_marks) in [("bd93a2d", false), ("ca1633c", true)] {
        let rig = rig_with(release);
        let text = fs::read_to_string(rig.path("roads/scenario.toml")).unwrap();
        let note = "#   note: links that no route may use, by --without-link: 1 (such as link.csv:2)";
        rig.write("roads/scenario.toml", &format!("{note}\n{text}"));
        rig.ok("run roads/scenario.toml --sequential --out again");
        if has_marks {
            rig.assign("--iterations 1", "new-study");
        } else {
            rig.refuses("assign roads/scenario.toml --sequential --out new-study", "did not mark the link");
        }
    }
}

fn finished_ones_keep_their_figures(release: &str) {
    let rig = rig_with(release);
    for (out, figure, runs) in [
        ("study", "/vehicle_hours", &["final"][..]),
        ("comparison", "/vehicle_hours_saved/mean", &["base", "project"]),
    ] {
        let figures = || {
            ["/digest", figure]
                .map(|key| rig.json(&format!("{out}/{out}.json")).pointer(key).cloned().unwrap())
        };
        let before = figures();
        for command in ["verify", "report", "resume", "report", "verify"] {
            rig.ok(&format!("{command} {out}"));
            assert_eq!(figures(), before, "{command} {out}");
        }
        runs.iter().for_each(|run| assert!(rig.ok(&format!("verify {out}/{run}")).contains("both digests")));
    }
    let says_converged = rig.ok("resume study").starts_with("Converged");
    assert_eq!(rig.json("study/study.json")["converged"], says_converged);
    rig.ok("compare study --project project.toml --seeds 2 --iterations 4 --sequential --out again");
    assert!(rig.json("again/comparison.json")["vehicle_hours_saved"]["mean"].as_f64() > Some(0.0));
}

fn unfinished_ones_are_carried_on(release: &str) {
    let rig = rig_with(release);
    let hours = |out: &str| rig.json(&format!("{out}/study.json"))["vehicle_hours"].as_f64().unwrap();
    for out in ["study-stopped", "study-killed"] {
        let ids = || {
            let record = rig.json(&format!("{out}/chain-record.json"));
            Vec::from_iter(record["runs"].as_array().unwrap().iter().map(|run| run["id"].clone()))
        };
        let done = ids();
        let verified = rig.ok(&format!("verify {out}"));
        // Its comparisons had another method, but its studies can still be repeated.
        let said =
            if release.contains("5bfc0b4b") { "runs so far have the digests" } else { "taken as given" };
        assert!(verified.contains(said), "{verified}");
        rig.start(&format!("resume {out}")).exits_with(0).says("by the present method");
        let edition =
            |out: &str| rig.json(&format!("{out}/final/run.json"))["scenario"]["model_version"].clone();
        let has_noted_its_edition = !["d2a2f1a", "bd93a2d", "ca1633c"].iter().any(|it| release.contains(it));
        assert!(!has_noted_its_edition || edition(out) == edition("study"), "{out} left its edition");
        assert!(ids().starts_with(&done[..5]), "{out} began again");
        let margin = rig.json(&format!("{out}/study.json"))["vehicle_hours_margin"].as_f64().unwrap();
        println!(
            "REL {release} {out} {} {} {margin} {}",
            hours(out),
            hours("study"),
            rig.json(&format!("{out}/study.json"))["digest"]
        );
        assert!((hours(out) / hours("study") - 1.0).abs() < 0.1, "{} against {}", hours(out), hours("study"));
        rig.ok(&format!("verify {out}/final"));
        assert!(rig.ok(&format!("verify {out}")).contains("runs have the digests"));
        let record = format!("{out}/chain-record.json");
        let runs = rig.json(&record)["runs"].as_array().unwrap().clone();
        let first_own = runs.iter().position(|run| run["method"] != runs[0]["method"]).unwrap();
        rig.edit(&record, |it| it["runs"][first_own]["digest"] = "0123456789abcdef".into());
        rig.start(&format!("verify {out}")).exits_with(4).says(runs[first_own]["name"].as_str().unwrap());
        let given = runs[..first_own].iter().rfind(|run| run["place"].is_object()).unwrap();
        let copy = format!("runs/{}", given["name"].as_str().unwrap());
        fs::remove_dir_all(rig.path(out).join(&copy)).unwrap();
        rig.start(&format!("verify {out}")).exits_with(4).says(&copy);
    }
    for out in ["comparison-stopped", "comparison-killed"] {
        rig.ok(&format!("verify {out}"));
        rig.ok(&format!("resume {out}"));
        assert!(
            rig.json(&format!("{out}/comparison.json"))["vehicle_hours_saved"]["mean"].as_f64() > Some(0.0)
        );
        ["base", "project"].iter().for_each(|run| drop(rig.ok(&format!("verify {out}/{run}"))));
        assert!(rig.ok(&format!("verify {out}")).contains("runs have the digests"));
    }
}

/// The kinds of folder that the samples have from `211d5a8e` on, each with the file of its figures.
const PLANNING: [(&str, &str); 4] = [
    ("ranking", "ranking.json"),
    ("tolled", "comparison.json"),
    ("region", "comparison.json"),
    ("calibration", "calibration.json"),
];

fn finished_rankings_regions_and_calibrations_keep_their_figures(release: &str) {
    let rig = rig_with(release);
    for (out, figures) in PLANNING {
        let before = rig.json(&format!("{out}/{figures}"));
        for command in ["verify", "status", "report", "resume", "report", "verify"] {
            rig.ok(&format!("{command} {out}"));
            assert_eq!(rig.json(&format!("{out}/{figures}")), before, "{command} {out}");
        }
    }
    rig.ok("measure tolled --out measures");
}

#[test]
fn a_studys_last_run_is_not_verified_by_inputs_that_nothing_vouches_for() {
    let rig = rig_with("211d5a8e");
    for name in ["index.json", "summary.json"] {
        fs::remove_file(rig.path("study/final").join(name)).unwrap();
    }
    for folder in ["study", "study/final"] {
        rig.start(&format!("verify {folder}")).exits_with(4).says("though its run had finished");
    }
}

fn unfinished_rankings_regions_and_calibrations_are_carried_on(release: &str) {
    let rig = rig_with(release);
    for (out, figures) in PLANNING {
        for command in ["verify", "status", "resume", "verify"] {
            rig.ok(&format!("{command} {out}-stopped"));
        }
        assert!(rig.json(&format!("{out}-stopped/{figures}"))["digest"].is_string(), "{out}");
    }
}

/// If the results differ, or a worker cannot load its tiles, raise the model's or the kernel's `STATE_VERSION`. Then renew
/// the sample, with `samples/record_release.py PROGRAM state`.
#[test]
fn state_that_another_build_saved_under_this_version_is_loaded() {
    let rig = rig_with("state");
    for model in ["city", "roads", "sample", "phold"] {
        let out = format!("{model}-stopped");
        let manifest = || -> Manifest {
            MANIFEST.decode(&fs::read(manifest_in(&rig.path(&out).join("machines/0"))).unwrap()).unwrap()
        };
        let saved = manifest();
        assert!(saved.state_version.is_some() && !saved.state.is_empty());
        rig.ok(&format!("resume {out}"));
        rig.assert_results(&out, &rig.results(&format!("{model}-finished")));
        let Manifest { state_version, spec, .. } = manifest();
        assert_eq!((state_version, spec), (saved.state_version, saved.spec), "the sample needs renewing");
    }
}
