//! What each project is worth, and its ratio of benefits to costs.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use tidewarp_report::interval::Interval;

use crate::inputs::{Collector, Inputs, Rules};
use crate::ledger::{Item, Ledger};
use crate::run::{Finding, Run};
use crate::service::Service;

/// Real projects seldom come near this, and costs that were given in thousands or millions pass it.
const DOUBTFUL_RATIO: f64 = 100.0;

pub struct Project<'a> {
    pub name: &'a str,
    pub findings: Vec<(&'a Run<'a>, &'a Finding)>,
    pub ledger: Ledger,
    /// Of each item that is known.
    pub present_values: BTreeMap<Item, f64>,
    pub npv: Option<Interval>,
    pub bcr: Option<Interval>,
    /// By the rules that were not chosen.
    pub other_bcr: Option<Interval>,
    /// Whether a private operator gets the tolls, and not the transport budget.
    has_private_tolls: bool,
    /// Why it has no ratio, and whatever else the user should hear of it.
    pub remarks: Vec<String>,
}

impl<'a> Project<'a> {
    pub fn of(name: &'a str, inputs: &Inputs, runs: &'a [Run<'a>], left_out: &BTreeSet<Item>) -> Self {
        let findings = Vec::from_iter(runs.iter().filter_map(|run| Some((run, run.finding(name)?))));
        let (settings, costs) = (&inputs.settings, inputs.costs.0.get(name));
        let (mut ledger, mut remarks, mut periods) = (Ledger::default(), Vec::new(), Vec::new());
        for (run, Finding { savings, .. }) in &findings {
            match savings {
                Ok(savings) => periods.push((run.row, savings)),
                Err(reason) => {
                    remarks.push(format!("It has no ratio, because of `{}`. {reason}", run.row.name))
                }
            }
        }
        remarks.dedup();
        let has_benefits = remarks.is_empty();
        let service =
            Service { costs: costs.map_or(&[], Vec::as_slice), opening_year: settings.opening_year };
        if has_benefits {
            ledger.add_savings(&periods, &service, settings, left_out);
        }
        match costs {
            Some(_) => remarks.extend(ledger.add_costs(&service, settings)),
            None => remarks.push(format!(
                "It has no ratio, since {} has no row for it.",
                settings.files.costs.display()
            )),
        }
        let is_known = |item: &Item| match item {
            Item::Capital | Item::Maintenance | Item::Residual => costs.is_some(),
            _ => has_benefits && !left_out.contains(item),
        };
        let known = Item::ALL.into_iter().filter(is_known);
        let present_values = known.map(|item| (item, ledger.present_value(item, settings))).collect();
        let has_private_tolls = settings.toll_collector == Some(Collector::Private);
        let mut project = Self {
            name,
            findings,
            ledger,
            present_values,
            npv: None,
            bcr: None,
            other_bcr: None,
            has_private_tolls,
            remarks,
        };
        if has_benefits && costs.is_some() {
            project.judge(inputs);
        }
        project
    }

    fn judge(&mut self, inputs: &Inputs) {
        let (settings, rules) = (&inputs.settings, inputs.settings.rules());
        let (mean, [below, above]) = (self.present_values.values().sum::<f64>(), self.ledger.margins);
        let npv = Interval { mean, low: mean - below, high: mean + above };
        // Whatever is not below the line is above it, so the benefits are the net value plus the cost.
        let ratio = |rules| {
            let cost = Some(self.denominator(rules)).filter(|&cost| cost > 0.0)?;
            let residual = if settings.counts_residual(rules) { self.ledger.residual } else { 0.0 };
            let more = residual - self.present_values[&Item::Residual];
            let [mean, low, high] = [npv.mean, npv.low, npv.high].map(|net| 1.0 + (net + more) / cost);
            Some(Interval { mean, low, high })
        };
        let (bcr, other_bcr) = (ratio(rules), ratio(rules.other()));
        let differ = self.denominator(rules) != self.denominator(rules.other())
            || self.ledger.residual > 0.0 && !settings.counts_residual(Rules::Tag);
        let is_open = settings.stated_rules.is_none() && differ;
        let is_unsettled = self.findings.iter().any(|(_, it)| it.judgement.settled == Some(false));
        let remarks = [
            bcr.is_none().then(|| match rules {
                Rules::Usdot => "It has no ratio, since it has no capital cost. Judge it by its net present value.".into(),
                Rules::Tag => "It has no ratio, since it has no cost beyond its revenue. Judge it by its net present value.".into(),
            }),
            bcr.filter(|it| it.mean.abs() > DOUBTFUL_RATIO).map(|_| {
                format!("Its ratio is too large to be likely. Costs are in whole {}, not thousands or millions.", settings.currency)
            }),
            is_open.then(|| "Its ratio is by US DOT's rule, and TAG's gives another. Set `rules` to \"usdot\" or \"tag\".".into()),
            (rules == Rules::Tag && settings.toll_collector.is_none() && self.cost_of(&[Item::Revenue]) != 0.0).then(|| {
                "Its change in tolls is set against its costs, as if the public budget got them. Set `toll_collector` to \"public\" or \"private\".".into()
            }),
            is_unsettled.then(|| "Its saving had not settled, so more iterations could still move the ratio.".into()),
        ];
        self.remarks.extend(remarks.into_iter().flatten());
        (self.npv, self.bcr, self.other_bcr) = (Some(npv), bcr, other_bcr);
    }

    /// US DOT divides by the capital alone, and TAG by all that the transport budget bears.
    pub fn denominator(&self, rules: Rules) -> f64 {
        self.cost_of(match rules {
            Rules::Usdot => &[Item::Capital],
            Rules::Tag if self.has_private_tolls => &[Item::Capital, Item::Maintenance],
            Rules::Tag => &[Item::Capital, Item::Maintenance, Item::Revenue],
        })
    }

    /// Capital and maintenance, if they were given.
    pub fn cost(&self) -> Option<f64> {
        self.present_values
            .contains_key(&Item::Capital)
            .then(|| self.cost_of(&[Item::Capital, Item::Maintenance]))
    }

    fn cost_of(&self, items: &[Item]) -> f64 {
        items.iter().filter_map(|item| self.present_values.get(item)).fold(0.0, |cost, gain| cost - gain)
    }

    /// Whether the interval of what traffic gains includes zero, so that the model cannot tell it from none.
    pub fn has_no_clear_benefit(&self) -> bool {
        let (gain, [below, above]) = (
            -self.cost_of(&[Item::Time, Item::Running, Item::Crashes, Item::Emissions]),
            self.ledger.margins,
        );
        self.npv.is_some() && (-above..=below).contains(&gain)
    }

    /// By ratio, and then by net present value. A gain that costs nothing is better than any ratio.
    pub fn best_first(&self, other: &Self) -> Ordering {
        let key = |it: &Self| {
            let npv = it.npv.map_or(f64::MIN, |npv| npv.mean);
            [it.bcr.map_or(if npv > 0.0 { f64::MAX } else { f64::MIN }, |bcr| bcr.mean), npv]
        };
        key(other).partial_cmp(&key(self)).unwrap_or(Ordering::Equal)
    }
}
