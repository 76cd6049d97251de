//! What the oracle makes of a scenario, kept so that any prefix of it can be looked up.

use tidewarp_model::{Model, ModelSpec, Time};
use tidewarp_sequential::{Fault, Oracle, Outcome, Sequential};

pub struct Truth {
    pub spec: ModelSpec,
    /// For each table.
    rows: Vec<Vec<u64>>,
    /// At the start, and after each tick that has events.
    steps: Vec<Outcome>,
    /// The run ends here, if the model fails.
    pub fault: Option<Fault>,
}

impl Truth {
    pub fn of<M: Model>(model: &M) -> Self {
        let mut oracle = Oracle::new(model).expect("the simulator's models start without a fault");
        let mut steps = vec![oracle.outcome().clone()];
        let fault = loop {
            let more = oracle.advance(1);
            steps.extend(more.is_ok().then(|| oracle.outcome().clone()));
            if more != Ok(true) {
                break more.err();
            }
        };
        Self { spec: model.spec(), rows: oracle.rows().to_vec(), steps, fault }
    }

    pub fn outcome_at(&self, gvt: Time) -> &Outcome {
        &self.steps[self.steps.partition_point(|step| step.gvt <= gvt) - 1]
    }

    /// As words, one row after another.
    pub fn rows_before(&self, table: usize, gvt: Time) -> &[u64] {
        let (rows, width) = (&self.rows[table], self.spec.tables[table].width());
        &rows[..width * rows.chunks_exact(width).take_while(|row| row[0] < gvt).count()]
    }
}
