//! Whether a project changes the trips that are made. `docs/guide/induced-traffic.md` is the user's guide.

mod responder;
pub mod surplus;
pub mod zones;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
pub use responder::Responder;
use serde::{Deserialize, Serialize};
use tidewarp::{Folder, Scenario, note};
use tidewarp_assign::{CutOff, Elasticity, check_ways};
use tidewarp_import::{Imported, OtherDemand, Provenance, SavedTables, TripChanges};
use tidewarp_traffic::Network;

use crate::project::{Project, as_override};
use crate::terms::Terms;

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Demand {
    #[default]
    Fixed,
    Elastic(Elasticity),
    /// Those of the projects that have any. The others' demand is fixed.
    Given(Vec<Arc<OwnTrips>>),
}

/// A project's own table of demand, against the study's.
#[derive(Serialize, Deserialize)]
pub struct OwnTrips {
    project: String,
    file: String,
    warnings: Vec<String>,
    #[serde(with = "packed")]
    changes: TripChanges,
}

/// A chain's record holds them, and is written again and again. As plain JSON they would take twenty times the room.
mod packed {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use serde::{Deserialize, Deserializer, Serializer, de, ser};
    use tidewarp_import::TripChanges;

    pub fn serialize<S: Serializer>(changes: &TripChanges, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&BASE64_STANDARD.encode(postcard::to_stdvec(changes).map_err(ser::Error::custom)?))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<TripChanges, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(from)?).map_err(de::Error::custom)?;
        postcard::from_bytes(&bytes).map_err(de::Error::custom)
    }
}

/// What a verdict says of it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub enum Assumption {
    #[default]
    Fixed,
    Elastic {
        elasticity: f64,
        period_minutes: u64,
    },
    Given {
        file: String,
        added: u64,
        dropped: u64,
        /// Those of the added trips that have no way in the base.
        connected: u64,
    },
}

impl Demand {
    pub fn is_fixed(&self) -> bool {
        matches!(self, Self::Fixed)
    }

    /// With its place among the projects that have any.
    fn own_trips(&self, project: &Project) -> Option<(usize, &Arc<OwnTrips>)> {
        let Self::Given(all) = self else { return None };
        all.iter().enumerate().find(|(_, own)| own.project == project.name)
    }

    pub(crate) fn assumed_for(&self, project: &Project) -> Assumption {
        match (self, self.own_trips(project)) {
            (&Self::Elastic(Elasticity { power, period_ms }), _) => {
                Assumption::Elastic { elasticity: power, period_minutes: period_ms / 60_000 }
            }
            (_, Some((_, own))) => Assumption::Given {
                file: own.file.clone(),
                added: own.added(false),
                dropped: own.changes.dropped.len() as u64,
                connected: own.added(true),
            },
            (_, None) => Assumption::Fixed,
        }
    }

    pub(crate) fn warnings_for(&self, project: &Project) -> &[String] {
        self.own_trips(project).map_or(&[], |(_, own)| &own.warnings)
    }
}

impl OwnTrips {
    /// The table has all the project's trips, so it takes the place of any that the project would connect.
    pub fn read(
        path: &Path,
        base: Option<&Path>,
        project: &mut Project,
        terms: &Terms,
        scenario: &Scenario,
    ) -> Result<Self> {
        ensure!(
            Imported::accepts(scenario),
            "--project-demand needs an imported network, since a generated city has no zones; use --elasticity"
        );
        ensure!(
            Provenance::of(scenario)?.sample == 1.0 && !terms.has_clones,
            "--project-demand is matched to all the study's trips, and this comparison has only a sample of them; \
             leave out --sample-only, or import the whole table"
        );
        let saved = Folder::at(&terms.study_folder).read(SavedTables::FILE)?;
        let OtherDemand { mut changes, reading, warnings, unrouted, common_factor } =
            OtherDemand::read(path, base, saved.as_deref(), scenario)?;
        if let Some((class, factor)) = common_factor {
            bail!(
                "{}: nearly every pair of zones has {:.1}% of the study's trips of `{class}`, so the table seems to be at another \
                 scale, or of another year. Give your model's table with no project as --base-demand. If the project itself \
                 makes that change, give the table that was imported",
                path.display(),
                100.0 * factor
            );
        }
        let wanted = changes.added.iter().map(|it| u64::from(it.trips)).sum::<u64>();
        let (mut with_project, file) = (scenario.clone(), path.display().to_string());
        with_project.overrides.push(as_override(&project.changes)?);
        check_ways(&with_project, &mut changes).map_err(|error| match error.is::<CutOff>() {
            true => error.context(format!("{file} drops trips whose loss cannot be told")),
            false => error,
        })?;
        let name = path.file_name().context("the table has no name")?.to_string_lossy().into();
        let mut own = Self { project: project.name.clone(), file: name, warnings, changes };
        project.connected_trips = 0;
        if let connected @ 1.. = own.added(true) {
            own.warnings.push(crate::verdict_words::new_trips_warning(connected));
        }
        let (name, added, dropped) = (&own.file, own.added(false), own.changes.dropped.len());
        if wanted - added > unrouted.saturating_sub(own.added(true)) {
            own.warnings.push(format!(
                "{} trips of {name} have no way even with the project, and are left out. Check that its links run both ways.",
                wanted - added
            ));
        }
        reading.iter().for_each(|line| note(format_args!("read: {line}")));
        note(format_args!("{file} adds {added} trips to the study's, and drops {dropped}"));
        Ok(own)
    }

    fn added(&self, only_connected: bool) -> u64 {
        let counted = self.changes.added.iter().filter(|it| it.are_connected || !only_connected);
        counted.map(|it| u64::from(it.trips)).sum()
    }
}
