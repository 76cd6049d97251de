//! The runs of a chain that get an ordinary results folder of their own.

use std::sync::{Arc, Mutex, PoisonError};

use tidewarp_model::Scenario;
use tidewarp_results::{Error, Folder, State, Summary};
use tidewarp_web::report::Run;

use super::record::Place;
use super::{Chain, ChainedRun};
use crate::commands::report::set_aside_stale_report;
use crate::distributed::{Order, Tables};
use crate::earlier_runs::with_attached_runs;
use crate::exit::Exit;
use crate::finish::{Stopwatch, complete, unless_stopped};
use crate::hooks::Reviewer;
use crate::outlook::shown;
use crate::progress::note;
use crate::request::Request;
use crate::sequential;

impl Chain<'_> {
    /// Like [`Chain::run`], but into an ordinary results folder of this name. That gets its own copy of the inputs, so it
    /// can be verified, reported on and mended alone. No later run can read its tables.
    pub fn run_into(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<ChainedRun> {
        run_into(&Mutex::new(self), false, name, scenario, inputs)
    }

    /// Whether the results folder of this name was begun for a run that reads this one.
    pub fn has_begun_into(&self, name: &str, input: &str) -> bool {
        Request::load_within_chain(&self.folder.within(name))
            .is_ok_and(|saved| saved.inputs().any(|id| id == input))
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
        let is_own = match inputs {
            [] => saved.scenario == *scenario,
            _ => saved.inputs().any(is_ours),
        };
        if is_own { Ok(Some(saved)) } else { Err(taken()) }
    }
}

/// A run in this process leaves the chain to others meanwhile.
pub(super) fn run_into(
    shared: &Mutex<&mut Chain>,
    may_have_begun: bool,
    name: &str,
    mut scenario: Scenario,
    inputs: &[&str],
) -> anyhow::Result<ChainedRun> {
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let mut chain = lock();
    let (models, interrupt, report) = (chain.models, chain.interrupt.clone(), chain.report.clone());
    let report_on = |folder: &Folder, scenario, spec| {
        report.write_quietly(
            &Run { folder: folder.clone(), scenario: with_attached_runs(scenario), spec },
            models,
        );
    };
    let (id, stopwatch) = (chain.id(name), Stopwatch::start());
    let finished = chain.finished(id)?;
    let saved = chain.request_in(name, &scenario, inputs).map_err(Exit::BadInput.mark())?;
    let is_from_before =
        |saved: &Request| saved.inputs().any(|id| chain.record.forgotten.iter().any(|it| it == id));
    if finished.is_none() && saved.as_ref().is_some_and(is_from_before) && !chain.record.will_repeat(name) {
        // Another build made it, and its rows must be neither lost nor mixed with the new ones.
        chain.folder.set_aside(name.as_ref())?;
    }
    // A run that was begun without them goes on without them.
    let mut asides = models.hooks(&scenario).asides(&scenario);
    asides.retain(|it| saved.as_ref().is_none_or(|saved| saved.scenario.overrides.contains(it)));
    scenario.overrides.extend(asides);
    let request = match saved.filter(|_| finished.is_some()) {
        Some(saved) => saved.with_own_inputs(&chain.folder.within(name))?,
        None => {
            inputs.iter().try_for_each(|input| chain.keep(input))?;
            let scenario = chain.with_attachments(scenario.clone(), inputs)?;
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
        && folder.append_finished_parts(&spec.tables, summary)?
    {
        let is_stale = set_aside_stale_report(&folder, models.hooks(&request.scenario).report_files())?;
        unless_stopped(complete(&folder, &spec, summary.clone())?)?;
        if is_stale {
            report_on(&folder, ruled, spec);
        }
        return Ok(run.clone());
    }
    chain.begin_work()?;
    chain.save_runs()?;
    shown().run = Some([name.into(), id.to_string()]);
    request.save(&folder, models)?;
    folder.withdraw_summary()?;
    let reviewer = Reviewer { models, scenario: &ruled };
    let summary = if finished.is_none() && request.engine.job().is_some() {
        let scenario = chain.with_what_agents_lack(scenario, inputs)?;
        let (start, interrupt) = (chain.start(may_have_begun), &*interrupt);
        let (scenario, spec, folder, stopwatch) = (&scenario, &spec, &folder, &Stopwatch::start());
        let order =
            Order { scenario, spec, models, folder, start, tables: Tables::Copied, stopwatch, interrupt };
        let mut summary = chain.cluster()?.attend(id, order)?;
        chain.others_cpu_s += stopwatch.agents_cpu_s.get().unwrap_or(&0.0);
        drop(chain);
        // The agents' scenario lacks the inputs that they hold themselves.
        summary.scenario_fingerprint = Some(request.fingerprint());
        summary
    } else {
        drop(chain);
        // The agents may have let go of a run that had finished.
        finished.iter().for_each(|_| note(format_args!("Mending {}.", folder.path().display())));
        sequential::simulate(&*model, reviewer, &folder, earlier.as_ref(), &stopwatch, &interrupt)?
    };
    let summary = reviewer.add_warnings(Summary { wall_s: stopwatch.seconds(), ..summary });
    let spec = models.change_rules(&mut ruled, &spec, &summary).map_or(spec, |model| model.spec());
    let summary = unless_stopped(complete(&folder, &spec, summary)?)?;
    report_on(&folder, ruled, spec);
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
