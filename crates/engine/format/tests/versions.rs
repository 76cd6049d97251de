use serde::{Deserialize, Serialize};
use tidewarp_format::{MANIFEST, RECORD, tolerant};

#[test]
fn an_unknown_version_is_refused_by_name() {
    let refusal = |bytes: &[u8]| MANIFEST.decode::<u8>(bytes).unwrap_err().named("X").to_string();
    assert_eq!(MANIFEST.decode(b"tidewarp manifest 1\n\x05"), Ok(5));
    assert_eq!(refusal(b"tidewarp manifest 7\n\x05"), "manifest X is format 7, and this build reads up to 2");
    assert_eq!(refusal(b"\x05"), "manifest X is format 0, and this build needs at least 1");
    assert!(MANIFEST.decode::<u8>(&RECORD.encode(&5)).is_err());
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + serde::de::DeserializeOwned")]
struct Saved<T> {
    #[serde(with = "tolerant")]
    settings: T,
}

#[derive(Serialize, Deserialize)]
struct Earlier {
    kept: u32,
    withdrawn: u32,
    choice: String,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Later {
    added: u32,
    kept: u32,
    choice: Choice,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
enum Choice {
    #[default]
    Remaining,
}

#[test]
fn settings_and_their_choices_come_and_go_within_a_version() {
    let earlier = Saved { settings: Earlier { kept: 3, withdrawn: 4, choice: "Withdrawn".into() } };
    let later = || Ok(Saved { settings: Later { kept: 3, ..Later::default() } });
    assert_eq!(MANIFEST.decode(&MANIFEST.encode(&earlier)), later());
    assert_eq!(MANIFEST.unpack(&MANIFEST.pack(&earlier)), later());
}
