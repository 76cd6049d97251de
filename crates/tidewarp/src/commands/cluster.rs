use std::collections::BTreeMap;
use std::ffi::OsString;

use bytesize::ByteSize;
use tidewarp_client::{ClusterStatus, MachineStatus};
use tidewarp_run::distributed::block_on;
use tidewarp_run::exit::from_client;
use tidewarp_run::progress::say;

use crate::options::{AgentsOptions, again_if_agents_end};

/// Of each list but the machines. `--json` has the rest.
const MOST_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Options {
    /// A results folder of the cluster's, or an agent's URL
    #[arg(value_name = "DIR|URL", required_unless_present = "cluster")]
    target: Option<OsString>,
    /// Prints JSON, as `GET /cluster` gives it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn cluster(options: &Options) -> anyhow::Result<()> {
    let target = options.target.as_deref();
    let ask = async || options.agents.reach(target)?.status().await.map_err(from_client);
    let status = block_on(again_if_agents_end(target, ask))?;
    if options.json {
        return say(serde_json::to_string_pretty(&status)?);
    }
    let sections = [machines(&status), runs(&status), copies(&status), awaited(&status)];
    say(Vec::from_iter(sections.iter().filter(|it| !it.is_empty()).map(|lines| lines.join("\n")))
        .join("\n\n"))
}

/// The worst come last, where a terminal leaves them in sight.
fn machines(status: &ClusterStatus) -> Vec<String> {
    let mut machines = Vec::from_iter(&status.machines);
    machines.sort_by_key(|it| it.health);
    let name = |machine: &MachineStatus| format!("{:?}", machine.health).to_lowercase();
    let kinds = machines.chunk_by(|one, other| one.health == other.health);
    let counts = Vec::from_iter(kinds.map(|same| format!("{} {}", same.len(), name(same[0]))));
    let row = |machine: &&MachineStatus| {
        let mut row = vec![machine.address.to_string(), name(machine)];
        if let Some(report) = &machine.report {
            let room = report.disk.map(|it| format!("{} of {}", ByteSize(it.free_bytes), ByteSize(it.bytes)));
            row.extend([
                report.zone.clone().unwrap_or("-".into()),
                report.cores.to_string(),
                room.unwrap_or("-".into()),
                ByteSize(report.kept_bytes).to_string(),
                report.runs.len().to_string(),
            ]);
        }
        row.extend(machine.reason.clone());
        row
    };
    let mut lines = table(
        &["machine", "health", "zone", "cores", "disk free", "results", "runs"],
        machines.iter().map(row),
    );
    lines.push(format!("Machines: {}. The coordinator is {}.", counts.join(", "), status.coordinator));
    lines
}

fn runs(status: &ClusterStatus) -> Vec<String> {
    let mut runs = Vec::from_iter(&status.runs);
    runs.sort_by_key(|it| (std::cmp::Reverse(it.priority), it.state == "queued"));
    let rows = runs.iter().take(MOST_SHOWN).map(|it| {
        let reason = it.reason.clone().unwrap_or_default();
        vec![it.run.clone(), it.state.clone(), it.priority.to_string(), it.machines.to_string(), reason]
    });
    let mut lines = table(&["run", "state", "priority", "machines"], rows);
    let queued = runs.iter().filter(|it| it.state == "queued").count();
    lines.push(format!("Runs: {} running, {queued} queued, {} kept.", runs.len() - queued, status.kept_runs));
    lines
}

fn copies(ClusterStatus { copies, .. }: &ClusterStatus) -> Vec<String> {
    let rows = copies.worst.iter().take(MOST_SHOWN).map(|it| {
        let note = match it.copies {
            0 => "no machine that is up has some piece",
            copies if copies >= it.wanted as usize => "some are on draining machines, or in too few zones",
            _ => "",
        };
        vec![it.run.clone(), format!("{} of {}", it.copies, it.wanted), note.into()]
    });
    let mut lines = table(&["run", "copies"], rows);
    lines.push(match (copies.short_runs, copies.is_counted) {
        (0, true) if copies.in_one_place.is_empty() => "Every kept run has all its copies.".into(),
        (0, true) => "No kept run awaits a further copy.".into(),
        (short, true) => format!("Kept runs that are short of copies: {short}."),
        (short, false) => {
            format!("Kept runs that are short of copies: {short} so far. They are being counted.")
        }
    });
    if !copies.in_one_place.is_empty() {
        lines.push(format!(
            "Some copies count as one, since these agents keep them on one computer or in one store: {}.",
            list(&Vec::from_iter(copies.in_one_place.iter().map(|it| &**it)))
        ));
    }
    lines
}

fn list(machines: &[&str]) -> String {
    match machines.split_at_checked(MOST_SHOWN) {
        Some((shown, more @ [_, ..])) => format!("{} and {} more", shown.join(", "), more.len()),
        _ => machines.join(", "),
    }
}

fn awaited(status: &ClusterStatus) -> Vec<String> {
    let mut by_reason = BTreeMap::<_, Vec<&str>>::new();
    status.awaited.iter().for_each(|it| by_reason.entry(&it.reason).or_default().push(&it.machine));
    let describe = |(reason, machines): (&String, Vec<&str>)| {
        let names = list(&machines);
        format!(
            "Awaited: {names}.\nFor each, {reason}. Start it, or if it is gone for good, use `tidewarp retire`."
        )
    };
    by_reason.into_iter().map(describe).collect()
}

/// Nothing if there are no rows. A row may have fewer cells than there are headings, or more.
fn table(headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> Vec<String> {
    let rows = Vec::from_iter([headings.iter().map(|&it| it.into()).collect()].into_iter().chain(rows));
    let width =
        |column: usize| rows.iter().filter_map(|row| row.get(column)).map(String::len).max().unwrap_or(0);
    let widths = Vec::from_iter((0..=headings.len()).map(width));
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_string()
    };
    rows.iter().filter(|_| rows.len() > 1).map(line).collect()
}
