//! What processes send each other, and what a client submits.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewarp_checkpoint::Settings;
use tidewarp_coordinator::Record;
use tidewarp_format::SUBMISSION;
use tidewarp_messages::encode;
use tidewarp_model::Scenario;
use tidewarp_register::supervisor::{Supervisor, VoterSet};

/// Zeros are a valid postcard value of nearly any type, and leading bytes choose among its variants. So these
/// samples keep up with the types by themselves.
pub fn blanks<T: Serialize + DeserializeOwned>() -> Vec<Vec<u8>> {
    let headers = (0..12).flat_map(|outer| (0..12).map(move |inner| [outer, 0, inner]));
    let values =
        headers.filter_map(|header| postcard::from_bytes::<T>(&[&header[..], &[0; 2000]].concat()).ok());
    values.map(|value| encode(&value)).collect::<BTreeSet<_>>().into_iter().collect()
}

/// Whatever is accepted must mean the same when it is passed on.
pub fn round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
    let Ok(value) = postcard::from_bytes::<T>(input) else { return false };
    let bytes = encode(&value);
    assert_eq!(encode(&postcard::from_bytes::<T>(&bytes).expect("what we encode decodes")), bytes);
    true
}

pub fn records() -> Vec<Vec<u8>> {
    let sample =
        |blank: Vec<u8>| postcard::from_bytes::<Record>(&blank).expect("a blank decodes").encode().into();
    blanks::<Record>().into_iter().map(sample).collect()
}

pub fn record(input: &[u8]) -> bool {
    let Ok(record) = Record::decode(input) else { return false };
    assert_eq!(Record::decode(&record.encode()), Ok(record));
    true
}

/// No report may make a supervisor name a host that does not exist.
pub fn supervisor_report(input: &[u8]) -> bool {
    const HOSTS: usize = 3;
    let Ok(report) = postcard::from_bytes(input) else { return false };
    let mut supervisor = Supervisor::new(Duration::ZERO, 0, HOSTS, VoterSet::first(HOSTS), 0);
    supervisor.handle_report(Duration::ZERO, report);
    (0..3).for_each(|second| supervisor.handle_tick(Duration::from_secs(second)));
    assert!(supervisor.voter_set().fits(HOSTS));
    true
}

pub fn submissions() -> Vec<Vec<u8>> {
    let submission =
        (Scenario::default(), Settings { workers: Some(4), step: Some(9), ..Settings::default() });
    vec![SUBMISSION.encode(&submission), serde_json::to_vec(&submission).expect("a submission is plain data")]
}

pub fn submission(input: &[u8]) -> bool {
    let submission = serde_json::from_slice(input).ok().or_else(|| SUBMISSION.decode(input).ok());
    submission.is_some_and(|(_, settings): (Scenario, Settings)| settings.check().is_ok())
}
