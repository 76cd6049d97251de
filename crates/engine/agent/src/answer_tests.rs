//! What an agent refuses to tell its clients.

use std::time::Duration;

use tidewarp_checkpoint::{DiskSummary, Share};
use tidewarp_coordinator::{Census, NoAnswer, Record, Standing};
use tidewarp_fixtures::{HISTORY, config, epoch, manifest};

use crate::Agent;
use crate::deletion_tests::entry;

#[test]
fn nothing_is_told_from_a_record_that_has_come_from_a_backup() {
    let runs = vec![entry(&manifest(2, 50), Standing::Current)];
    let record = Record { epoch: epoch(2), census: Census::Complete, runs, ..Record::default() };
    let shares = vec![Share::of(&manifest(5, 70), &"a".into())];
    let agent =
        Agent::new(config(), DiskSummary { epoch: epoch(5), shares, ..Default::default() }, Duration::ZERO);
    assert_eq!(agent.published(&record, HISTORY.run), Err(NoAnswer::DiskAhead));
    let without_the_run = Record { runs: Vec::new(), ..record };
    assert_eq!(agent.all_published(&without_the_run), Err(NoAnswer::CensusUnderWay));
}
