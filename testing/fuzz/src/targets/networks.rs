//! The files that `tidewarp import` reads.

use std::fs;

use clap::Parser;
use tidewarp_import::{ImportedTraffic, Options};
use tidewarp_model::{Model, Scenario};

/// An input is a format's name and then its files, with this line between them.
const NEXT_FILE: &str = "\n=====\n";

const FORMATS: [(&str, &[&str]); 3] = [
    ("gmns", &["node.csv", "link.csv", "demand.csv"]),
    ("matsim", &["network.xml", "plans.xml"]),
    ("tntp", &["town_net.tntp", "town_trips.tntp"]),
];

pub fn samples() -> Vec<Vec<u8>> {
    let texts = [
        include_str!("../../samples/gmns.txt"),
        include_str!("../../samples/matsim.txt"),
        include_str!("../../samples/tntp.txt"),
    ];
    texts.map(Vec::from).into()
}

/// What is imported must load.
pub fn import(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    let mut parts = text.split(NEXT_FILE);
    let first = parts.next();
    let Some((format, names)) = FORMATS.into_iter().find(|(format, _)| first == Some(format)) else {
        return false;
    };
    let folder = tempfile::tempdir().expect("there is room for a folder");
    for (name, contents) in names.iter().zip(parts) {
        fs::write(folder.path().join(name), contents).expect("there is room for a file");
    }
    let path = folder.path().display().to_string();
    // A large volume rightly takes much memory, so volumes are scaled down.
    let (out, scale) = (format!("--out={path}/out"), "--demand-scale=0.00001");
    let options = Options::parse_from(["import", format, &path, &out, scale, "--rounds=2"]);
    let Ok(summary) = tidewarp_import::import(&options) else { return false };
    let scenario = Scenario::load(&summary.scenario, &[""; 0]).expect("an imported scenario loads");
    ImportedTraffic::from_scenario(&scenario).map(drop).expect("an imported scenario is valid");
    true
}
