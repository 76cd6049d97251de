//! The runs of a chain that get an ordinary results folder of their own.

use std::sync::{Arc, Mutex, PoisonError};

use tidewarp_model::Scenario;
use tidewarp_results::{Error, Folder, State, Summary, part_name};
use tidewarp_run::earlier_runs::with_attached_runs;
use tidewarp_run::exit::Exit;
use tidewarp_run::finish::{Stopwatch, complete, unless_stopped};
use tidewarp_run::hooks::Reviewer;
use tidewarp_run::outlook::shown;
use tidewarp_run::progress::note;
use tidewarp_run::report::set_aside_stale_report;
use tidewarp_run::request::{FILES, Request, has_damaged_files};
use tidewarp_run::{Task, Venue, sequential};
use tidewarp_web::report::Run;

use crate::record::{Attachments, Place, has_results};
use crate::{Chain, ChainedRun};

impl Chain<'_> {
    /// Like [`Chain::run`], but into an ordinary results folder of this name. That gets its own copy of the inputs, so it
    /// can be verified, reported on and mended alone. No later run can read its tables.
    pub fn run_into(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<ChainedRun> {
        run_into(&Mutex::new(self), name, scenario, inputs)
    }

    /// Whether the results folder of this name was begun for a run that reads this one.
    pub fn has_begun_into(&self, name: &str, input: &str) -> bool {
        Request::load_within_chain(&self.folder.within(name))
            .is_ok_and(|saved| saved.inputs().any(|id| id == input))
    }

    /// Whether the results folder of this name has lost what it takes to be mended alone.
    pub fn lacks_inputs_in(&self, name: &str) -> anyhow::Result<bool> {
        self.folder.check_no_links(name).map_err(Exit::BadInput.mark())?;
        Ok(!has_results(&self.folder, name.as_ref())
            || self.has_damaged_request(name)?
            || has_damaged_files(&self.folder.within(name))?)
    }

    /// Whether a results folder that the chain has made has a request that cannot be read, or is not that of its summary. It is then nobody else's run.
    fn has_damaged_request(&self, name: &str) -> anyhow::Result<bool> {
        self.folder.check_no_links(name).and(self.folder.check_free(name)).map_err(Exit::BadInput.mark())?;
        let folder = self.folder.within(name);
        folder.version_of(Folder::REQUEST).map_err(Exit::BadInput.mark())?;
        // A single run has a fingerprint there, and may have been put in the place of the chain's.
        let (Some(bytes), None) = (folder.read(Folder::REQUEST)?, folder.is_of_scenario("")?) else {
            return Ok(false);
        };
        // A user may add to it, so its checksum alone shows no damage.
        let is_another = || {
            let noted = folder.summary().ok()??.scenario_fingerprint?;
            Some(Request::load_within_chain(&folder).ok()?.fingerprint() != noted)
        };
        Ok(serde_json::from_slice::<Request>(&bytes).is_err()
            || !folder.is_proved(Folder::REQUEST.as_ref())? && is_another() == Some(true))
    }

    /// Refuses anyone else's run among the outputs that are about to be set aside.
    pub(crate) fn check_old_results(&self) -> anyhow::Result<()> {
        for name in self.outputs.iter().filter(|_| self.record.has_old_outputs) {
            if has_results(&self.folder, name.as_ref())
                && !self.has_damaged_request(name)?
                && !(self.lacks_inputs_in(name)? && self.names_forgotten_run(name)?)
            {
                self.request_in(name, self.scenario(), &[])?;
            }
        }
        Ok(())
    }

    /// Shows that a results folder is the chain's own, though its inputs are lost.
    fn names_forgotten_run(&self, name: &str) -> anyhow::Result<bool> {
        self.folder.check_free(name)?;
        let saved = self.folder.within(name).read_json::<Request>(Folder::REQUEST)?;
        let mut overrides = saved.iter().flat_map(|saved| &saved.scenario.overrides);
        Ok(overrides.any(|it| self.record.forgotten.iter().any(|id| it.contains(id))))
    }

    /// The rows of a run that is made anew must be neither lost nor mixed with the new ones.
    fn set_aside_if_replaced(&self, name: &str, saved: &Request) -> anyhow::Result<()> {
        let folder = self.folder.within(name);
        let has_rows =
            || anyhow::Ok(folder.list("")?.iter().any(|it| folder.place(it).join(part_name(0)).exists()));
        let is_replaced = saved.inputs().any(|id| self.record.forgotten.iter().any(|it| it == id))
            || saved.engine.job().is_some_and(|job| job.run != self.id(name)) && has_rows()?;
        if is_replaced && self.folder.has(name)? {
            self.folder.set_aside(name.as_ref())?;
        }
        Ok(())
    }

    /// Gives a run its copy of the inputs again, if its index shows that these are the ones that it had.
    fn mend_inputs(&mut self, name: &str, scenario: &Scenario, inputs: &[&str]) -> anyhow::Result<()> {
        let folder = self.folder.within(name);
        if ![FILES, Folder::REQUEST].iter().any(|it| folder.place(it).is_file())
            || !has_damaged_files(&folder)?
        {
            return Ok(());
        }
        self.folder.check_no_links(name).and(self.folder.check_free(name)).map_err(Exit::BadInput.mark())?;
        let files = postcard::to_stdvec(&self.with_attachments(scenario.clone(), inputs)?.files)?;
        if matches!(folder.check_as_written(FILES.as_ref(), &files), Ok(true)) {
            self.write_inputs(name, &files)?;
        }
        Ok(())
    }

    /// The same for a finished run whose index is lost, by the fingerprint in its summary. With none, the chain's own copies of
    /// the runs that it names show what its inputs were.
    fn mend_unlisted_inputs(&self, name: &str, scenario: &Scenario, inputs: &[&str]) -> anyhow::Result<()> {
        let folder = self.folder.within(name);
        let right_files = || {
            self.folder.check_no_links(name).and(self.folder.check_free(name)).ok()?;
            let present = folder.read(FILES).ok()??;
            if folder.check_as_written(FILES.as_ref(), &present).ok()? {
                return None;
            }
            let noted = folder.summary().ok()?.and_then(|summary| summary.scenario_fingerprint);
            let mut request = folder.read_json::<Request>(Folder::REQUEST).ok()??;
            let is_named = |id: &&str| request.scenario.overrides.iter().any(|it| it.contains(id));
            let inputs = Vec::from_iter(inputs.iter().copied().filter(is_named));
            request.scenario.files = self.with_attachments(scenario.clone(), &inputs).ok()?.files;
            let files = postcard::to_stdvec(&request.scenario.files).ok()?;
            // Another build may have given it other files besides, and damage adds or drops none.
            let is_damaged =
                || files.len() == present.len() || postcard::from_bytes::<Attachments>(&present).is_err();
            let is_right =
                noted.map_or_else(|| !inputs.is_empty() && is_damaged(), |it| it == request.fingerprint());
            (files != present && is_right).then_some(files)
        };
        if self.has_finished(name)
            && folder.place(FILES).is_file()
            && let Some(files) = right_files()
        {
            self.write_inputs(name, &files)?;
        }
        Ok(())
    }

    fn write_inputs(&self, name: &str, files: &[u8]) -> anyhow::Result<()> {
        note(format_args!("Mending {}.", self.folder.path().join(name).join(FILES).display()));
        Ok(self.folder.reopen_within(name)?.write(FILES, files)?)
    }

    /// What an earlier command asked for in that folder. Anyone else's run there is refused.
    fn request_in(
        &self,
        name: &str,
        scenario: &Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<Option<Request>> {
        self.folder.check_no_links(name)?;
        self.folder.check_free(name)?;
        let folder = self.folder.within(name);
        let taken = || Error::Taken(folder.path().into()).into();
        if !folder.has(Folder::REQUEST)? && !Self::is_in(&folder) {
            let is_own = !folder.index()?.inherited
                || self.folder.index()?.inherited
                || self.folder.is_vacant(name.as_ref())?;
            return if is_own { Ok(None) } else { Err(taken()) };
        }
        let saved = Request::load_within_chain(&folder)?;
        // Its inputs' ids are this chain's alone, though they change with `--recompute`.
        let is_ours = |id: &str| inputs.contains(&id) || self.record.forgotten.iter().any(|it| it == id);
        let is_own = saved.inputs().any(is_ours) || inputs.is_empty() && saved.scenario == *scenario;
        if is_own { Ok(Some(saved)) } else { Err(taken()) }
    }
}

pub(crate) fn run_into(
    shared: &Mutex<&mut Chain>,
    name: &str,
    scenario: Scenario,
    inputs: &[&str],
) -> anyhow::Result<ChainedRun> {
    let (lock, mut tries) = (|| shared.lock().unwrap_or_else(PoisonError::into_inner), 0);
    loop {
        tries += 1;
        let error = match try_into(shared, name, scenario.clone(), inputs) {
            Ok(run) => return Ok(run),
            Err(error) if Exit::of(&error) != Some(Exit::Stopped) => return Err(error),
            Err(error) => error,
        };
        let mut chain = lock();
        // Its inputs are in the folder by now, and so keep their ids.
        let mut held = chain.held_ids(inputs)?;
        held.retain(|id| !chain.lost.contains(id));
        chain.survive(name, held, tries, error)?;
    }
}

/// A run in this process leaves the chain to others meanwhile.
fn try_into(
    shared: &Mutex<&mut Chain>,
    name: &str,
    mut scenario: Scenario,
    inputs: &[&str],
) -> anyhow::Result<ChainedRun> {
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let mut chain = lock();
    let (models, interrupt, report) = (chain.models, chain.interrupt.clone(), chain.report.clone());
    let as_run = |folder: &Folder, scenario, spec| Run {
        folder: folder.clone(),
        scenario: with_attached_runs(scenario),
        spec,
    };
    let (finished, stopwatch) = (chain.finished(name)?, Stopwatch::start());
    chain.mend_inputs(name, &scenario, inputs)?;
    chain.mend_unlisted_inputs(name, &scenario, inputs)?;
    if chain.has_damaged_request(name)? {
        chain.folder.within(name).set_aside(Folder::REQUEST.as_ref())?;
    }
    let saved = chain.request_in(name, &scenario, inputs).map_err(Exit::BadInput.mark())?;
    // A run that was begun without them goes on without them.
    let mut asides = models.hooks(&scenario).asides(&scenario);
    asides.retain(|it| saved.as_ref().is_none_or(|saved| saved.scenario.overrides.contains(it)));
    scenario.overrides.extend(asides);
    // With a cluster the command's cores are idle, so they sum the parts for the report as those come.
    let (mut for_agents, mut begun, is_followed) = (None, None, chain.is_on_cluster() && saved.is_none());
    if finished.is_none() {
        inputs.iter().try_for_each(|input| chain.retrieve(input))?;
        chain.begin_work()?;
        if chain.request.engine.job().is_some() {
            let scenario = chain.with_what_agents_lack(scenario.clone(), inputs)?;
            for_agents = Some((chain.venue(name, &scenario)?, scenario));
        }
        saved.iter().try_for_each(|saved| chain.set_aside_if_replaced(name, saved))?;
    }
    let id = chain.id(name);
    let request = match saved.filter(|_| finished.is_some()) {
        Some(saved) => saved.with_own_inputs(&chain.folder.within(name))?,
        None => {
            let scenario = chain.with_attachments(scenario, inputs)?;
            Request { engine: chain.request.engine.for_run(id), scenario }
        }
    };
    let (mut folder, mut ruled) = (chain.folder.reopen_within(name)?, request.scenario.clone());
    let earlier = folder.last_summary().map_err(Exit::BadInput.mark())?;
    let model = models.build_for(&mut ruled, earlier.as_ref().filter(|_| finished.is_some()))?;
    let spec = model.spec();
    folder.reserve(&spec.tables, &request.needs(models, &report)?).map_err(Exit::BadInput.mark())?;
    let folder = Arc::new(folder);
    if let Some((run, summary)) = finished.as_ref().zip(earlier.as_ref())
        && summary.state == State::Finished
        && summary.digest == run.digest
        && (folder.has(Folder::REQUEST)? || summary.scenario_fingerprint == Some(request.fingerprint()))
        && folder.append_finished_parts(&spec.tables, summary)?
    {
        if !folder.has(Folder::REQUEST)? {
            request.save(&folder, models)?;
        }
        let mut summary = summary.clone();
        folder.recount(&spec.tables, &mut summary)?;
        let is_stale = set_aside_stale_report(&folder, models.hooks(&request.scenario).report_files())?;
        unless_stopped(complete(&folder, &spec, summary)?)?;
        if is_stale {
            report.write_quietly(&as_run(&folder, ruled, spec), models, None);
        }
        return Ok(run.clone());
    }
    chain.save_runs()?;
    shown().run = Some([name.into(), id.to_string()]);
    request.save(&folder, models)?;
    folder.withdraw_summary()?;
    let reviewer = Reviewer { models, scenario: &ruled };
    let task = |scenario| Task { scenario, model, models, stopwatch: &stopwatch, interrupt: &interrupt };
    let summary = if let Some((venue, ref scenario)) = for_agents {
        let follow = || report.start_following(&as_run(&folder, ruled.clone(), spec.clone()), models);
        let follower = is_followed.then(follow).flatten();
        let summary = venue.run_into(&folder, None, task(scenario));
        begun = follower.and_then(|follower| follower.finish().ok()?);
        let summary = summary?;
        chain.others_cpu_s += stopwatch.agents_cpu_s.get().unwrap_or(&0.0);
        drop(chain);
        // The agents' scenario lacks the inputs that they hold themselves.
        Summary { scenario_fingerprint: Some(request.fingerprint()), ..summary }
    } else {
        drop(chain);
        // The agents may have let go of a run that had finished.
        finished.iter().for_each(|_| note(format_args!("Mending {}.", folder.path().display())));
        Venue::Here.run_into(&folder, earlier.as_ref(), task(&ruled))?
    };
    let summary = reviewer.add_warnings(summary);
    let spec = models.change_rules(&mut ruled, &spec, &summary).map_or(spec, |model| model.spec());
    let summary = unless_stopped(complete(&folder, &spec, summary)?)?;
    report.write_quietly(&as_run(&folder, ruled, spec), models, begun);
    let run = ChainedRun::of(id.to_string(), summary);
    match finished {
        Some(finished) if finished.digest == run.digest => Ok(finished),
        Some(_) => Err(Exit::Stopped.because(sequential::DIFFERS)),
        None => {
            let entry = lock().entry(name, &run, Vec::new(), Place::Discarded);
            lock().enter(entry)?;
            Ok(run)
        }
    }
}
