//! The runs of a region's [audit](crate::audit).

use anyhow::{Context, Result};

use super::{Equilibrium, Reader, Runner, SAMPLED_TRIPS, with};
use crate::audit::Residuals;
use crate::iteration::FinishedRun;

/// What an audit reads of one case.
struct Driven<'a> {
    plans: &'a FinishedRun,
    region: FinishedRun,
    whole: FinishedRun,
}

impl Equilibrium {
    /// For a project's branch in a region. Drives its last routes and those of its `base` among all the trips of `whole`, which the
    /// region was taken out of. `spent` is told of each run once nothing reads it any more.
    pub fn audit<R: Reader>(
        &self,
        runner: &mut R,
        base: &Self,
        whole: &Self,
        spent: impl Fn(&mut R, &FinishedRun) -> Result<()>,
    ) -> Result<Residuals> {
        let cases = [base.drive_twice(runner, whole, &spent)?, self.drive_twice(runner, whole, &spent)?];
        let one_in = [self.trips, whole.trips - self.trips].map(|trips| (trips / SAMPLED_TRIPS).max(1));
        let [base, project] = cases.each_ref().map(|Driven { plans, region, whole }| {
            format!("{{plans='{}',region='{}',whole='{}'}}", plans.id, region.id, whole.id)
        });
        let keys = format!(
            "audit={{base={base},project={project},plans='{}',own_one_in={},others_one_in={},draw={}}}",
            whole.plans.id, one_in[0], one_in[1], self.seed
        );
        let mut loadings = cases.iter().flat_map(|case| [&case.region, &case.whole]);
        let inputs = loadings.clone().chain(cases.iter().map(|case| case.plans)).chain([&whole.plans]);
        let scenario = self.in_overtime(with(&self.scenario, [keys]));
        let run =
            self.run(runner, &format!("{}-audit", self.last_name()), scenario, &Vec::from_iter(inputs))?;
        let residuals = Residuals::read(&run, &runner.table_of(&run, &Residuals::table())?, one_in)?;
        loadings.try_for_each(|loading| spent(runner, loading))?;
        spent(runner, &run).map(|()| residuals)
    }

    /// That of the first run of an audit of which it is the base.
    pub fn first_audit_name(&self) -> String {
        format!("{}-audit-region", self.last_name())
    }

    /// Nobody has a choice at forks, so both loadings are of just the routes that it last drove.
    fn drive_twice<R: Runner>(
        &self,
        runner: &mut R,
        whole: &Self,
        spent: impl Fn(&mut R, &FinishedRun) -> Result<()>,
    ) -> Result<Driven<'_>> {
        let last = self.own_iterations().last().context("there are no routes to audit")?;
        let drive = |runner: &mut R, search: &Self, name: &str, plans: &FinishedRun| {
            let keys = ["choice={}", "output.tables=[link_stats]"].map(String::from);
            search.run(
                runner,
                name,
                with(&search.judged_loading(plans, last.storage_percent), keys),
                &[plans],
            )
        };
        let region = drive(runner, self, &self.first_audit_name(), &last.plans)?;
        let all = self.among(runner, whole, format!("{}-audit-", self.last_name()))?;
        let whole = drive(runner, &all, &format!("{}loading", all.prefix), &all.plans)?;
        spent(runner, &all.plans).map(|()| Driven { plans: &last.plans, region, whole })
    }
}
