//! What a scenario says of where its roads and trips came from. It bears on how results must be read.

use tidewarp_model::{Scenario, ScenarioError, Setting};

use crate::caveats::Caveats;

#[derive(Clone, Debug, PartialEq)]
pub struct Provenance {
    /// The share of the real trips that is simulated.
    pub sample: f64,
    /// If a list of sampled trips was expanded, how many trips each of its own became. Otherwise 1.
    pub copies: f64,
    /// What its tables of demand were multiplied by, as a project's own must be too.
    pub demand_scale: f64,
    /// The other arguments by which they were read.
    pub demand_options: Vec<String>,
    /// Whether a gravity model invented the trips.
    pub made_up: bool,
    /// Whether the files gave lengths in miles or feet, so that reports open in miles.
    pub in_miles: bool,
    /// That of tolls, if the files named it.
    pub currency: Option<String>,
    /// The digest of the import's `listed_trips.csv`, if it wrote one.
    pub listed_trips: Option<String>,
    pub caveats: Caveats,
}

impl Default for Provenance {
    fn default() -> Self {
        Self {
            sample: 1.0,
            copies: 1.0,
            demand_scale: 1.0,
            demand_options: Vec::new(),
            made_up: false,
            in_miles: false,
            currency: None,
            listed_trips: None,
            caveats: Caveats::default(),
        }
    }
}

impl Provenance {
    pub fn of(scenario: &Scenario) -> Result<Self, ScenarioError> {
        Self::read(&scenario.root()?)
    }

    pub(crate) fn read(root: &Setting) -> Result<Self, ScenarioError> {
        let network = root.get("network");
        Ok(Self {
            sample: network.get("sample").or(1.0).number(0.0001..=1.0)?,
            copies: network.get("copies").or(1.0).number(1.0..=f64::MAX)?,
            demand_scale: network.get("demand_scale").or(1.0).number(0.0..=f64::MAX)?,
            demand_options: network
                .get("demand_options")
                .list()?
                .iter()
                .map(Setting::text)
                .collect::<Result<_, _>>()?,
            made_up: network.get("made_up_demand").or(false).flag()?,
            in_miles: network.get("in_miles").or(false).flag()?,
            currency: network.get("currency").optional().map(|name| name.text()).transpose()?,
            listed_trips: network.get("listed_trips").optional().map(|digest| digest.text()).transpose()?,
            caveats: Caveats::read(root)?,
        })
    }

    /// The real vehicles that each simulated one stands for.
    pub fn expansion(&self) -> f64 {
        1.0 / self.sample
    }

    pub fn warnings(&self) -> Vec<String> {
        let made_up =
            "The demand is made up by a gravity model, so these results say nothing of real traffic.";
        let [percent, factor] = [100.0 * self.sample, self.expansion()].map(|number| number as f32);
        let sampled = format!(
            "The trips are a {percent}% sample, so reports, maps and the results of studies are scaled up by {factor}. \
             A run's own tables and summary count simulated vehicles."
        );
        let copied = format!(
            "The trips are copies of a sample, {} of each, so they come in clumps. The hours of all the real trips hang on which \
             were sampled, so a finished study gives a range of them, and a verdict's interval is wider.",
            self.copies
        );
        self.made_up
            .then(|| made_up.into())
            .into_iter()
            .chain((self.sample < 1.0).then_some(sampled))
            .chain((self.copies > 1.0).then_some(copied))
            .chain(self.caveats.warnings())
            .collect()
    }

    /// The name and contents of a file for a results folder, so that programs need not read the scenario.
    pub fn file(&self) -> (&'static str, Vec<u8>) {
        let json = serde_json::json!({ "expansion": self.expansion(), "made_up": self.made_up });
        ("demand.json", format!("{json}\n").into_bytes())
    }

    /// The lines of a scenario's `[network]`, for whatever differs from the defaults.
    pub(crate) fn settings(&self) -> String {
        let sample = format!(
            "sample = {:?}  # the model allows for it, and reports divide their totals by it\n",
            self.sample
        );
        let copies = format!(
            "copies = {:?}  # of each sampled trip, which widens a verdict's interval\n",
            self.copies
        );
        let scale = format!(
            "demand_scale = {:?}  # the trips have it already, and a project's own table gets it too\n",
            self.demand_scale
        );
        let options = format!(
            "demand_options = {}  # a project's own table is read by them too\n",
            serde_json::json!(self.demand_options)
        );
        let lines = [
            (!self.demand_options.is_empty(), options.as_str()),
            (self.demand_scale != 1.0, scale.as_str()),
            (self.sample < 1.0, sample.as_str()),
            (self.copies > 1.0, copies.as_str()),
            (self.made_up, "made_up_demand = true\n"),
            (self.in_miles, "in_miles = true  # the unit that reports open in\n"),
        ];
        let currency = self.currency.as_ref().map(|name| format!("currency = {}\n", serde_json::json!(name)));
        let listed = self
            .listed_trips
            .as_ref()
            .map(|digest| format!("listed_trips = {digest:?}  # the digest of that file\n"));
        lines
            .into_iter()
            .filter_map(|(differs, line)| differs.then_some(line))
            .chain(currency.as_deref())
            .chain(listed.as_deref())
            .collect()
    }
}
