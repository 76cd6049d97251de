//! What a model may add to a results folder. None of it can change a new run's `digest`.

use tidewarp_model::Scenario;
use tidewarp_results::{State, Summary};
use tidewarp_web::report::{ModelReport, Options, Run};

use crate::ModelSet;

/// Additions to the results of one model. Register them with `Models::with_hooks`.
pub trait Hooks: Sync {
    /// The names and contents of files that explain the numbers in the tables, such as the user's own ids.
    /// They are written into the results folder before the run starts.
    fn label_files(&self, _scenario: &Scenario) -> anyhow::Result<Vec<(&'static str, Vec<u8>)>> {
        Ok(Vec::new())
    }

    /// Overrides that a new results folder's scenario is given, for tables that its report needs. Those must be
    /// [aside](tidewarp_model::Table::is_aside). The folder notes the overrides, so one that was made without them stays as it is.
    fn asides(&self, _scenario: &Scenario) -> Vec<String> {
        Vec::new()
    }

    /// Prepares the model's own section of `report.html`, without reading any rows yet.
    fn report(&self, _run: &Run, _options: &Options) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
        Ok(None)
    }

    /// The files that its report may write beside the page. They are removed when the tables change.
    fn report_files(&self) -> &'static [&'static str] {
        &[]
    }

    /// Reasons to doubt any run of a scenario, finished or not. They come before its [`Hooks::warnings`].
    fn caveats(&self, _scenario: &Scenario) -> Vec<String> {
        Vec::new()
    }

    /// Reasons to doubt a finished run, as full sentences. They are printed after it, kept in its summary, and
    /// head its report.
    fn warnings(&self, _scenario: &Scenario, _summary: &Summary) -> Vec<String> {
        Vec::new()
    }

    /// If the model's rules have changed, the overrides that each bring back those of some earlier builds. Where a saved
    /// run does not come out the same again, they are tried in turn.
    fn earlier_rules(&self, _scenario: &Scenario) -> Vec<String> {
        Vec::new()
    }

    /// Whether an earlier build may have made this run in a way that no version or override brings back. If its intact rows
    /// then differ, `verify` says that it cannot tell, and not that they are wrong.
    fn may_be_unrepeatable(&self, _scenario: &Scenario) -> bool {
        false
    }
}

pub struct NoHooks;

impl Hooks for NoHooks {}

/// Asks a scenario's model what it has to say of a run.
#[derive(Clone, Copy)]
pub struct Reviewer<'a> {
    pub models: &'a ModelSet,
    pub scenario: &'a Scenario,
}

impl Reviewer<'_> {
    pub fn add_warnings(self, mut summary: Summary) -> Summary {
        let hooks = self.models.hooks(self.scenario);
        summary.warnings = hooks.caveats(self.scenario);
        if summary.state == State::Finished {
            summary.warnings.extend(hooks.warnings(self.scenario, &summary));
        }
        summary
    }
}
