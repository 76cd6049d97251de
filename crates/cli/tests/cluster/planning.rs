//! A ranking, a calibration and a day with diversions give the sequential answer on a cluster that fails under them.

use std::fs;
use std::process::{Child, Command, Stdio};

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use serde_json::Value;

use crate::rig::{Cluster, eventually};

impl Cluster {
    /// Takes the arguments as one line, with paths in the cluster's folder.
    fn line(&self, line: &str) -> Command {
        let (name, rest) = line.split_once(' ').unwrap();
        let mut command = self.command(name);
        command.args(rest.split(' ')).current_dir(self.path("")).stdout(Stdio::null());
        command
    }

    fn carry_out(&self, line: &str) {
        assert!(self.line(line).status().unwrap().success(), "{line}");
    }

    /// Does the work sequentially into `calm`, and then begins it on the agents into `rough`.
    fn calm_and_rough(&self, line: &str) -> Child {
        self.carry_out(&format!("{line} --sequential --out calm"));
        let urls =
            Vec::from_iter(self.running().iter().map(|&it| format!("https://{}", self.api.addresses[it])));
        self.line(&format!("{line} --cluster {} --out rough", urls.join(","))).spawn().unwrap()
    }

    fn record(&self, name: &str) -> Value {
        fs::read(self.path(name)).map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
    }

    fn finished_runs(&self) -> Vec<Value> {
        serde_json::from_value(self.record("rough/chain-record.json")["runs"].take()).unwrap_or_default()
    }

    fn runs_going(&self) -> usize {
        self.api
            .json(self.running()[0], "/runs")
            .map_or(0, |runs| runs.to_string().matches("\"running\"").count())
    }

    fn wait_for_more_runs(&self, count: usize) {
        let wanted = self.finished_runs().len() + count;
        eventually("more runs to finish", || (self.finished_runs().len() >= wanted).then_some(()));
    }

    /// A follower loses its disk, the coordinator is killed, and so is the command, which is then resumed.
    fn fail_under(&mut self, mut command: Child) {
        for (choose, loses_disk) in [(Self::follower as fn(&Self) -> usize, true), (Self::coordinator, false)]
        {
            self.wait_for_more_runs(3);
            let victim = choose(self);
            eventually("a run to be under way", || (self.runs_going() > 0).then_some(()));
            self.kill(victim);
            loses_disk.then(|| fs::remove_dir_all(self.data(victim)).unwrap());
            self.wait_for_more_runs(3);
            self.boot(victim);
            self.wait_until_healthy(victim);
        }
        assert_eq!(command.try_wait().unwrap(), None, "it ended before all the faults");
        command.kill().and_then(|()| command.wait()).unwrap();
        self.carry_out("resume rough");
    }

    fn assert_alike(&self, record: &str, files: &[&str]) {
        let [calm, rough] = ["calm", "rough"].map(|out| {
            let files = files.iter().map(|file| fs::read(self.path(out).join(file)).unwrap());
            (self.record(&format!("{out}/{record}"))["digest"].take(), Vec::from_iter(files))
        });
        assert!(calm.0.is_string() && calm == rough, "{} and {}", calm.0, rough.0);
    }
}

fn with_a_town() -> Cluster {
    let cluster = Cluster::start(5);
    cluster.carry_out("example town");
    cluster.carry_out("assign town/scenario.toml --gap 0 --iterations 12 --out study");
    cluster
}

#[test]
fn a_ranking_goes_side_by_side_and_leaves_no_run_behind() {
    let mut cluster = with_a_town();
    fs::write(cluster.path("lane.toml"), "[[widen]]\nlinks = ['D2-E2']").unwrap();
    let command = cluster.calm_and_rough("rank study town/project.toml lane.toml --seeds 2 --iterations 12");
    eventually("runs to go side by side", || (cluster.runs_going() > 1).then_some(()));
    cluster.fail_under(command);
    cluster.assert_alike("ranking.json", &["ranking.csv"]);
    let left = eventually("the runs", || cluster.api.json(0, "/runs"));
    assert!(!left.to_string().contains("\"state\""), "{left}");
}

#[test]
fn a_calibration_finds_the_same_demand() {
    let mut cluster = with_a_town();
    let command = cluster.calm_and_rough("calibrate study --counts town/counts.csv --rounds 3");
    cluster.fail_under(command);
    cluster.assert_alike("calibration.json", &["network.bin", "validation.csv"]);
}

#[test]
fn drivers_divert_alike_though_the_coordinator_and_its_disk_are_lost() {
    let mut cluster = Cluster::start(3);
    fs::copy(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml"), cluster.path("city.toml"))
        .unwrap();
    cluster.carry_out(
        "assign city.toml --set city.intersections=10000 --set demand.trips=100000 --iterations 1 --skim-minutes 0 --no-report --out study",
    );
    let mut all =
        tidewarp_rows::read_batches(fs::read(cluster.path("study/links.parquet")).unwrap().into()).unwrap();
    let all = all.next().unwrap().unwrap();
    let numbers = all.column(0).as_primitive::<Int64Type>().values().iter().step_by(67);
    let links = Vec::from_iter(numbers.map(i64::to_string)).join(",");
    fs::write(
        cluster.path("works.toml"),
        format!("[[close]]\nlinks = [{links}]\nfrom = '07:00'\nto = '08:30'"),
    )
    .unwrap();
    let mut command = cluster.calm_and_rough("run study --project works.toml --informed 50% --no-report");
    let victim = cluster.coordinator();
    let is_diverting =
        |run: &Value| run["state"] == "running" && run["published_gvt"].as_u64() > Some(7 * 3_600_000);
    eventually("the closure", || {
        let status = cluster.line("status rough --json").stdout(Stdio::piped()).output().unwrap();
        serde_json::from_slice(&status.stdout).ok().filter(is_diverting)
    });
    cluster.kill(victim);
    fs::remove_dir_all(cluster.data(victim)).unwrap();
    assert!(command.wait().unwrap().success());
    let [calm, rough] = ["calm", "rough"].map(|out| cluster.record(&format!("{out}/summary.json")));
    assert!(rough["recoveries"].as_u64() > Some(0) && calm["rows"]["diversions"].as_u64() > Some(100));
    assert_eq!([&calm["digest"], &calm["event_digest"]], [&rough["digest"], &rough["event_digest"]]);
}
