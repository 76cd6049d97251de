use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;

use anyhow::ensure;
use tidewarp_client::{Adoption, ForeignRun, UNLABELLED};
use tidewarp_run::distributed::block_on;
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::progress::say;

use crate::options::AgentsOptions;

#[derive(clap::Args)]
pub struct Options {
    /// A results folder of the cluster's, or an agent's URL
    #[arg(value_name = "DIR|URL", required_unless_present = "cluster")]
    target: Option<OsString>,
    /// The cluster whose runs to take, as `runs` names it, or "unlabelled". Without it, the choices are only listed
    #[arg(long, value_name = "ID")]
    from: Option<String>,
    /// Only lists what would be taken
    #[arg(long)]
    dry_run: bool,
    /// Prints JSON, as `GET /foreign` gives it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    agents: AgentsOptions,
}

pub fn adopt(options: &Options) -> anyhow::Result<()> {
    let source = options.from.as_ref().filter(|_| !options.dry_run);
    let mut deletions = 0;
    let runs = block_on(async {
        let agents = options.agents.reach(options.target.as_deref())?;
        let mut runs = agents.foreign_runs(agents.patience()).await.map_err(from_client)?;
        if let Some(from) = &options.from {
            let others = advice(&runs).join("\n");
            runs.retain(|run| run.from == *from);
            if runs.is_empty() {
                let problem = format!("no machine that is up holds a run from {from}\n{others}");
                return Err(Exit::BadInput.because(problem.trim_end().to_owned()));
            }
        }
        if !options.json {
            runs.iter().try_for_each(|run| say(describe(run)))?;
            whereabouts(&runs).into_iter().try_for_each(say)?;
        }
        deletions = runs.iter().filter(|it| it.adoption == Adoption::DeletedThere).count();
        match source {
            Some(from) => agents.adopt(from).await.map_err(from_client),
            None => Ok(runs),
        }
    })?;
    let with = |adoption| Vec::from_iter(runs.iter().filter(|it| it.adoption == adoption).map(|it| &*it.run));
    if options.json {
        say(serde_json::to_string_pretty(&runs)?)?;
    } else if runs.is_empty() && deletions == 0 {
        say("No machine that is up holds another cluster's runs.")?;
    } else if source.is_some() {
        let adopted = with(Adoption::Adopted).len();
        say(format!(
            "The cluster now has {adopted} of these. The folders that they came from are unchanged."
        ))?;
    }
    let refused = with(Adoption::IdTaken);
    ensure!(
        source.is_none() || refused.is_empty(),
        "another run has the id of {}, so that stays where it is. `salvage` can read it from there, with --run and --from {}",
        refused.join(", "),
        source.map_or("", |it| it)
    );
    Ok(())
}

fn describe(ForeignRun { from, run, adoption, machines, .. }: &ForeignRun) -> String {
    let standing = match adoption {
        Adoption::Waiting => "can be taken",
        Adoption::Adopted => "is here already",
        Adoption::IdTaken => "its id is taken",
        Adoption::DeletedHere => "deleted here",
        Adoption::DeletedThere => "will be deleted",
    };
    format!("{run}  from {from}  {standing:15}  on {}", machines.join(", "))
}

/// A line for each of the folders' names. A backup may look just like the folder that is served, so nobody must have to guess.
fn whereabouts(runs: &[ForeignRun]) -> Vec<String> {
    let mut holders = BTreeMap::<_, BTreeSet<&str>>::new();
    for ForeignRun { from, folders, .. } in runs {
        for (machine, name) in folders.iter().flat_map(|(at, names)| names.iter().map(move |it| (at, it))) {
            holders.entry((from, name)).or_default().insert(machine);
        }
    }
    let describe = |((from, name), machines)| {
        let machines = Vec::from_iter(machines).join(", ");
        format!(
            "The runs of {from} are in the folder `{name}` at {machines}, where another folder is in use."
        )
    };
    holders.into_iter().map(describe).collect()
}

/// A line for each cluster that has runs to adopt.
pub(super) fn advice(runs: &[ForeignRun]) -> Vec<String> {
    let mut holders = BTreeMap::<_, BTreeSet<&str>>::new();
    for run in runs.iter().filter(|run| matches!(run.adoption, Adoption::Waiting | Adoption::IdTaken)) {
        holders.entry(&run.from).or_default().extend(run.machines.iter().map(|machine| &**machine));
    }
    let advise = |(from, machines): (&String, _)| {
        let (whose, other_cure) = match from == UNLABELLED {
            true => ("with no cluster's label", String::new()),
            false => (
                "of another cluster",
                format!(
                    "\nIf this is that cluster under new hosts, start every agent with --cluster-id {from} instead."
                ),
            ),
        };
        let machines = Vec::from_iter(machines).join(", ");
        format!(
            "There are runs {whose} on {machines}. To take them in: tidewarp adopt --from {from}{other_cure}"
        )
    };
    holders.into_iter().map(advise).collect()
}
