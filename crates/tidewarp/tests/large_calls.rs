//! Real workers keep to a small budget while single calls send, emit or change far more than it holds.
//!
//! The test needs a program with a model of its own, so it is that program too.

use std::process::{Command, ExitCode};
use std::time::Duration;

use tidewarp::hash::mix;
use tidewarp::{ColumnKind, Context, Model, ModelSpec, Scenario, ScenarioError, Table};
use tidewarp_model::LpSet;

const IS_THE_PROGRAM: &str = "LARGE_CALLS_PROGRAM";
const LONG_CALL: &str = "a_long_call_that_notes_its_headway_is_not_taken_for_stuck";
const LONG_WORK: &str = "a_worker_that_computes_in_declared_long_work_is_not_taken_for_stuck";
const LPS: u32 = 4096;
const BUDGET_MIB: u64 = 16;
const INBOX_BYTES: u64 = 256 << 10;
/// What an idle worker has of its own. The rest is the program, whose pages all workers share.
const IDLE_MIB: u64 = 2;

/// The first LP's one event does all of this.
struct LargeCall {
    messages: u64,
    rows: u64,
    passing_items: u64,
    /// Each takes 10 ms, and is noted as headway.
    steps: u64,
    /// The processor time that its tile's constants take, with no headway noted.
    long_work: Duration,
}

impl Model for LargeCall {
    const NAME: &'static str = "large-call";
    type State = u64;
    type Event = u64;
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let count = |key| root.get(key).integer(0..=u64::MAX);
            Ok(Self {
                messages: count("messages")?,
                rows: count("rows")?,
                passing_items: count("passing_items")?,
                steps: root.get("steps").or(0).integer(0..=u64::MAX)?,
                long_work: Duration::from_millis(root.get("long_work_ms").or(0).integer(0..=u64::MAX)?),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let tables = vec![Table::new("rows", &[("value", ColumnKind::U64)])];
        ModelSpec { tables, ..ModelSpec::new(LPS, 0..1000, 100) }
    }

    fn constants(&self, lps: &LpSet) {
        tidewarp::declare_long_work();
        let end = own_cpu() + self.long_work;
        while lps.iter().next() == Some(0) && own_cpu() < end {}
    }

    fn start(&self, lp: &mut Context<Self>) {
        if lp.id() == 0 {
            lp.send(0, 1, 0);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &event: &u64) {
        *lp.state = mix(*lp.state ^ event);
        if event == 0 {
            (0..self.messages).map(mix).for_each(|it| lp.send(it as u32 % LPS, 1 + (it >> 32) % 100, it | 1));
            (0..self.rows).for_each(|row| lp.emit(0, &[mix(row)]));
            for _ in 0..self.passing_items {
                lp.push_back(0, ());
                lp.pop_front(0);
            }
            for _ in 0..self.steps {
                std::thread::sleep(Duration::from_millis(10));
                tidewarp::note_headway();
            }
        }
    }
}

/// The fourteenth field counts hundredths of a second, and the fifteenth those in the system.
fn own_cpu() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
    Duration::from_millis(10) * ticks.map(|it| it.parse::<u32>().unwrap()).sum::<u32>()
}

fn summary_of(scenario: &str, options: &str) -> serde_json::Value {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("s.toml"), scenario).unwrap();
    let output = Command::new(std::env::current_exe().unwrap())
        .args(format!("run s.toml --out out --no-report {options}").split(' '))
        .env(IS_THE_PROGRAM, "1")
        .current_dir(&folder)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&std::fs::read(folder.path().join("out/summary.json")).unwrap()).unwrap()
}

/// Without the other workers' inboxes, which are resident in any worker that writes to them.
fn peak_mib([workers, messages, rows, items]: [u64; 4]) -> u64 {
    let scenario =
        format!("model = 'large-call'\nmessages = {messages}\nrows = {rows}\npassing_items = {items}");
    let summary = summary_of(&scenario, &format!("--workers {workers} --memory {BUDGET_MIB}MiB"));
    let expected = summary_of(&scenario, "--sequential");
    assert!(["digest", "event_digest"].iter().all(|&key| summary[key].as_str().unwrap() == expected[key]));
    (summary["peak_worker_rss_bytes"].as_u64().unwrap() - workers * INBOX_BYTES) >> 20
}

fn main() -> ExitCode {
    let has = |option| std::env::args().any(|it| it == option);
    if std::env::var_os(IS_THE_PROGRAM).is_some() {
        return tidewarp::main::<LargeCall>();
    } else if has("--list") && !has("--ignored") {
        println!("large_calls_keep_real_workers_to_their_budget: test");
        println!("{LONG_CALL}: test");
        println!("{LONG_WORK}: test");
    } else if has(LONG_WORK) {
        // Loading may take three timeouts.
        let scenario = "model = 'large-call'\nmessages = 0\nrows = 0\npassing_items = 0\nlong_work_ms = 3000";
        let summary = summary_of(scenario, "--workers 1 --worker-timeout 500ms");
        assert!(!summary.to_string().contains("does not answer"), "{summary}");
        assert_eq!(summary["events_committed"], 1);
    } else if has(LONG_CALL) {
        // It outlasts nine timeouts, which is as far as they grow.
        let scenario = "model = 'large-call'\nmessages = 0\nrows = 0\npassing_items = 0\nsteps = 500";
        assert_eq!(summary_of(scenario, "--workers 2 --worker-timeout 500ms")["events_committed"], 1);
    } else if !has("--ignored") {
        let cases = [
            [2, 0, 0, 0],
            [2, 0, 3_000_000, 0],
            [2, 0, 0, 6_000_000],
            [8, 400_000, 50_000, 0],
            [24, 1_500_000, 0, 0],
        ];
        let peaks = cases.map(peak_mib);
        assert!(
            peaks.iter().all(|&it| it + IDLE_MIB <= peaks[0] + BUDGET_MIB),
            "workers reached {peaks:?} MiB"
        );
    }
    ExitCode::SUCCESS
}
