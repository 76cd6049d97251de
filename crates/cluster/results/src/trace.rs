//! `trace.json`: every span of every worker, in the JSON trace format that Perfetto opens.
//!
//! Each machine is a process there and each worker a thread. The critical path is a process of its own, above them.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use tidewarp_telemetry::{Activity, Trace};

use crate::{Error, Folder, Writer};

const CRITICAL_PATH: usize = 1;

impl Writer {
    pub fn write_trace(&self, trace: &Trace) -> Result<(), Error> {
        let mut text = String::from("[");
        let mut write = |event: Value| text += &format!("{}\n{event}", if text.len() > 1 { "," } else { "" });
        let name = |kind, pid, tid, name: &str| json!({"ph": "M", "name": kind, "pid": pid, "tid": tid, "args": {"name": name}});
        let slice = |pid, tid, name: &str, start: u64, end: u64, args: Value| json!({"ph": "X", "name": name, "pid": pid, "tid": tid, "ts": start, "dur": end - start, "args": args});

        write(name("process_name", CRITICAL_PATH, 0, "critical path"));
        for (machine, leg) in &trace.critical_path {
            let args = json!({"machine": machine, "worker": leg.worker});
            write(slice(CRITICAL_PATH, 0, leg.cause.describe(), leg.start_us, leg.end_us, args));
        }
        let machines: BTreeSet<_> = trace.logs.iter().map(|(machine, ..)| machine).collect();
        let pids: BTreeMap<_, _> = machines.into_iter().zip(CRITICAL_PATH + 1..).collect();
        pids.iter().for_each(|(machine, &pid)| write(name("process_name", pid, 0, machine)));
        // Each log is timed by the best guess at the coordinator's clock, so it may overlap the last by a little.
        let mut ends = BTreeMap::new();
        for (machine, worker, log) in &trace.logs {
            let (pid, tid) = (pids[machine], worker + 1);
            let written_until = ends.entry((pid, tid)).or_insert_with(|| {
                write(name("thread_name", pid, tid, &format!("worker {worker}")));
                0
            });
            for (start, end, activity) in log.timed() {
                let (name, args) = describe(activity);
                if start.max(*written_until) < end {
                    write(slice(pid, tid, name, start.max(std::mem::replace(written_until, end)), end, args));
                }
            }
        }
        self.write(Folder::TRACE, (text + "\n]\n").as_bytes())
    }
}

fn describe(activity: Activity) -> (&'static str, Value) {
    match activity {
        Activity::Working { cpu_us, clock } => ("step", json!({"cpu_us": cpu_us, "clock": clock})),
        Activity::Saving => ("cut", json!({})),
        Activity::Moving => ("move", json!({})),
        Activity::AwaitingNeighbour { worker, .. } => ("wait for a neighbour", json!({"worker": worker})),
        Activity::AwaitingGvt => ("wait for GVT", json!({})),
    }
}
