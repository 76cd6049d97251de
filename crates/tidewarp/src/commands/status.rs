use indicatif::HumanCount;
use serde_json::json;
use tidewarp_checkpoint::Outcome;
use tidewarp_client::{Error, Run, RunStatus};
use tidewarp_results::Folder;
use tidewarp_run::audit::lacking;
use tidewarp_run::distributed::block_on;
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::finish::closing_report;
use tidewarp_run::progress::{Sample, note, say, share_done};
use tidewarp_run::request::Request;

use crate::options::{Doubt, Place, Target, folder_knows_more};
use crate::{Chain, Commands, Models};

#[derive(clap::Args)]
pub struct Options {
    /// Prints JSON, with at least `state`, `reason` and `published_gvt`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn status<C: Commands>(options: &Options, models: &Models) -> anyhow::Result<()> {
    let target = &options.target;
    let tell = |(text, json): (String, serde_json::Value)| {
        say(if options.json { format!("{json:#}") } else { text })
    };
    if let Some(folder) = target.chain() {
        return tell(Chain::status_in(&folder, C::chain_status)?);
    }
    let answer = match target.folder_without_credentials()? {
        Some((folder, lack)) => without_cluster(&folder, Exit::BadInput.because(lack), models)?,
        None => block_on(target.ask(Doubt::Tell, async |place| match place {
            Place::Agents(run) => match (of_run(&run, target, models).await, target.idle_folder_of(&run)?) {
                (Err(failure), Some(folder)) if Exit::of(&failure) == Some(Exit::Stopped) => {
                    without_cluster(&folder, failure, models)
                }
                (answer, _) => answer,
            },
            Place::Folder(folder) | Place::Submitting(folder, _) => of_folder(&folder, models),
        }))?,
    };
    tell(answer)
}

async fn of_run(run: &Run, target: &Target, models: &Models) -> anyhow::Result<(String, serde_json::Value)> {
    let offer = run.manifest().await;
    let folder = target.idle_folder_of(run)?;
    if let Some(folder) = &folder
        && folder_knows_more(folder, offer.as_ref())?
    {
        return of_folder(folder, models);
    }
    let manifest = match offer {
        Err(Error::Stopped(_)) => return without_manifest(run.status().await.map_err(from_client)?),
        manifest => manifest.map_err(from_client)?,
    };
    let (spec, gvt) = (&manifest.spec, manifest.published_gvt());
    let (state, reason) = manifest.outcome.state_and_reason();
    let is_queued =
        manifest.outcome == Outcome::Running && run.status().await.map_err(from_client)?.state == "queued";
    let state = if is_queued { "queued" } else { state };
    let overview =
        if manifest.outcome == Outcome::Running && !is_queued { run.overview().await.ok() } else { None };
    let moment = |time| format!("{} ({:.0}%)", spec.format_time(time), 100.0 * share_done(spec, time));
    let saved = gvt
        .map_or("not known yet: etcd lost its contents, and the run is catching up".into(), |gvt| {
            format!("up to {}", moment(gvt))
        });
    let mut lines = vec![format!("Run {} is {state}", run.id), format!("saved    {saved}")];
    lines.extend(reason.as_ref().map(|reason| format!("because  {reason}")));
    let mut rows = serde_json::Map::new();
    for (table, digest) in spec.tables.iter().zip(manifest.digests()) {
        lines.push(format!("rows     {} {}", table.name, HumanCount(digest.rows)));
        rows.insert(table.name.clone(), digest.rows.into());
    }
    if let Some(overview) = &overview {
        let Sample { gvt, committed, efficiency } = Sample::of(overview);
        let (workers, machines) = (overview.statistics.workers, overview.machines.len());
        lines.push(format!("reached  {}, with {workers} workers on {machines} machines", moment(gvt)));
        lines.push(format!(
            "events   {} committed, efficiency {:.0}%",
            HumanCount(committed),
            100.0 * efficiency
        ));
        lines.extend(overview.incidents.iter().map(|incident| format!("incident {}", incident.text)));
    }
    let run = run.id.to_string();
    let mut json = json!({"run": run, "state": state, "reason": reason, "published_gvt": gvt, "catching_up": gvt.is_none(), "rows": rows, "overview": overview});
    if let Some(folder) = folder {
        let missing = lacking(&folder, spec, Some(&manifest))?;
        warn_of(&missing, &folder);
        json["missing"] = missing.into();
    }
    Ok((lines.join("\n  "), json))
}

fn warn_of(missing: &[String], folder: &Folder) {
    if let Some(first) = missing.first() {
        let (count, path, remedy) = (missing.len(), folder.path().display(), folder.remedy());
        note(format_args!(
            "warning: {path} lacks {count} of the saved files: {first} is missing or damaged; {remedy}"
        ));
    }
}

/// All that is known of a run whose manifest is lost.
fn without_manifest(status: RunStatus) -> anyhow::Result<(String, serde_json::Value)> {
    let mut lines = vec![format!("Run {} is {}", status.run, status.state)];
    lines.extend(status.published_gvt.map(|gvt| format!("saved    up to time {gvt}")));
    lines.extend(status.reason.as_ref().map(|reason| format!("because  {reason}")));
    Ok((lines.join("\n  "), serde_json::to_value(status)?))
}

/// A cluster's run outlives its command, so only a summary can stand in for the cluster's word.
fn without_cluster(
    folder: &Folder,
    failure: anyhow::Error,
    models: &Models,
) -> anyhow::Result<(String, serde_json::Value)> {
    if folder.summary()?.is_none() {
        return Err(failure);
    }
    note(format_args!("Going by the folder, though the run may have gone on since: {failure:#}"));
    of_folder(folder, models)
}

fn of_folder(folder: &Folder, models: &Models) -> anyhow::Result<(String, serde_json::Value)> {
    let is_in_use = folder.is_in_use()?;
    let spec = || anyhow::Ok(models.build(&Request::load_for(folder, models)?.scenario)?.spec());
    if let Some(mut summary) = folder.summary()? {
        let spec = spec()?;
        let missing = lacking(folder, &spec, None)?;
        warn_of(&missing, folder);
        if missing.is_empty() {
            folder.check_rows(&spec).unwrap_or_else(|flaw| note(format_args!("warning: {flaw}")));
        }
        summary.set_missing(missing);
        let reason = summary.reason.as_ref().map_or(String::new(), |reason| format!("\n  because  {reason}"));
        return Ok((closing_report(folder, &spec, &summary) + &reason, serde_json::to_value(summary)?));
    }
    let (state, reason) =
        if is_in_use { ("running", None) } else { ("stopped", Some(tidewarp_run::interrupt::KILLED)) };
    let text = format!("The run is {state}{}", reason.map_or(String::new(), |reason| format!(": {reason}")));
    // The state can be told even of a model that only another program has.
    let missing =
        (!is_in_use).then(spec).and_then(Result::ok).map(|spec| lacking(folder, &spec, None)).transpose()?;
    missing.iter().for_each(|missing| warn_of(missing, folder));
    Ok((text, json!({"state": state, "reason": reason, "published_gvt": null, "missing": missing})))
}
