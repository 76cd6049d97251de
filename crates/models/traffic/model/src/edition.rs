//! The versions of the rules of the road.

use tidewarp_model::{ModelVersion, Scenario, ScenarioError, Setting};

/// Each is named for what it added to the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    Original,
    /// With rules for samples, and a project leaves alone how origins merge. Imported trips no longer park on their last link.
    First,
    /// With the table of that name, and a project's cut holds up the trips that park too. On an imported network, trips
    /// before the start are left out, and an incident's circle covers added links and knows more systems of degrees.
    IncidentWaits,
    PlacesGivenBack,
    HeadwaysRepaid,
    /// With the corrections that `docs/reference/formats.md` lists.
    Corrections,
    /// With those that it lists next.
    Refinements,
}

impl Edition {
    const ALL: [Self; 7] = [
        Self::Original,
        Self::First,
        Self::IncidentWaits,
        Self::PlacesGivenBack,
        Self::HeadwaysRepaid,
        Self::Corrections,
        Self::Refinements,
    ];

    /// The last that runs did not note.
    const LAST_UNNOTED: Self = Self::HeadwaysRepaid;

    /// For [`tidewarp_model::Model::version`].
    pub fn number_for(scenario: &Scenario) -> Result<u32, ScenarioError> {
        Ok(Self::read(&scenario.root()?)? as u32)
    }

    pub(crate) fn read(root: &Setting) -> Result<Self, ScenarioError> {
        let known = Self::ALL[0] as u32..=Self::ALL[Self::ALL.len() - 1] as u32;
        let is_original = root.model_version() == ModelVersion::Unnoted
            && root.file("network").is_ok_and(|file| tidewarp_legacy::network::has_original_rules(&file));
        let unnoted = if is_original { Self::Original } else { Self::LAST_UNNOTED };
        let usual = root.model_version().among(known.clone(), unnoted as u32)?;
        let number = root.get("queues").get("edition").or(usual).integer(known.clone())?;
        Ok(Self::ALL[(number - known.start()) as usize])
    }

    /// The overrides with which a scenario may give other results, as it did under earlier builds. The latest is first.
    /// Whether its network was read otherwise at first is for the network to say.
    pub fn earlier_ones(scenario: &Scenario, was_read_otherwise: bool) -> Vec<String> {
        let (ModelVersion::Unnoted, Ok(root)) = (scenario.model_version, scenario.root()) else {
            return Vec::new();
        };
        let has = |setting: Setting| setting.optional().is_some();
        let is_sample = has(root.get("network").get("sample"));
        let has_incident_waits = has(root.get("incident")) && has(root.get("output").get("delays"));
        let editions = [
            (Self::PlacesGivenBack, is_sample),
            (Self::IncidentWaits, is_sample),
            (Self::First, was_read_otherwise || has_incident_waits || has(root.get("project"))),
            (Self::Original, has(root.get("project"))),
        ];
        let is_known = has(root.get("queues").get("edition")) || Self::read(&root) == Ok(Self::Original);
        let differing = editions.into_iter().filter(|&(_, differs)| differs && !is_known);
        differing.map(|(edition, _)| format!("queues.edition={}", edition as u8)).collect()
    }
}
