//! Removes `cluster.json` even if the command is killed outright.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::distributed::ClusterFile;

/// It is told the token, and waits for the end of its input. A file with another token is a later command's.
const SCRIPT: &str = r#"trap '' HUP INT TERM; read -r token || exit; read -r _; echo "$token" | grep -qFf - "$0" && exec rm -f "$0""#;

pub struct Janitor(Child);

impl Janitor {
    pub fn start(folder: &Path, token: &str) -> io::Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", SCRIPT, ClusterFile::NAME]).current_dir(folder).process_group(0);
        let janitor = Self(shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        writeln!(janitor.0.stdin.as_ref().expect("it is piped"), "{token}").map(|()| janitor)
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
