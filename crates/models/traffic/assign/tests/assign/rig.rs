//! Carries out a study's runs on a synthetic city.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_assign::{
    Admission, ChoosingLoading, Contraction, Cordon, FinishedRun, FirstPlans, Jams, Loading, Reader,
    Replanning, Runner, Strain, Stretch,
};
use tidewarp_model::{EarlierRun, EarlierRuns, Model, Scenario, Table};
use tidewarp_rows::{AttachedRuns, attachment_key, digest_without_asides, encode_part, read_words};
use tidewarp_traffic::{City, choice_tables};

/// A congested town of 12,000 trips, with a closure.
pub fn town(overrides: &[&str]) -> Scenario {
    let smaller = [
        "city.intersections=1600",
        "demand.trips=12000",
        "demand.hotspot.0.radius=0.02",
        "incident.0.capacity=0",
        "incident.0.radius=0.06",
    ];
    Scenario::new(
        "small.toml",
        include_str!("../../../../../../scenarios/small.toml"),
        &[&smaller, overrides].concat(),
    )
    .unwrap()
}

/// Each table of each run, as one part; and whether its runs do without shortcuts, as under `verify`.
#[derive(Clone, Default)]
pub struct Memory(BTreeMap<String, Bytes>, bool);

impl Memory {
    pub fn without_shortcuts(&self) -> Self {
        Self(self.0.clone(), true)
    }

    pub fn runs(&self) -> EarlierRuns {
        EarlierRuns(Some(Arc::new(AttachedRuns::new(self.0.clone()))))
    }

    pub fn model<M: Model>(&self, scenario: &Scenario) -> M {
        M::from_scenario(&Scenario { earlier_runs: self.runs(), ..scenario.clone() }).unwrap()
    }

    /// The intersections that have a row in one of the tables of choice, whose last figure is not 0.
    pub fn forks_in(&self, run: &str, table: usize) -> BTreeSet<u64> {
        let table = &choice_tables()[table];
        let words = read_words(table, self.0[&attachment_key(run, &table.name, 0)].clone()).unwrap();
        words.chunks(table.width()).filter(|row| row.last() > Some(&0)).map(|row| row[1]).collect()
    }

    pub fn forget(&mut self, run: &FinishedRun) {
        self.0.retain(|key, _| key.split('/').next() != Some(&run.id));
    }

    /// The runs that it has not forgotten.
    pub fn held(&self) -> BTreeSet<String> {
        self.0.keys().filter_map(|key| key.split('/').next()).map(String::from).collect()
    }

    fn run_as<M: Model>(&mut self, name: &str, scenario: &Scenario) -> Option<FinishedRun> {
        let mut model: M = M::accepts(scenario).then(|| self.model(scenario))?;
        if !self.1 {
            model.allow_shortcuts();
        }
        let (spec, (outcome, rows)) = (model.spec(), tidewarp_sequential::run(&model).unwrap());
        let mut digests = Vec::new();
        for (table, words) in spec.tables.iter().zip(rows) {
            let part = encode_part(table, &words).unwrap();
            self.0.insert(attachment_key(name, &table.name, 0), part.parquet);
            digests.push(part.digest);
        }
        let digest = format!("{:016x}", digest_without_asides(&spec.tables, &digests));
        let totals = spec.totals.into_iter().map(|total| total.name).zip(outcome.totals).collect();
        Some(FinishedRun { id: name.into(), digest, totals })
    }
}

impl Runner for Memory {
    fn has_finished(&self, name: &str) -> bool {
        self.0.keys().any(|key| key.split('/').next() == Some(name))
    }

    fn run(&mut self, name: &str, scenario: Scenario, _: &[&FinishedRun]) -> anyhow::Result<FinishedRun> {
        let run = self.run_as::<Stretch<City>>(name, &scenario);
        let run = run.or_else(|| self.run_as::<Cordon<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<Jams<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<Strain<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<FirstPlans<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<Contraction<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<Admission<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<ChoosingLoading<City>>(name, &scenario));
        let run = run.or_else(|| self.run_as::<Loading<City>>(name, &scenario));
        Ok(run.or_else(|| self.run_as::<Replanning<City>>(name, &scenario)).unwrap())
    }
}

impl Reader for Memory {
    fn table_of(&mut self, run: &FinishedRun, _: &Table) -> anyhow::Result<EarlierRun> {
        Ok(self.runs().named(&run.id))
    }
}
