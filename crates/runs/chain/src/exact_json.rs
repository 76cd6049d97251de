//! Reads JSON whose floats must come back bit for bit, since a resumed chain makes its runs from them.
//!
//! `serde_json` may be out in the last digit. Its feature `float_roundtrip` would mend that everywhere, and so would change
//! how the projects in earlier runs' scenarios are read.

use std::collections::BTreeMap;

use serde::de::{Deserialize, Deserializer, Error};
use serde_json::value::RawValue;
use serde_json::{Value, from_str};

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
    exact(&Box::<RawValue>::deserialize(deserializer)?).map_err(D::Error::custom)
}

fn exact(raw: &RawValue) -> serde_json::Result<Value> {
    let text = raw.get();
    // This also refuses what is nested too deeply.
    match from_str(text)? {
        Value::Array(_) => from_str::<Vec<&RawValue>>(text)?.into_iter().map(exact).collect(),
        Value::Object(_) => {
            let entries = from_str::<BTreeMap<String, &RawValue>>(text)?.into_iter();
            entries.map(|(key, raw)| Ok((key, exact(raw)?))).collect()
        }
        Value::Number(number) if number.is_f64() => {
            text.parse::<f64>().map(Value::from).map_err(Error::custom)
        }
        value => Ok(value),
    }
}
