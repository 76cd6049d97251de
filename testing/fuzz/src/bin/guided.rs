//! One target under libFuzzer. `scripts/fuzz.sh` builds and runs it.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, panic, process};

use tidewarp_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TIDEWARP_TARGET").unwrap_or_default();
    Target::named(&name).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0)
    })
});

fn prepare() {
    // libFuzzer's hook aborts even on a panic that a decoder catches. One that escapes still aborts.
    drop(panic::take_hook());
    for (number, sample) in (TARGET.samples)().iter().enumerate() {
        fs::write(Path::new("corpus").join(format!("sample-{number}")), sample)
            .expect("there is a corpus folder");
    }
}

libfuzzer_sys::fuzz_target!(init: prepare(), |input: &[u8]| {
    TARGET.feed(input);
});
