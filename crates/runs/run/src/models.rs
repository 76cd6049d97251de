//! The models that a program knows, behind one interface that hides their types.

use std::sync::Arc;

use tidewarp_checkpoint::Manifest;
use tidewarp_kernel::{Catalog, Simulation};
use tidewarp_legacy::rules;
use tidewarp_model::{EarlierRuns, Model, ModelSpec, ModelVersion, Scenario, ScenarioError};
use tidewarp_results::{Folder, Summary};
use tidewarp_sequential::{Fault, Oracle, Sequential};
use tidewarp_web::report::Run;

use crate::earlier_runs::{OnlyRuns, ids_named_in, with_attached_runs};
use crate::exit::Exit;
use crate::hooks::{Hooks, NoHooks};
use crate::in_process::lock_step::LockStep;
use crate::request::{Request, another_scenario};

/// A program's models. A scenario goes to the first that accepts it.
#[derive(Clone, Default)]
pub struct ModelSet {
    known: Vec<Known>,
}

#[derive(Clone)]
struct Known {
    name: &'static str,
    accepts: fn(&Scenario) -> bool,
    version: fn(&Scenario) -> Result<u32, ScenarioError>,
    build: fn(&Scenario) -> Result<Box<dyn AnyModel>, ScenarioError>,
    hooks: &'static dyn Hooks,
}

impl ModelSet {
    /// Adds a model that has label files, warnings or a report of its own.
    #[must_use]
    pub fn with_hooks<M: Model>(mut self, hooks: &'static dyn Hooks) -> Self {
        let build = |scenario: &Scenario| {
            M::version(scenario)?;
            Ok(Box::new(M::from_scenario(scenario)?) as Box<dyn AnyModel>)
        };
        self.known.push(Known { name: M::NAME, accepts: M::accepts, version: M::version, build, hooks });
        self
    }

    /// A results folder, with what was run into it. It is an error if it lacks rows that its summary counts.
    pub fn open_run(&self, folder: &Folder) -> anyhow::Result<Run> {
        let scenario = Request::load_for(folder, self)?.scenario;
        let spec = self.build(&scenario)?.spec();
        self.check_inputs(folder, &scenario)?;
        check_tables(folder, folder.summary().ok().flatten().as_ref(), &spec)?;
        folder.check_rows(&spec)?;
        Ok(Run { spec, folder: folder.clone(), scenario: with_attached_runs(scenario) })
    }

    /// Refuses a folder's scenario, which is otherwise sound, if it reads a run whose tables did not come with it.
    pub fn check_inputs(&self, folder: &Folder, scenario: &Scenario) -> anyhow::Result<()> {
        let attached =
            Vec::from_iter(scenario.files.keys().filter_map(|key| Some(key.split_once('/')?.0.into())));
        // Most scenarios have nothing like an id, and need not be built again.
        let names_another = ids_named_in(scenario).any(|id| !attached.contains(&id.to_string()));
        if names_another && self.reads_beyond(scenario, attached) {
            return Err(another_scenario(folder, Folder::REQUEST));
        }
        Ok(())
    }

    /// Refuses a scenario that could not be run.
    pub fn check(&self, scenario: &Scenario) -> anyhow::Result<()> {
        self.build(scenario).map(drop)
    }

    /// Whether a scenario, which is otherwise sound, reads any run but these.
    pub fn reads_beyond(&self, scenario: &Scenario, runs: Vec<String>) -> bool {
        let alone =
            Scenario { earlier_runs: EarlierRuns(Some(Arc::new(OnlyRuns(runs)))), ..scenario.clone() };
        self.find(scenario).is_some_and(|known| (known.build)(&alone).is_err())
    }

    pub fn hooks(&self, scenario: &Scenario) -> &'static dyn Hooks {
        self.find(scenario).map_or(&NoHooks, |known| known.hooks)
    }

    /// Ties the scenario of a new run or chain to the rules that it gets now.
    pub fn with_version(&self, mut scenario: Scenario) -> anyhow::Result<Scenario> {
        if let Some(known) = self.find(&scenario) {
            scenario.model_version =
                ModelVersion::Noted((known.version)(&scenario).map_err(Exit::BadInput.mark())?);
        }
        Ok(scenario)
    }

    /// The version of its model that a run on agents follows. A scenario that is wrong is left for its model to refuse.
    pub fn rules_of(&self, scenario: &Scenario, precedent: Option<&Manifest>) -> ModelVersion {
        let version = |scenario| self.with_version(scenario).ok().map(|it| it.model_version);
        let usual = match (precedent.map(|it| it.model_version), scenario.model_version) {
            (Some(noted @ ModelVersion::Noted(_)), _) | (_, noted @ ModelVersion::Noted(_)) => return noted,
            (_, asked) => version(scenario.clone()).unwrap_or(asked),
        };
        let earlier = self.hooks(scenario).earlier_rules(scenario).into_iter().filter_map(|rules| {
            version(Scenario { overrides: [&scenario.overrides[..], &[rules]].concat(), ..scenario.clone() })
        });
        let has_made = |saved, model_version| {
            let Ok(model) = self.build(&Scenario { model_version, ..scenario.clone() }) else { return false };
            model.start_sequential().is_ok_and(|mut run| rules::leads_to(saved, &model.spec(), &mut *run))
        };
        precedent.map_or(usual, |saved| rules::by_trial(usual, earlier, |version| has_made(saved, version)))
    }

    /// Checks a scenario, and builds its model.
    pub fn build(&self, scenario: &Scenario) -> anyhow::Result<Box<dyn AnyModel>> {
        self.build_as_given(&with_attached_runs(scenario.clone()))
    }

    /// The same, under the rules that give the tables of this summary. Earlier ones are added to the scenario.
    pub fn build_for(
        &self,
        scenario: &mut Scenario,
        summary: Option<&Summary>,
    ) -> anyhow::Result<Box<dyn AnyModel>> {
        let model = self.build(scenario)?;
        Ok(summary.and_then(|summary| self.change_rules(scenario, &model.spec(), summary)).unwrap_or(model))
    }

    /// If the summary lacks a table of `spec`, gives the scenario the earlier rules that explain that, and builds it.
    pub fn change_rules(
        &self,
        scenario: &mut Scenario,
        spec: &ModelSpec,
        summary: &Summary,
    ) -> Option<Box<dyn AnyModel>> {
        if has_tables(summary, spec) {
            return None;
        }
        let (rules, model) =
            self.earlier_models(scenario).find(|(_, model)| has_tables(summary, &model.spec()))?;
        scenario.overrides.push(rules);
        Some(model)
    }

    pub fn has_earlier_rules(&self, scenario: &Scenario) -> bool {
        !self.hooks(scenario).earlier_rules(scenario).is_empty()
    }

    /// The models that earlier builds made of a scenario, each with the override that gives it.
    pub fn earlier_models(&self, scenario: &Scenario) -> impl Iterator<Item = (String, Box<dyn AnyModel>)> {
        self.hooks(scenario).earlier_rules(scenario).into_iter().filter_map(|rules| {
            let mut scenario = scenario.clone();
            scenario.overrides.push(rules.clone());
            Some((rules, self.build(&scenario).ok()?))
        })
    }

    /// Those that can have made a folder. One that lacks a table of the folder's would vouch for it unseen.
    pub fn earlier_models_for(
        &self,
        folder: &Folder,
        spec: &ModelSpec,
        scenario: &Scenario,
    ) -> anyhow::Result<impl Iterator<Item = (String, Box<dyn AnyModel>)>> {
        let (counted, mut tables) = (folder.summary()?.unwrap_or_default().rows, Vec::new());
        for table in &spec.tables {
            if counted.contains_key(&table.name) || !folder.file_names(&table.name)?.is_empty() {
                tables.push(table.clone());
            }
        }
        let has_all = move |spec: ModelSpec| tables.iter().all(|table| spec.tables.contains(table));
        Ok(self.earlier_models(scenario).filter(move |(_, model)| has_all(model.spec())))
    }

    fn build_as_given(&self, scenario: &Scenario) -> anyhow::Result<Box<dyn AnyModel>> {
        let model = match self.find(scenario) {
            Some(known) => (known.build)(scenario),
            None => scenario.root().and_then(|root| Err(self.unknown_model(&root.get("model")))),
        };
        model.and_then(|model| model.spec().check().map(|()| model)).map_err(Exit::BadInput.mark())
    }

    /// The models as agents and workers need them.
    pub fn into_catalog(self) -> Catalog {
        Arc::new(move |scenario| match self.build_as_given(scenario) {
            Ok(model) => Ok(model.into_simulation()),
            Err(error) => Err(ScenarioError(error.to_string())),
        })
    }

    fn find(&self, scenario: &Scenario) -> Option<&Known> {
        self.known.iter().find(|known| (known.accepts)(scenario))
    }

    fn unknown_model(&self, setting: &tidewarp_model::Setting) -> ScenarioError {
        let mut names: Vec<_> = self.known.iter().map(|known| (known.name, ())).collect();
        names.dedup();
        setting
            .choice(&names)
            .err()
            .unwrap_or_else(|| setting.error("no model of this name takes such a scenario"))
    }
}

/// Refuses a scenario that gives a table of which the folder's summary knows nothing.
pub fn check_tables(folder: &Folder, summary: Option<&Summary>, spec: &ModelSpec) -> anyhow::Result<()> {
    if summary.is_none_or(|it| has_tables(it, spec)) {
        Ok(())
    } else {
        Err(another_scenario(folder, Folder::REQUEST))
    }
}

/// Whether it counts the rows of every table, if of any.
fn has_tables(summary: &Summary, spec: &ModelSpec) -> bool {
    summary.rows.is_empty() || spec.tables.iter().all(|table| summary.rows.contains_key(&table.name))
}

pub trait AnyModel: Send + Sync {
    fn spec(&self) -> ModelSpec;
    fn expected_events(&self) -> Option<u64>;
    fn allow_shortcuts(&mut self);
    fn start_sequential(&self) -> Result<Box<dyn Sequential + '_>, Fault>;
    fn start_lock_step(&self) -> Result<Box<dyn Sequential + '_>, Fault>;
    fn into_simulation(self: Box<Self>) -> Arc<dyn Simulation>;
}

impl<M: Model> AnyModel for M {
    fn spec(&self) -> ModelSpec {
        Model::spec(self)
    }

    fn expected_events(&self) -> Option<u64> {
        Model::expected_events(self)
    }

    fn allow_shortcuts(&mut self) {
        Model::allow_shortcuts(self);
    }

    fn start_sequential(&self) -> Result<Box<dyn Sequential + '_>, Fault> {
        Ok(Box::new(Oracle::new(self)?))
    }

    fn start_lock_step(&self) -> Result<Box<dyn Sequential + '_>, Fault> {
        Ok(Box::new(LockStep::new(self)?))
    }

    fn into_simulation(mut self: Box<Self>) -> Arc<dyn Simulation> {
        Model::allow_shortcuts(&mut *self);
        Arc::new(*self)
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::Context;

    use super::*;

    struct Span(std::ops::Range<u64>);

    impl Model for Span {
        const NAME: &'static str = "span";
        type State = ();
        type Event = ();
        type Cell = ();
        type Item = ();
        type TileConstants = ();

        fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
            scenario.read(|root| {
                let time = |key| root.get(key).or(u64::MAX).integer(0..=u64::MAX);
                Ok(Self(time("start")?..time("end")?))
            })
        }

        fn spec(&self) -> ModelSpec {
            ModelSpec::new(1, self.0.clone(), 1)
        }

        fn start(&self, _: &mut Context<Self>) {}

        fn handle(&self, _: &mut Context<Self>, _: &()) {}
    }

    #[test]
    fn a_span_that_no_engine_could_run_is_refused_by_commands_and_by_agents() {
        let models = || ModelSet::default().with_hooks::<Span>(&NoHooks);
        for (keys, is_valid) in
            [("start = 5\nend = 5", true), ("start = 6\nend = 5", false), ("start = 0", false)]
        {
            let scenario = Scenario::new("span.toml", &format!("model = 'span'\n{keys}"), &[""; 0]).unwrap();
            assert_eq!(models().build(&scenario).is_ok(), is_valid, "{keys}");
            assert_eq!(models().into_catalog()(&scenario).is_ok(), is_valid, "{keys}");
        }
    }
}
