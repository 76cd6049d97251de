//! What `status` says of a study or a comparison.

use anyhow::Result;
use serde_json::{Map, Value};
use tidewarp::{ChainStatus, Folder};

use crate::Purpose;
use crate::calibration::CalibrationRecord;
use crate::comparison::ComparisonRecord;
use crate::study::{StudyRecord, percent};

impl Purpose {
    /// A comparison has no record until its end.
    pub fn status(&self, folder: &Folder) -> Result<ChainStatus> {
        let (noun, name) = match self {
            Self::Study(_) => ("study", StudyRecord::NAME),
            Self::Comparison(_) => ("comparison", ComparisonRecord::NAME),
            Self::Calibration(_) => ("calibration", CalibrationRecord::NAME),
        };
        folder.read(name)?.map(|bytes| folder.check_as_written(name.as_ref(), &bytes)).transpose()?;
        let mut fields: Map<String, Value> = folder.read_json(name)?.unwrap_or_default();
        fields.retain(|name, _| name != "history" && name != "counts");
        let record = Value::Object(fields.clone());
        let number = |pointer| record.pointer(pointer)?.as_f64();
        let gap = || {
            let outcome = if record["converged"] == true { "converged" } else { "not converged" };
            Some(format!(
                "{}, against a goal of {}: {outcome}",
                percent(number("/gap")?),
                percent(number("/goal")?)
            ))
        };
        let effect = || {
            let [low, high] = ["/vehicle_hours_saved/low", "/vehicle_hours_saved/high"].map(number);
            Some(format!("{}; {:.1} to {:.1} vehicle-hours saved", record["effect"].as_str()?, low?, high?))
        };
        let figures = [
            ("iterations", number("/iterations").map(|count| count.to_string())),
            ("gap", gap()),
            ("effect", effect()),
        ];
        let warnings = record["warnings"].as_array().into_iter().flatten();
        let lines =
            figures.into_iter().chain(warnings.map(|text| ("warning", text.as_str().map(String::from))));
        Ok(ChainStatus {
            noun,
            lines: lines.filter_map(|(label, text)| Some((label, text?))).collect(),
            fields,
        })
    }
}
