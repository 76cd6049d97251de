//! A data folder and a results folder from each version, all of one run. `regenerate.sh` makes them. `first-edition` is a
//! run on two workers in which `bd93a2d` was interrupted. So is `first-edition-sample`, which has lost a part for good.
//! Each archive holds one of everything that a release stores, as `record_release.py` had it do.
//! But `211d5a8e-verdicts` has only the top files of that release's ranking and comparison of the example town's bridge,
//! with `--seeds 2 --iterations 8`, since those in its general archive have no verdict.
//! `5bfc0b4b-verdicts` likewise has a ranking whose projects had 20 and 40 iterations, and a toll's comparison with `--elasticity`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tidewarp_format::MANIFEST;
use xxhash_rust::xxh3::xxh3_128;

pub fn sample(version: u32) -> PathBuf {
    sample_named(&format!("format-{version}"))
}

pub fn sample_named(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name)
}

pub fn unpack(release: &str, to: &Path) {
    let mut tar = std::process::Command::new("tar");
    tar.args(["--no-same-owner", "-xf"]).arg(sample_named(&format!("{release}.tar.xz")));
    assert!(tar.current_dir(to).status().unwrap().success());
}

/// Makes a test for each release, of each of these functions of its name.
#[macro_export]
macro_rules! for_each_release {
    ([$($release:ident),*], $tests:tt) => {$(
        mod $release {
            $crate::for_each_release!($release, $tests);
        }
    )*};
    ($release:ident, [$($test:ident),*]) => {$(
        #[test]
        fn $test() {
            super::$test(stringify!($release).rsplit('_').next().unwrap());
        }
    )*};
}

/// Everything under a folder, by its path from there.
pub fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), PathBuf::from(entry.file_name()));
        if path.is_dir() {
            found.extend(files(&path).into_iter().map(|(inner, bytes)| (name.join(inner), bytes)));
        } else if path.is_file() {
            found.insert(name, fs::read(path).unwrap());
        }
    }
    found
}

pub fn copy(from: &Path, to: &Path) {
    for (name, bytes) in files(from) {
        fs::create_dir_all(to.join(&name).parent().unwrap()).unwrap();
        fs::write(to.join(name), bytes).unwrap();
    }
}

pub fn manifest_in(data: &Path) -> PathBuf {
    let is_manifest = |name: &PathBuf| name.extension().is_some_and(|extension| extension == "manifest");
    data.join(files(data).into_keys().rfind(is_manifest).unwrap())
}

/// A data folder whose manifest is as a much later build might write it.
pub fn copy_as_format_77(data: &Path) {
    copy(&sample(MANIFEST.version).join("data"), data);
    let manifest = b"tidewarp manifest 77\nanything at all";
    fs::write(manifest_in(data), [&manifest[..], &xxh3_128(manifest).to_le_bytes()].concat()).unwrap();
}
