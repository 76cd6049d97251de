//! `demand.bin`: an import's tables before they were rounded, and how they were read.

use std::io;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_model::{Scenario, ScenarioError};
use xxhash_rust::xxh3::xxh3_64;

use crate::compiled::Compiled;
use crate::demand::{Demand, Period};
use crate::formats::demand_tables::DemandFile;
use crate::network::FILE_KEY;
use crate::notes::{Readings, file_name};
use crate::od_table::Cells;
use crate::options::{Format, Options, ZoneColumn};
use crate::provenance::Provenance;

/// Its last character is the version.
const MAGIC: &[u8] = b"TWDEMAND1";

/// All that says how tables are read, besides the tables themselves.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    pub files: Vec<DemandFile>,
    pub scale: Option<f64>,
    pub period: Option<Period>,
    /// The other arguments.
    pub options: Vec<String>,
    pub assumes_morning: bool,
    pub is_tntp: bool,
    pub takes_nodes_for_zones: bool,
}

impl Terms {
    /// As far as a scenario tells them.
    pub fn noted_in(Provenance { demand_scale, demand_options, .. }: Provenance) -> Self {
        Self { scale: Some(demand_scale), options: demand_options, ..Self::default() }
    }
}

/// The file lies beside the compiled network, and in its study, but travels with no run. It has the magic, the checksum of the
/// rest, that of the network which has all the trips, the terms as JSON, and the cells.
pub struct SavedTables;

impl SavedTables {
    pub const FILE: &str = "demand.bin";

    /// `None` unless the demand is that of tables.
    pub(crate) fn pack(
        network: &Bytes,
        demand: &Demand,
        read: &Readings,
        options: &Options,
    ) -> Option<Vec<u8>> {
        let network = Compiled::open(network.clone()).ok().filter(|_| !demand.cells.is_empty())?;
        // Of a path, only its name matters, and whether two tables have the same.
        let unplaced = |file: &DemandFile| {
            let first = read.files.iter().take_while(|other| other.path != file.path).count();
            DemandFile { path: format!("{first}/{}", file_name(&file.path)).into(), ..file.clone() }
        };
        let terms = Terms {
            files: read.files.iter().map(unplaced).collect(),
            scale: options.demand_scale,
            period: options.period,
            options: options.of_tables(),
            assumes_morning: read.assumes_morning,
            is_tntp: options.format == Format::Tntp,
            takes_nodes_for_zones: options.zones == Some(ZoneColumn::ZoneId),
        };
        let terms = serde_json::to_string(&terms).expect("every key and path is text");
        let mut body =
            postcard::to_stdvec(&(network.checksum, terms)).expect("writing to memory cannot fail");
        body.extend(&demand.cells);
        Some([MAGIC, &xxh3_64(&body).to_le_bytes(), &body].concat())
    }

    /// `None` if the file is damaged, or is that of another import.
    pub(super) fn unpack(bytes: &[u8], network: &Compiled) -> Option<(Terms, Cells)> {
        let (checksum, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let body = Some(body).filter(|body| xxh3_64(body) == u64::from_le_bytes(*checksum))?;
        let (checksum, terms, cells): (u64, &str, Cells) = postcard::from_bytes(body).ok()?;
        Some((serde_json::from_str(terms).ok()?, cells)).filter(|_| checksum == network.checksum)
    }

    /// The contents of the one beside a scenario's network, if there is one.
    pub fn beside(scenario: &Scenario) -> Result<Option<Vec<u8>>, ScenarioError> {
        let root = scenario.root()?;
        let Some(setting) = root.get("files").get(FILE_KEY).optional() else { return Ok(None) };
        let path =
            Path::new(&scenario.file).with_file_name("").join(setting.text()?).with_file_name(Self::FILE);
        match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read
                .map(Some)
                .map_err(|error| setting.error(format!("cannot read {}: {error}", path.display()))),
        }
    }
}
