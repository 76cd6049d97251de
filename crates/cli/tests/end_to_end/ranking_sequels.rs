//! Work that goes on from a finished ranking repeats none of its iterations, and comes to what it would have by itself.

use std::collections::BTreeMap;
use std::fs;

use crate::regions::{self, WIDEN};
use crate::rig::Rig;

fn study() -> Rig {
    let rig = regions::study(
        &[("in", [1, 2, 9, 5400]), ("neck", [2, 3, 1, 900]), ("out", [3, 4, 9, 5400])],
        "1,4,1500",
    );
    rig.write("wide.toml", WIDEN);
    rig.write("wider.toml", "[[change]]\nlinks = ['neck']\ncapacity = 1200");
    rig
}

/// By name, the ids of the runs that iterate a case. One that is made again gets another.
fn iterating(rig: &Rig, out: &str) -> BTreeMap<String, String> {
    let record = rig.json(&format!("{out}/chain-record.json"));
    let runs = record["runs"].as_array().unwrap().iter();
    let all = runs.map(|run| ["name", "id"].map(|key| run[key].as_str().unwrap().to_owned()).into());
    let iterates =
        |name: &str| (name.contains("-to-") || name.ends_with("-loading")) && !name.contains("whole");
    all.filter(|(name, _): &(String, String)| iterates(name) && !name.starts_with("adopted")).collect()
}

#[track_caller]
fn goes_on(rig: &Rig, line: &str) {
    let said = rig.start(&format!("{line} --no-report")).exits_with(0).stderr;
    let mut made_again = said.lines().filter(|line| line.contains("made again"));
    assert!(made_again.all(|line| line.contains("first-plans were not kept")), "{said}");
}

#[test]
fn a_ranked_project_gives_its_maps_and_measures() {
    let rig = study();
    for region in [0, 1] {
        let terms = format!("--seeds 2 --iterations 3 --region {region} --no-report");
        let [board, alone, maps] = ["board", "alone", "maps"].map(|name| format!("{name}-{region}"));
        rig.ok(&format!("rank study wider.toml wide.toml {terms} --out {board}"));
        rig.ok(&format!("compare study --project wide.toml {terms} --maps --skim-minutes 0 --out {alone}"));
        goes_on(&rig, &format!("compare {board} --project wide.toml --out {maps}"));
        let (own, ranked) = (iterating(&rig, &maps), iterating(&rig, &board));
        assert!(own.len() >= 8 && own.iter().all(|(name, id)| ranked.get(name) == Some(id)), "{own:?}");
        let [own, right] = [&maps, &alone].map(|out| {
            let volumes = Vec::from_iter(rig.batches(&format!("{out}/link_volumes.parquet")));
            let saved = rig.json(&format!("{out}/comparison.json"))["vehicle_hours_saved"].clone();
            (saved, volumes, ["base", "project"].map(|case| rig.summary(&format!("{out}/{case}")).digest))
        });
        assert_eq!(own, right);
        rig.ok(&format!("measure {maps} --out measured-{region}"));
        fs::remove_dir_all(rig.path(&board)).unwrap();
        rig.ok(&format!("verify {maps}"));
    }
}

#[test]
fn projects_are_added_to_a_ranking() {
    let rig = study();
    let terms = "--seeds 2 --iterations 3 --region 1 --no-report";
    rig.ok(&format!("rank study wide.toml {terms} --out first"));
    // These go by ordinary runs, and not by stretches.
    rig.ok(&format!("rank study wide.toml wider.toml {terms} --keep-iterations --out both"));
    fs::remove_dir_all(rig.path("study")).unwrap();
    goes_on(&rig, "rank first wider.toml --out more");
    let (earlier, own) = (iterating(&rig, "first"), iterating(&rig, "more"));
    assert!(
        own.len() > earlier.len() && earlier.iter().all(|(name, id)| own.get(name) == Some(id)),
        "{own:?}"
    );
    let [more, both] = ["more", "both"].map(|out| {
        let record = rig.json(&format!("{out}/ranking.json"));
        (record["digest"].clone(), record["projects"].clone())
    });
    assert_eq!(more, both);
    rig.ok("verify more");

    rig.refuses("rank first wide.toml --out again", "called `wide` too");
    rig.refuses("rank first wider.toml --seeds 3 --out again", "whose own terms stand");
    rig.refuses(
        "compare first --project wider.toml --out again",
        "has no project with the changes of `wider`",
    );
}
