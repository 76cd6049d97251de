//! For `#[serde(with)]` on a struct whose fields all have defaults, and none of which bears on results.
//!
//! A field that this build does not know is dropped, and one whose value it does not know takes its default. So a
//! setting, or one of its choices, can be withdrawn without making earlier results unreadable.

use bytes::Bytes;
use ciborium::Value;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A binary encoding gets the value as nested CBOR, since postcard could not say what its fields are.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        return value.serialize(serializer);
    }
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).map_err(S::Error::custom)?;
    serializer.serialize_bytes(&bytes)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    let value = if deserializer.is_human_readable() {
        Value::deserialize(deserializer)?
    } else {
        ciborium::from_reader(&*Bytes::deserialize(deserializer)?).unwrap_or(Value::Null)
    };
    let mut fields = value.into_map().unwrap_or_default();
    fields.retain(|field| Value::Map(vec![field.clone()]).deserialized::<T>().is_ok());
    Value::Map(fields).deserialized().map_err(D::Error::custom)
}
