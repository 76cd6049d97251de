//! Runs the program in a folder of its own, and looks at what it leaves there.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};
use tidewarp_results::{Folder, Summary};

/// Only a hang takes this long, however busy the machine.
const HANG: Duration = Duration::from_secs(300);

/// 79,814 events, each of which gives a row.
pub const PHOLD: &str = "phold.toml --set output.tables=[events]";
/// With these, [`PHOLD`] takes seconds on any machine and saves often, so there is time to interfere.
pub const SLOWLY: &str = "--set phold.work_ns=40000 --workers 2 --checkpoint-interval 100ms";
/// A congested town with all three tables.
pub const TOWN: &str = "small.toml --set city.intersections=900 --set demand.trips=6000 \
                        --set demand.hotspot.0.radius=0.01 --set output.tables=[trips,link_stats,events]";

pub struct Rig {
    folder: TempDir,
    /// Apart, since tests compare all that is in the other.
    for_hold: TempDir,
}

impl Rig {
    pub fn new() -> Self {
        let rig = Self { folder: TempDir::new().unwrap(), for_hold: TempDir::new().unwrap() };
        rig.write("phold.toml", include_str!("../../../../scenarios/phold.toml"));
        rig.write("small.toml", include_str!("../../../../scenarios/small.toml"));
        rig
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn hold_file(&self) -> PathBuf {
        self.for_hold.path().join("hold")
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Changes a JSON file.
    pub fn edit(&self, name: &str, change: impl FnOnce(&mut Value)) {
        let mut json = self.json(name);
        change(&mut json);
        self.write(name, &json.to_string());
        if name.ends_with("chain-record.json") {
            self.vouch_for(name);
        }
    }

    /// Has its folder's checksums list a file as it now is, to stand for a build that wrote it so.
    fn vouch_for(&self, path: &str) {
        let (folder, name) = path.rsplit_once('/').unwrap();
        let (index, bytes) = (format!("{folder}/index.json"), fs::read(self.path(path)).unwrap());
        if self.json(&index)["files"][name].is_array() {
            let version = serde_json::json!([{ "crc32": crc32fast::hash(&bytes), "bytes": bytes.len() }]);
            self.edit(&index, |it| it["files"][name] = version);
        }
        let checksums = format!("{folder}/.tidewarp-checksums");
        if let Ok(list) = fs::read_to_string(self.path(&checksums)) {
            let others = list.split_inclusive('\n').filter(|line| !line.contains(name));
            self.write(&checksums, &String::from_iter(others));
        }
    }

    /// Changes the overrides in a `run.json` or a `chain.json`, to stand for a build that read them otherwise. Such a
    /// build noted no fingerprint of the scenario.
    pub fn edit_overrides(&self, request: &str, change: impl FnOnce(&mut Vec<Value>)) {
        self.edit(request, |it| change(it["scenario"]["overrides"].as_array_mut().unwrap()));
        let (folder, name) = request.rsplit_once('/').unwrap();
        if name == Folder::CHAIN {
            return self.edit(&format!("{folder}/chain-record.json"), |it| it["scenario"] = Value::Null);
        }
        if self.path(folder).join(Folder::SUMMARY).exists() {
            self.edit(&format!("{folder}/summary.json"), |it| it["scenario_fingerprint"] = Value::Null);
        }
        if self.path(folder).join(Folder::INDEX).exists() {
            self.edit(&format!("{folder}/index.json"), |it| it["scenario"] = Value::Null);
        }
        let checksums = format!("{folder}/.tidewarp-checksums");
        if let Ok(list) = std::fs::read_to_string(self.path(&checksums)) {
            let others = list.split_inclusive('\n').filter(|line| !line.contains("#scenario"));
            self.write(&checksums, &String::from_iter(others));
        }
    }

    /// Has a folder's index call a name the program's own.
    pub fn claim(&self, folder: &str, name: &str) {
        self.edit(&format!("{folder}/index.json"), |it| {
            it["names"].as_array_mut().unwrap().push(name.into())
        });
    }

    /// Runs a command that must be refused, for a reason that has this text, with nothing changed.
    #[track_caller]
    pub fn refuses(&self, line: &str, text: &str) {
        let before = crate::samples::files(self.folder.path());
        self.start(line).exits_with(2).says(text);
        assert!(crate::samples::files(self.folder.path()) == before, "`{line}` changed something");
    }

    pub fn copy(&self, from: &str, to: &str) {
        assert!(
            Command::new("cp").arg("-a").args([self.path(from), self.path(to)]).status().unwrap().success()
        );
    }

    /// Takes the arguments as one line, split at spaces.
    pub fn start(&self, line: &str) -> Running {
        self.start_as(Command::new(env!("CARGO_BIN_EXE_tidewarp")), line)
    }

    /// For a run whose workers must not be replaced, though they are stopped on purpose or starved by other tests.
    pub fn start_debugged(&self, line: &str) -> Running {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewarp"));
        command.env("TIDEWARP_DEBUG_WORKERS", "1");
        self.start_as(command, line)
    }

    /// Starts a command that has been given more than a line can hold.
    pub fn start_as(&self, mut command: Command, line: &str) -> Running {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let child = command
            .args(line.split_whitespace())
            .current_dir(self.folder.path())
            .env("TIDEWARP_HOLD", self.hold_file())
            .env_remove("TIDEWARP_CREDENTIALS")
            .stdin(Stdio::null())
            .stdout(File::create(&stdout).unwrap())
            .stderr(File::create(&stderr).unwrap())
            .spawn()
            .unwrap();
        Running { line: line.into(), child, stdout, stderr }
    }

    /// Runs a command that must succeed, and gives what it printed.
    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.start(line).exits_with(0).stdout
    }

    pub fn summary(&self, out: &str) -> Summary {
        Folder::at(self.path(out)).summary().unwrap().unwrap()
    }

    /// A JSON file, or null if it is not there.
    pub fn json(&self, name: &str) -> Value {
        fs::read(self.path(name)).map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
    }

    /// One of the engine's counters in a run's summary.
    pub fn counter(&self, out: &str, name: &str) -> u64 {
        self.summary(out).statistics["counters"][name].as_u64().unwrap()
    }

    pub fn parts(&self, out: &str, table: &str) -> Vec<PathBuf> {
        let files = Folder::at(self.path(out)).files(table).unwrap();
        files.into_iter().filter(|file| !file.ends_with(Folder::TAIL)).collect()
    }

    /// Everything in a finished run that only its scenario may decide.
    pub fn results(&self, out: &str) -> Results {
        let summary = self.summary(out);
        let gvt = summary.gvt();
        let Summary { state, digest, event_digest, events_committed, model, rows, .. } = summary;
        let tables = rows.keys().map(|table| self.ok(&format!("follow {out} --table {table}"))).collect();
        Results {
            summary: format!(
                "{state:?} {gvt:?} {digest} {event_digest} {events_committed} {model:?} {rows:?}"
            ),
            tables,
        }
    }

    pub fn sequential(&self, scenario: &str) -> Results {
        self.ok(&format!("run {scenario} --sequential --out sequential"));
        self.results("sequential")
    }

    #[track_caller]
    pub fn assert_results(&self, out: &str, expected: &Results) {
        let results = self.results(out);
        assert_eq!(results.summary, expected.summary, "in {out}");
        assert!(results.tables == expected.tables, "the rows in {out} are not the sequential run's");
    }

    /// The answer of `status --json`, or null if there is none yet.
    pub fn status(&self, out: &str) -> Value {
        serde_json::from_str(&self.start(&format!("status {out} --json --wait 5s")).wait().stdout)
            .unwrap_or_default()
    }

    /// Waits until the folder has at least so many parts of `events`. Unless the run is endless, a hold must keep it
    /// from ending meanwhile.
    pub fn wait_for_parts(&self, run: &mut Running, out: &str, count: usize) {
        run.wait_until("parts are saved", || (self.parts(out, "events").len() >= count).then_some(()));
    }

    /// Waits until `cluster.json` lists this many workers.
    pub fn wait_for_workers(&self, run: &mut Running, out: &str, count: usize) -> Cluster {
        run.wait_until("the workers are listed", || {
            let cluster = Cluster(Folder::at(self.path(out)).read_json("cluster.json").unwrap()?);
            (cluster.workers().len() == count).then_some(cluster)
        })
    }
}

pub struct Results {
    summary: String,
    /// As CSV, in the order of their names.
    pub tables: Vec<String>,
}

/// The contents of `cluster.json`.
pub struct Cluster(pub Value);

impl Cluster {
    pub fn agents(&self) -> Vec<Process> {
        self.machines().map(|machine| Process::of(&machine["agent_pid"])).collect()
    }

    pub fn workers(&self) -> Vec<Process> {
        self.machines()
            .flat_map(|machine| machine["worker_pids"].as_array().unwrap())
            .map(Process::of)
            .collect()
    }

    fn machines(&self) -> impl Iterator<Item = &Value> {
        self.0["machines"].as_array().unwrap().iter()
    }
}

/// A command under way. It is killed if the test ends first.
pub struct Running {
    line: String,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Running {
    pub fn process(&self) -> Process {
        Process(self.child.id())
    }

    pub fn printed(&self) -> String {
        fs::read_to_string(&self.stdout).unwrap()
    }

    /// Waits for something that must happen before the command ends.
    #[track_caller]
    pub fn wait_until<T>(&mut self, what: &str, mut look: impl FnMut() -> Option<T>) -> T {
        let found = poll(|| match self.child.try_wait().unwrap() {
            Some(_) => Some(None),
            None => look().map(Some),
        });
        found
            .flatten()
            .unwrap_or_else(|| panic!("`{}` never came to where {what}:\n{}", self.line, self.complaints()))
    }

    #[track_caller]
    pub fn wait_for_complaint(&mut self, text: &str) {
        let file = self.stderr.path().to_owned();
        self.wait_until(&format!("it says `{text}`"), || {
            fs::read_to_string(&file).unwrap().contains(text).then_some(())
        });
    }

    #[track_caller]
    pub fn wait(&mut self) -> Ended {
        let status = poll(|| self.child.try_wait().unwrap());
        let status = status.unwrap_or_else(|| panic!("`{}` hangs:\n{}", self.line, self.complaints()));
        Ended { code: status.code(), stdout: self.printed(), stderr: self.complaints() }
    }

    #[track_caller]
    pub fn exits_with(&mut self, code: i32) -> Ended {
        let ended = self.wait();
        assert_eq!(ended.code, Some(code), "`{}` said:\n{}", self.line, ended.stderr);
        ended
    }

    /// Presses Ctrl-C.
    #[track_caller]
    pub fn interrupt(&mut self) {
        self.process().signal(Signal::INT);
        self.exits_with(3).says("interrupted");
    }

    pub fn complaints(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

impl Ended {
    #[track_caller]
    pub fn says(&self, text: &str) -> &Self {
        assert!(self.stderr.contains(text), "expected `{text}` in:\n{}", self.stderr);
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Process(pub u32);

impl Process {
    fn of(pid: &Value) -> Self {
        Self(pid.as_u64().unwrap() as u32)
    }

    pub fn signal(self, signal: Signal) {
        kill_process(Pid::from_raw(self.0 as i32).unwrap(), signal).unwrap();
        if signal == Signal::STOP {
            crate::stopped::await_stop(self.0);
        }
    }

    /// Signals it and all that it has started, of which some may be ending.
    pub fn signal_family(self, signal: Signal) {
        kill_process(Pid::from_raw(self.0 as i32).unwrap(), signal).ok();
        self.children().into_iter().for_each(|child| child.signal_family(signal));
    }

    fn children(self) -> Vec<Self> {
        let tasks = fs::read_dir(format!("/proc/{}/task", self.0)).into_iter().flatten().flatten();
        let children: String =
            tasks.flat_map(|task| fs::read_to_string(task.path().join("children"))).collect();
        children.split_whitespace().map(|pid| Self(pid.parse().unwrap())).collect()
    }

    /// A zombie counts as dead, since reaping an orphan is up to the system.
    pub fn is_alive(self) -> bool {
        self.status("State:").is_some_and(|state| state != "Z")
    }

    /// When it was started, in the system's ticks.
    pub fn birth(self) -> Option<u64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.0)).ok()?;
        stat.rsplit(')').next()?.split_whitespace().nth(19)?.parse().ok()
    }

    pub fn peak_resident_bytes(self) -> u64 {
        self.peak_so_far().expect("the process is alive")
    }

    /// In bytes, or `None` once it has ended.
    pub fn peak_so_far(self) -> Option<u64> {
        self.status("VmHWM:").map(|kib| kib.parse::<u64>().unwrap() * 1024)
    }

    /// The most that any worker under it now holds, without the program's pages, which they all share.
    pub fn largest_workers_own_bytes(self) -> u64 {
        let below = self.children().into_iter().map(Self::largest_workers_own_bytes);
        let own = self.status("Name:").filter(|name| name.contains("worker")).and(self.status("RssAnon:"));
        below.chain(own.map(|kib| kib.parse::<u64>().unwrap() * 1024)).max().unwrap_or(0)
    }

    pub fn cpu_time(self) -> Duration {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.0)).unwrap();
        let after_name = stat.rsplit(')').next().unwrap().split_whitespace();
        Duration::from_millis(
            10 * after_name.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>(),
        )
    }

    fn status(self, label: &str) -> Option<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).ok()?;
        status.split_whitespace().skip_while(|word| *word != label).nth(1).map(Into::into)
    }
}

/// Gives nothing if it hangs.
pub fn poll<T>(mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    while began.elapsed() < HANG {
        if let Some(found) = look() {
            return Some(found);
        }
        std::thread::sleep((began.elapsed() / 10).clamp(Duration::from_millis(1), Duration::from_millis(50)));
    }
    None
}
