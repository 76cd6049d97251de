//! The rules of the road as earlier builds had them. Their runs do not say which, so whoever must drive one again tries each.

use tidewarp_model::{Scenario, ScenarioError, Setting};

/// Each is named for what it added to the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    First = 1,
    /// With the table of that name, and a project's cut holds up the trips that park too. On an imported network, trips
    /// before the start are left out, and an incident's circle covers added links and knows more systems of degrees.
    IncidentWaits,
    PlacesGivenBack,
    HeadwaysRepaid,
}

impl Edition {
    const ALL: [Self; 4] = [Self::First, Self::IncidentWaits, Self::PlacesGivenBack, Self::HeadwaysRepaid];

    pub(crate) fn read(setting: Setting) -> Result<Self, ScenarioError> {
        Ok(Self::ALL[setting.or(Self::ALL.len()).integer(1..=Self::ALL.len())? - 1])
    }

    /// The overrides with which a scenario may give other results, as it did under earlier builds. The latest is first.
    /// Whether its network was read otherwise at first is for the network to say.
    pub fn earlier_ones(scenario: &Scenario, was_read_otherwise: bool) -> Vec<String> {
        let Ok(root) = scenario.root() else { return Vec::new() };
        let has = |setting: Setting| setting.optional().is_some();
        let is_sample = has(root.get("network").get("sample"));
        let has_incident_waits = has(root.get("incident")) && has(root.get("output").get("delays"));
        let editions = [
            (Self::PlacesGivenBack, is_sample),
            (Self::IncidentWaits, is_sample),
            (Self::First, was_read_otherwise || has_incident_waits || has(root.get("project"))),
        ];
        let differing =
            editions.into_iter().filter(|&(_, differs)| differs && !has(root.get("queues").get("edition")));
        differing.map(|(edition, _)| format!("queues.edition={}", edition as u8)).collect()
    }
}
