//! Decodes a scenario's lists, whose items take far more memory than the few bytes in which they can be sent.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::de::{Deserializer, Error, MapAccess, SeqAccess, Visitor};

const MOST_OVERRIDES: usize = 10_000;
const MOST_FILES: usize = 100_000;

pub fn overrides<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    struct Overrides;

    impl<'de> Visitor<'de> for Overrides {
        type Value = Vec<String>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a list of overrides")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            collect("overrides", MOST_OVERRIDES, || items.next_element())
        }
    }

    deserializer.deserialize_seq(Overrides)
}

pub fn files<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, Bytes>, D::Error> {
    struct Files;

    impl<'de> Visitor<'de> for Files {
        type Value = BTreeMap<String, Bytes>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a map of files")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            collect("files", MOST_FILES, || entries.next_entry())
        }
    }

    deserializer.deserialize_map(Files)
}

fn collect<T, C: FromIterator<T>, E: Error>(
    what: &str,
    most: usize,
    mut next: impl FnMut() -> Result<Option<T>, E>,
) -> Result<C, E> {
    let check = |(count, item)| {
        if count < most { item } else { Err(E::custom(format!("a scenario may have at most {most} {what}"))) }
    };
    std::iter::from_fn(|| next().transpose()).enumerate().map(check).collect()
}
