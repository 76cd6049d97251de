//! Whatever a folder has been through, it ends as a new one with the same options would, and holds nothing from before.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::Machines;
use crate::rig::Rig;
use crate::samples::{files, unpack};

const ALONE: &str = "--sequential --no-report";
const OBSERVED: &str =
    "assign town/scenario.toml --counts town/counts.csv --journeys town/journeys.csv --gap 0";
/// Each kind of work on a study, with a run near its end.
const WORK: [(&str, &str); 3] = [
    ("calibrate study --counts town/counts.csv --rounds 1", "round-1-counts"),
    ("compare study --project town/project.toml --seeds 2 --iterations 2", "seed-2-base-volumes"),
    ("rank study town/project.toml --seeds 2 --iterations 2 --region 0", "seed-2-base-volumes"),
];

fn town() -> Rig {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("assign town/scenario.toml --iterations 2 {ALONE} --out study"));
    rig
}

/// Each table at the top of a folder is the fresh folder's, and it has no page.
#[track_caller]
fn assert_nothing_is_stale(rig: &Rig, out: &str) {
    let (own, fresh) = (files(&rig.path(out)), files(&rig.path("fresh")));
    let is_table = |name: &Path| {
        name.extension().is_some_and(|it| it == "csv" || it == "parquet" || it == "omx")
            || name.ends_with("validation.json")
    };
    for (name, bytes) in own.iter().filter(|(name, _)| name.iter().count() == 1 && is_table(name)) {
        assert!(fresh.get(name) == Some(bytes), "{out}/{} is stale", name.display());
    }
    assert!(!own.contains_key(Path::new("report.html")), "{out} has an old page");
}

#[test]
fn a_study_that_is_made_again_or_taken_further_keeps_nothing_of_its_old_loading() {
    let rig = town();
    rig.ok(&format!("{OBSERVED} --iterations 3 --sequential --out fresh"));
    rig.ok(&format!("{OBSERVED} --iterations 1 --sequential --out short"));
    let histories: [&[&str]; 3] = [
        &["--iterations 3 --no-report"],
        &["--recompute --iterations 3 --no-report"],
        &["--iterations 2", "--recompute --iterations 3 --no-report"],
    ];
    for (number, history) in histories.into_iter().enumerate() {
        let out = format!("out-{number}");
        rig.copy("short", &out);
        history.iter().for_each(|options| drop(rig.ok(&format!("resume {out} {options}"))));
        assert_nothing_is_stale(&rig, &out);
        assert!(rig.path(&out).join("set-aside/validation.csv").exists());
        let [own, fresh] =
            [&*out, "fresh"].map(|it| rig.json(&format!("{it}/chain-record.json"))["purpose"].take());
        assert!(number == 0 || own == fresh, "it has not forgotten its old limits: {own}");
    }
}

#[test]
fn work_that_goes_on_loses_the_page_that_it_had_meanwhile() {
    let rig = town();
    for (line, run) in WORK.into_iter().chain([("assign town/scenario.toml --iterations 2", "002-loading")]) {
        fs::remove_dir_all(rig.path("out")).ok();
        rig.interrupt_at(&format!("{line} {ALONE} --out out"), run);
        rig.ok("report out");
        let mut work = rig.start_held("resume out --no-report", run);
        rig.ok("report out");
        rig.release();
        work.exits_with(0);
        assert!(!rig.path("out/report.html").exists(), "{line}");
    }
}

#[test]
fn stopped_work_that_has_lost_its_tables_is_whole_once_it_has_finished() {
    let rig = town();
    for (number, (line, run)) in WORK.into_iter().enumerate() {
        let [out, calm] = ["out", "calm"].map(|it| format!("{it}-{number}"));
        rig.ok(&format!("{line} {ALONE} --out {calm}"));
        rig.interrupt_at(&format!("{line} {ALONE} --out {out}"), run);
        fs::remove_dir_all(rig.path(&out).join("runs")).unwrap();
        for command in ["resume", "verify", "resume"] {
            rig.ok(&format!("{command} {out}"));
        }
        assert_eq!(rig.status(&out)["digest"], rig.status(&calm)["digest"], "{line}");
    }
}

#[test]
fn work_is_read_without_its_index_and_anothers_figures_are_not() {
    let rig = town();
    let rank = format!("rank study town/project.toml --region 1 --budget 0 --iterations 2 {ALONE}");
    rig.ok(&format!("{rank} --seeds 2 --out regional"));
    rig.ok(&format!("{rank} --seeds 3 --out other"));
    rig.interrupt_at(&format!("assign town/scenario.toml {ALONE} --out stopped"), "002-admission");
    fs::create_dir(rig.path("earlier")).unwrap();
    unpack("5bfc0b4b", &rig.path("earlier"));
    for out in ["regional", "stopped", "earlier/region"] {
        fs::remove_file(rig.path(out).join("index.json")).unwrap();
        rig.ok(&format!("status {out}"));
        rig.ok(&format!("report {out}"));
    }
    fs::copy(rig.path("other/ranking.json"), rig.path("regional/ranking.json")).unwrap();
    fs::remove_file(rig.path("regional/index.json")).unwrap();
    assert!(rig.start("status regional").wait().stderr.contains("describes other runs"));
}

#[test]
fn a_results_folder_whose_request_is_damaged_is_mended_or_made_again() {
    let rig = town();
    rig.ok(&format!("{} {ALONE} --out comparison", WORK[1].0));
    fs::create_dir(rig.path("earlier")).unwrap();
    unpack("211d5a8e", &rig.path("earlier"));
    for (out, case, options) in [
        ("study", "final", ""),
        ("study", "final", "--recompute"),
        ("comparison", "base", ""),
        ("comparison", "project", "--recompute"),
        ("earlier/comparison", "base", "--recompute"),
    ] {
        let request = rig.path(out).join(case).join("run.json");
        fs::write(&request, &fs::read(&request).unwrap()[..100]).unwrap();
        rig.ok(&format!("resume {out} {options} --no-report"));
        rig.ok(&format!("verify {out}"));
    }
}

#[test]
fn finished_work_is_mended_without_its_cluster_or_its_credentials() {
    let rig = town();
    let machines = Machines::start(&rig);
    for (line, out) in
        [("assign town/scenario.toml --iterations 1", "far-study"), (WORK[1].0, "far-comparison")]
    {
        rig.ok(&format!("{line} --no-report {} --out {out}", machines.through(0)));
    }
    drop(machines);
    fs::rename(rig.path("keys"), rig.path("elsewhere")).unwrap();
    for out in ["far-study", "far-comparison"] {
        let table = rig.path(out).join("iterations.parquet");
        let before = fs::read(&table).unwrap();
        fs::remove_file(&table).unwrap();
        rig.ok(&format!("resume {out} --no-report"));
        assert!(fs::read(&table).unwrap() == before);
    }
    rig.refuses("resume far-study --gap 0 --iterations 2", "ca.crt");
}

#[test]
fn a_calibration_does_not_depend_on_how_its_study_was_made() {
    let rig = town();
    rig.ok(&format!("assign town/scenario.toml --iterations 2 --from study {ALONE} --out warm"));
    rig.ok(&format!("assign town/scenario.toml --iterations 2 --set queues.edition=5 {ALONE} --out old"));
    // As the release of that edition left it, which noted the edition and was given no key.
    rig.edit_overrides("old/chain.json", Vec::clear);
    rig.edit("old/chain.json", |it| it["scenario"]["model_version"] = 5.into());
    rig.edit_overrides("old/final/run.json", |all| all.retain(|it| it != "queues.edition=5"));
    let [fresh, warm, old] = ["study", "warm", "old"].map(|study| {
        rig.ok(&format!("calibrate {study} --counts town/counts.csv --rounds 1 {ALONE} --out {study}-fit"));
        let edition = rig.json(&format!("{study}-fit/chain.json"))["scenario"]["model_version"].take();
        (edition, rig.json(&format!("{study}-fit/calibration.json"))["counts"].take())
    });
    assert!(warm == fresh && old == fresh);
}

/// Each night has a share of the processor time that the skims take, so other programs cannot shorten it.
#[test]
fn short_nights_add_up_to_the_skims() {
    let rig = Rig::new();
    let assign = format!(
        "assign small.toml --set city.intersections=6000 --set demand.trips=2000 --iterations 1 --skim-minutes 10 {ALONE}"
    );
    let draft = |out: &str| rig.path(out).join(".draft-tidewarp-skims");
    let mut calm = rig.start(&format!("{assign} --out calm"));
    calm.wait_until("it writes skims", || draft("calm").exists().then_some(()));
    let (process, mut whole) = (calm.process(), Duration::ZERO);
    let before = process.cpu_time();
    while process.is_alive() {
        whole = process.cpu_time() - before;
        std::thread::sleep(Duration::from_millis(5));
    }
    calm.exits_with(0);
    let mut line = format!("{assign} --out nights");
    let nights = (1..=12).find(|_| {
        let mut night = rig.start(&std::mem::replace(&mut line, "resume nights --no-report".into()));
        let (process, mut began) = (night.process(), None);
        while process.is_alive() && began.is_none_or(|began| process.cpu_time() < began + whole / 4) {
            began = began.or_else(|| draft("nights").exists().then(|| process.cpu_time()));
            std::thread::sleep(Duration::from_millis(1));
        }
        process.signal(Signal::TERM);
        night.wait().code == Some(0) || rig.status("nights")["state"] == "finished"
    });
    assert!(nights.is_some_and(|nights| nights > 1), "{nights:?} nights of a quarter of {whole:?}");
    for name in ["skims.parquet", "skims.omx"] {
        let [own, calm] = ["nights", "calm"].map(|out| fs::read(rig.path(out).join(name)).unwrap());
        assert!(own == calm, "{name}");
    }
    assert!(!rig.path("nights/unfinished-skims").exists());
    rig.ok("verify nights");
}

/// Changes the digit after the last place where a file has this text.
fn decay(rig: &Rig, name: &str, before: &str) {
    let mut bytes = fs::read(rig.path(name)).unwrap();
    let from = String::from_utf8_lossy(&bytes).rfind(before).unwrap() + before.len();
    *bytes[from..].iter_mut().filter(|byte| byte.is_ascii_digit()).nth(1).unwrap() ^= 1;
    fs::write(rig.path(name), bytes).unwrap();
}

#[test]
fn no_figure_is_made_of_a_record_that_has_decayed() {
    let rig = town();
    rig.ok(&format!("{} {ALONE} --out board", WORK[2].0));
    let compare = |out: &str| {
        rig.ok(&format!("compare board --project town/project.toml {ALONE} --out {out}"));
        rig.json(&format!("{out}/comparison.json"))["vehicle_hours_saved"].take()
    };
    let (right, ranked) = (compare("right"), rig.json("board/ranking.json")["projects"].take());
    rig.copy("board", "terms");
    let record = fs::read_to_string(rig.path("board/chain-record.json")).unwrap();
    let last_loading = &record[record.rfind("-loading\"").unwrap() - 24..];
    decay(&rig, "board/chain-record.json", &last_loading[..last_loading.find("\"travel_ms\"").unwrap()]);
    assert_eq!(compare("came"), right);
    rig.refuses("resume board", "--recompute");
    rig.ok("resume board --recompute --no-report");
    assert_eq!(rig.json("board/ranking.json")["projects"], ranked);

    decay(&rig, "terms/chain-record.json", "\"free_flow_ms\"");
    for line in ["resume terms --recompute", "compare terms --project town/project.toml --out out"] {
        rig.refuses(line, "another --out");
    }
}

#[test]
fn a_request_or_inputs_that_have_decayed_are_mended() {
    let rig = town();
    rig.ok(&format!("{} {ALONE} --out bridge", WORK[1].0));
    let labels = fs::read(rig.path("bridge/project/links.csv")).unwrap();
    decay(&rig, "bridge/project/run.json", "free_flow_ms");
    rig.ok("resume bridge --no-report");
    assert!(fs::read(rig.path("bridge/project/links.csv")).unwrap() == labels);
    rig.ok("verify bridge");

    // With neither a checksum nor a fingerprint.
    let inputs = rig.path("study/final/scenario-files.bin");
    let sound = fs::read(&inputs).unwrap();
    fs::remove_file(rig.path("study/final/index.json")).unwrap();
    rig.edit("study/final/summary.json", |it| it["scenario_fingerprint"] = serde_json::Value::Null);
    let mut damaged = sound.clone();
    damaged[sound.len() / 4] ^= 1;
    fs::write(&inputs, damaged).unwrap();
    rig.ok("resume study --no-report");
    assert!(fs::read(&inputs).unwrap() == sound);
}

#[test]
fn nothing_goes_on_from_a_ranking_that_an_earlier_release_began() {
    let rig = Rig::new();
    unpack("211d5a8e", &rig.path("."));
    for (out, options) in [("ranking-stopped", ""), ("ranking", "--recompute")] {
        rig.ok(&format!("resume {out} {options} --no-report"));
        rig.refuses(&format!("compare {out} --project project.toml --out out"), "give its study instead");
    }
}
