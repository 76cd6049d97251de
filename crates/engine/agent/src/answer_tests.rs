//! What an agent refuses to tell its clients.

use std::time::Duration;

use tidewarp_catalog::Standing;
use tidewarp_checkpoint::{DiskSummary, Share};
use tidewarp_coordinator::{Census, NoAnswer, Record};
use tidewarp_fixtures::{HISTORY, config, entry, epoch, manifest};

use crate::{Agent, Saved};

#[test]
fn nothing_is_told_from_a_record_that_has_come_from_a_backup() {
    let recent = vec![(1, entry(&manifest(2, 50), Standing::Current).into())];
    let mut record = Record { epoch: epoch(2), census: Census::Complete, recent, ..Record::default() };

    let shares = vec![Share::of(&manifest(5, 70), &"a".into())];
    let agent = Agent::new(
        config(),
        Saved { runs: DiskSummary { epoch: epoch(5), shares, ..Default::default() }, ..Saved::default() },
        Duration::ZERO,
    );
    assert_eq!(agent.published(&record, HISTORY.run), Err(NoAnswer::DiskAhead));
    record.recent.clear();
    assert_eq!(agent.all_published(&record), Err(NoAnswer::CensusUnderWay));
}

#[test]
fn a_copy_answers_for_what_the_record_leaves_out_only_from_a_position_that_has_it() {
    let record = Record { epoch: epoch(2), census: Census::Complete, floor: 7, ..Record::default() };
    let answers = |(lineage, revision)| {
        let mut saved = Saved::default();
        saved.catalog.catalog.merge(&entry(&manifest(2, 50), Standing::Current).into());
        saved.catalog.position = Some(tidewarp_catalog::Position {
            lineage: tidewarp_checkpoint::Lineage(lineage),
            revision,
            term: 1,
        });
        let agent = Agent::new(config(), saved, Duration::ZERO);
        (agent.published(&record, HISTORY.run).is_ok(), agent.all_published(&record).is_ok())
    };
    assert_eq!([(1, 7), (1, 6), (2, 7)].map(answers), [(true, true), (false, false), (false, false)]);
}
