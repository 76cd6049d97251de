//! What `status` says of a study, or of any work that goes on from one.

use anyhow::Result;
use serde_json::{Map, Value};
use tidewarp::{ChainStatus, Folder};

use crate::Purpose;
use crate::ranking::RankingRecord;
use crate::study::percent;
use crate::study_words::{in_range, with_margin};

impl Purpose {
    pub fn status(&self, folder: &Folder) -> Result<ChainStatus> {
        let noun = match self {
            Self::Study(_) => "study",
            Self::Comparison(_) => "comparison",
            Self::Calibration(_) => "calibration",
            Self::Ranking(_) => "ranking",
        };
        let name = self.record_name();
        folder.read(name)?.map(|bytes| folder.check_as_written(name.as_ref(), &bytes)).transpose()?;
        let mut fields: Map<String, Value> = folder.read_json(name)?.unwrap_or_default();
        fields.retain(|name, _| name != "history" && name != "counts");
        for project in fields.get_mut("projects").and_then(Value::as_array_mut).into_iter().flatten() {
            project
                .as_object_mut()
                .into_iter()
                .for_each(|it| it.retain(|name, _| name != "seeds" && name != "changes"));
        }
        let converged = fields.get("converged").cloned();
        fields.entry("settled").or_insert(converged.unwrap_or(false.into()));
        let record = Value::Object(fields.clone());
        let number = |pointer| record.pointer(pointer)?.as_f64();
        let gap = || {
            let outcome = match &record["ending"] {
                _ if record["converged"] == true => "converged",
                ending if ending == "level" => "levelled off",
                _ => "not converged",
            };
            Some(format!(
                "{}, against a goal of {}: {outcome}",
                percent(number("/gap")?),
                percent(number("/goal")?)
            ))
        };
        let hours = || Some(with_margin(number("/vehicle_hours")?, Some(number("/vehicle_hours_margin")?)));
        let range = || Some(in_range([number("/sample_range/0")?, number("/sample_range/1")?]));
        let effect = || {
            let [low, high] = ["/vehicle_hours_saved/low", "/vehicle_hours_saved/high"].map(number);
            Some(format!("{}; {:.1} to {:.1} vehicle-hours saved", record["effect"].as_str()?, low?, high?))
        };
        let ranking = if matches!(self, Self::Ranking(_)) { RankingRecord::of(folder)? } else { None };
        let figures = [
            ("iterations", number("/iterations").map(|count| count.to_string())),
            ("gap", gap()),
            ("hours", range().or_else(hours)),
            ("effect", effect()),
            ("projects", ranking.map(|it| format!("{}\n  {}", it.projects.len(), it.table()))),
            ("rounds", number("/rounds").map(|count| count.to_string())),
        ];
        let warnings = record["warnings"].as_array().into_iter().flatten();
        let lines =
            figures.into_iter().chain(warnings.map(|text| ("warning", text.as_str().map(String::from))));
        Ok(ChainStatus {
            noun,
            has_figures: record["digest"].is_string() && number("/iterations") != Some(0.0),
            lines: lines.filter_map(|(label, text)| Some((label, text?))).collect(),
            fields,
        })
    }
}
