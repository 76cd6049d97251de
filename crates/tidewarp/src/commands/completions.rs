use std::path::PathBuf;

use clap_complete::Shell;
use tidewarp_run::progress::say;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    shell: Shell,
}

pub fn completions(options: &Options, mut command: clap::Command) -> anyhow::Result<()> {
    // A program with a model of its own has a name of its own.
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let mut script = Vec::new();
    clap_complete::generate(
        options.shell,
        &mut command,
        program.file_name().unwrap_or_default().to_string_lossy(),
        &mut script,
    );
    say(String::from_utf8(script)?.trim_end())
}
