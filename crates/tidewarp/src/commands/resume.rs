use std::path::PathBuf;
use std::sync::Arc;

use tidewarp_chain::Resumption;
use tidewarp_checkpoint::StopReason;
use tidewarp_results::{Folder, State, Writer};
use tidewarp_run::distributed::{Cluster, Reminder, Start, local_files, remind};
use tidewarp_run::earlier_runs::with_attached_runs;
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::finish::{Stopwatch, finish, tell_of_set_aside};
use tidewarp_run::hooks::Reviewer;
use tidewarp_run::interrupt::Interrupt;
use tidewarp_run::models::check_tables;
use tidewarp_run::progress::note;
use tidewarp_run::report::{AfterRun, set_aside_stale_report};
use tidewarp_run::request::{Engine, Request};
use tidewarp_run::vetting::{check_rows_recur, check_scenario};
use tidewarp_run::{Task, Venue};
use tidewarp_web::report::Run;

use super::extended::{Extended, Extensible};
use super::retire::confirm_dead;
use crate::options::{Access, EngineOptions};
use crate::{Chain, Commands, Models, Unattended};

const SALVAGED: &str = "salvaged results cannot be resumed; resume the run's own folder";

#[derive(clap::Args)]
pub struct Options {
    /// The run's results folder
    dir: PathBuf,
    /// Computes again any saved piece that has no copy left, and checks it against the saved digests
    #[arg(long)]
    recompute: bool,
    /// Declares that these machines are gone for good, so that the rest may form a new etcd and list their runs without them
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    dead: Vec<String>,
    #[command(flatten)]
    unattended: Unattended,
    #[command(flatten)]
    report: AfterRun,
    #[command(flatten)]
    engine: EngineOptions,
    #[command(flatten)]
    access: Access,
}

impl Extensible for Options {
    fn own_arguments<C: Commands>() -> Vec<clap::Arg> {
        C::resume_arguments()
    }
}

pub fn resume<C: Commands>(given: Extended<Options, C>, models: &Models) -> anyhow::Result<()> {
    confirm_dead(&given.options.dead)?;
    carry_on(given, models).map_err(Exit::stop_if_full)
}

fn carry_on<C: Commands>(given: Extended<Options, C>, models: &Models) -> anyhow::Result<()> {
    let (first_own, Extended { mut options, own, .. }) = (given.first_own(), given);
    let mut folder = Writer::reopen(&options.dir).map_err(Exit::BadInput.mark())?;
    if Chain::is_in(&folder) {
        let mut request = Chain::request_of(&folder)?;
        let has_finished = Chain::has_finished_in(&folder)? && !options.recompute;
        if has_finished {
            options.check_finished(&request.engine)?;
        }
        let has_new_copies = options.may_change_copies(&request.engine);
        let has_errand = has_new_copies || first_own.is_some() || !options.dead.is_empty();
        // A finished folder needs no agents, and may be far from them and their credentials by now.
        if !has_finished || has_errand || !options.has_lost_touch(&request.engine) {
            options.amend(&mut request.engine, &folder)?;
        }
        let (outputs, Options { recompute, dead, access, report, unattended, .. }) =
            (C::chain_outputs(&folder)?, options);
        let resumption = Resumption { recompute, dead, has_new_copies };
        let mut chain = Chain::reopen(folder, outputs, request, resumption, access, report, models)?;
        let folder = Folder::clone(chain.folder());
        first_own.map(|_| C::amend_chain(&mut chain, &own)).transpose()?;
        return unattended.see_through::<C>(chain).inspect_err(|_| tell_of_set_aside(&folder));
    }
    if let Some(name) = first_own.as_ref().map(|it| it.get_id().as_str()).or(options.unattended.first_given())
    {
        let path = options.dir.display();
        return Err(
            Exit::BadInput.because(format!("--{name}: {path} holds a single run, which has no such option"))
        );
    }
    let (mut request, earlier) =
        (Request::load(&folder)?, folder.last_summary().map_err(Exit::BadInput.mark())?);
    let mut scenario = request.scenario.clone();
    let model = models.build_for(&mut scenario, earlier.as_ref())?;
    let spec = model.spec();
    check_tables(&folder, earlier.as_ref(), &spec)?;
    if !matches!(request.engine, Engine::Cluster { .. }) {
        models.check_inputs(&folder, &scenario)?;
    }
    let whole = match earlier.clone().filter(|earlier| earlier.is_complete(&spec)) {
        Some(earlier) if folder.append_finished_parts(&spec.tables, &earlier)? => Some(earlier.finished()),
        _ => None,
    };
    if whole.is_none()
        && !matches!(request.engine, Engine::Salvaged)
        && folder.version_of(Folder::REQUEST)? == Some(0)
    {
        // Its parts end wherever a checkpoint did, so no others can follow them.
        note("The run was saved in format 0, so it is computed again from its start, sequentially.");
        request.engine = Engine::Sequential;
        options.engine.check_sequential()?;
        (options.access.cluster, options.dead) = Default::default();
        check_rows_recur(&folder, &scenario, &*model, models)?;
        for table in &spec.tables {
            if !folder.file_names(&table.name)?.is_empty() {
                folder.set_aside(table.name.as_ref())?;
            }
        }
        for moved in folder.take_set_aside() {
            note(format_args!(
                "Its old parts are in {}, and can go once it has finished.",
                moved.to.display()
            ));
        }
    }
    let is_local = matches!(request.engine, Engine::Local { .. });
    if whole.is_none()
        && is_local
        && Chain::is_in(&folder.within(".."))
        && !folder.has(local_files::MACHINES)?
    {
        let path = options.dir.join("..");
        return Err(Exit::BadInput.because(format!(
            "this run is part of a chain, which has its checkpoints; resume {}",
            path.display()
        )));
    }
    let is_on_cluster = matches!(request.engine, Engine::Cluster { .. });
    if whole.is_some() {
        options.check_finished(&request.engine)?;
    }
    let runs = Vec::from_iter(request.engine.job().map(|job| (job.run, Reminder::Resumption)));
    // A script may repeat its options long after the folder has left its cluster.
    let repeats_copies =
        is_on_cluster && options.engine.copies.is_some_and(|it| request.engine.copies() == Some(it));
    let is_far = whole.is_some() && repeats_copies && !remind(&request.engine, &options.access, &runs);
    if is_far {
        note(
            "warning: --copies was not sent, so the cluster may have another number than the folder records",
        );
    }
    let has_new_copies = !is_far && options.may_change_copies(&request.engine);
    let has_errand = !options.dead.is_empty() || (options.recompute || has_new_copies) && is_on_cluster;
    // A folder that is whole needs no agents, and may be far from them by now.
    if whole.is_none() || has_errand || !options.access.cluster.is_empty() {
        options.amend(&mut request.engine, &folder)?;
    }
    let needs = request.needs(models, &options.report)?;
    // Whatever is computed is held to the saved rows anyway, but a report and labels would be taken on trust.
    let is_replaced =
        |(name, new): &(String, Vec<u8>)| matches!(folder.read(name), Ok(Some(old)) if old != *new);
    if whole.is_some() && !options.report.no_report || needs.files.iter().any(is_replaced) {
        check_scenario(&folder, models)?;
    }
    let needs = if whole.is_some() { needs } else { request.engine.add_needs(needs) };
    folder.reserve(&spec.tables, &needs).map_err(Exit::BadInput.mark())?;
    drop(needs);
    let folder = Arc::new(folder);
    let mut run = Run {
        folder: Folder::clone(&folder),
        scenario: with_attached_runs(scenario.clone()),
        spec: spec.clone(),
    };
    let reviewer = Reviewer { models, scenario: &run.scenario };
    if let Some(mut summary) = whole {
        if !folder.has(Folder::SUMMARY)? && !folder.has(Folder::TIMELINE)? {
            // The command was killed just before it wrote them.
            folder.write_timeline(&[])?;
        }
        folder.recount(&spec.tables, &mut summary)?;
        if options.report.no_report {
            set_aside_stale_report(&folder, models.hooks(&run.scenario).report_files())?;
        }
        options.report.wait_for(&run, models, || finish(&folder, &spec, reviewer.add_warnings(summary)))?;
        if has_errand {
            let (cluster, interrupt) =
                (Cluster::reach(&request.engine, &folder, &options.access)?, Interrupt::watch()?);
            if options.recompute || !options.dead.is_empty() {
                cluster.look_after(options.recompute, &options.dead, &interrupt)?;
            }
            if has_new_copies {
                match cluster.set_copies(cluster.job.run, &interrupt) {
                    Err(error) if repeats_copies && cluster.has_deleted_its_run(&error) => {
                        note("the cluster has deleted this run, so the folder has the only copy")
                    }
                    result => result.map_err(from_client)?,
                }
            }
        }
        let has_the_run = has_new_copies
            || options.recompute && is_on_cluster
            || !is_far && remind(&request.engine, &options.access, &runs);
        if has_the_run && (has_new_copies || !options.access.cluster.is_empty()) {
            request.save(&folder, models)?;
        }
        return Ok(());
    }
    let earlier = earlier.map(|earlier| match earlier.state {
        State::Finished => earlier.stopped("the folder no longer holds the run's rows"),
        State::Stopped => earlier,
    });
    // A cluster may yet refuse the options.
    if !is_on_cluster {
        request.save(&folder, models)?;
    }
    folder.withdraw_summary()?;
    let stopwatch = Stopwatch::after(earlier.as_ref());
    let go_on = || {
        let interrupt = &Interrupt::watch()?;
        let start = Start::Resume {
            recompute: options.recompute,
            dead: options.dead,
            earlier: earlier.clone().map(Box::new),
            is_replacement: false,
        };
        let task = |model| Task { scenario: &scenario, model, models, stopwatch: &stopwatch, interrupt };
        let venue = Venue::of_one_run(&request.engine, &folder, &options.access, start)?;
        let is_here = matches!(venue, Venue::Here);
        let summary = venue.run_into(&folder, earlier.as_ref(), task(model))?;
        // The reason goes on to name any part that the workers could not make again.
        let differs = summary
            .reason
            .as_ref()
            .is_some_and(|it| it.starts_with(&StopReason::RecomputationDiffers.to_string()));
        if is_here || !(differs && models.has_earlier_rules(&request.scenario)) {
            return Ok(summary);
        }
        note(format_args!(
            "The agents could not tell which rules the run had. Trying those of earlier builds, sequentially."
        ));
        Venue::Here.run_into(
            &folder,
            Some(&summary),
            task(models.build_for(&mut request.scenario, Some(&summary))?),
        )
    };
    let summary = go_on().map(|summary| reviewer.add_warnings(summary));
    // If an earlier build's command was killed, its tables are known only now.
    if let Some(model) =
        summary.as_ref().ok().and_then(|it| models.change_rules(&mut run.scenario, &spec, it))
    {
        run.spec = model.spec();
    }
    options.report.wait_for(&run, models, || finish(&folder, &run.spec, summary?))?;
    // The run may have finished without the new copies.
    if has_new_copies && Request::load(&folder)?.engine.copies() != request.engine.copies() {
        let cluster = Cluster::reach(&request.engine, &folder, &options.access)?;
        cluster.set_copies(cluster.job.run, &Interrupt::watch()?).map_err(from_client)?;
        Request::note_engine(&folder, &request.engine)?;
    }
    Ok(())
}

impl Options {
    /// A cluster's run may have been given other copies by other ways than its folder, so only the cluster can tell.
    fn may_change_copies(&self, engine: &Engine) -> bool {
        let is_on_cluster = matches!(engine, Engine::Cluster { .. });
        let differ = |copies| engine.copies().is_some_and(|recorded| recorded != copies);
        self.engine.copies.is_some_and(|copies| is_on_cluster || differ(copies))
    }

    /// Whether the folder's cluster cannot be reached for want of credentials, and no other is named.
    fn has_lost_touch(&self, engine: &Engine) -> bool {
        let Engine::Cluster { credentials, .. } = engine else { return false };
        self.access.cluster.is_empty()
            && (self.access.credentials(Some(credentials)).is_err()
                || self.access.lack_of_credentials(credentials).is_some())
    }

    fn check_finished(&self, engine: &Engine) -> anyhow::Result<()> {
        match engine.job() {
            Some(job) => {
                self.engine.settings(&job.settings)?;
                self.engine.check_finished(&job.settings, matches!(engine, Engine::Cluster { .. }))
            }
            None if matches!(engine, Engine::Salvaged) => {
                self.engine.check_sequential().map_err(|_| Exit::BadInput.because(SALVAGED))
            }
            None => self.engine.check_sequential(),
        }
    }

    fn amend(&self, engine: &mut Engine, folder: &Folder) -> anyhow::Result<()> {
        let access = &self.access;
        match engine {
            Engine::Salvaged => return Err(Exit::BadInput.because(SALVAGED)),
            Engine::Sequential | Engine::Local { .. } if !access.cluster.is_empty() => {
                return Err(Exit::BadInput.because("--cluster: this run's checkpoints are not on a cluster"));
            }
            Engine::Sequential | Engine::Local { .. } if !self.dead.is_empty() => {
                return Err(Exit::BadInput.because("--dead: this run is not on a cluster"));
            }
            Engine::Sequential
                if !self.engine.are_absent() && Chain::is_in(folder) && Chain::is_small_in(folder)? =>
            {
                note("Its runs go on in this process, so the options for workers have no effect.");
            }
            Engine::Sequential => self.engine.check_sequential()?,
            Engine::Local { machines, job } => {
                job.settings = self.engine.settings(&job.settings)?;
                let with_data = local_files::agents_with_data(folder).map_err(Exit::BadInput.mark())?;
                *machines = self.engine.machines_again(&mut job.settings, *machines, with_data)?;
                job.asked = self.engine.asked(&job.settings);
            }
            Engine::Cluster { urls, known, credentials, job } => {
                job.settings = self.engine.cluster_settings(&job.settings)?;
                job.asked = self.engine.asked(&job.settings);
                *credentials = access.credentials(Some(credentials))?;
                if !access.cluster.is_empty() {
                    urls.clone_from(&access.cluster);
                    *known = None;
                }
                access.cluster_agents(urls, credentials)?;
            }
        }
        Ok(())
    }
}
