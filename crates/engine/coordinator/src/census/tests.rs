use tidewarp_checkpoint::{Manifest, Share};
use tidewarp_fixtures::{FINAL, HISTORY, HOSTS, cancelled, config, epoch, heartbeat, manifest};
use tidewarp_messages::{AgentHeartbeat, Command, HeldManifest, HoldingsUpdate, Refusal, RunHoldings};

use super::*;
use crate::fixtures::Recorder;
use crate::fixtures::entry;
use crate::{Coordinator, NoAnswer};

const NEW: Lineage = Lineage(2);

fn news_of(manifest: &Manifest) -> (AgentHeartbeat, HoldingsUpdate) {
    let held = HeldManifest { summary: manifest.summary(), copysets: 0, own_copysets: BTreeSet::new() };
    let runs = vec![(manifest.run(), RunHoldings { manifests: vec![held], ..Default::default() })];
    (
        heartbeat(),
        HoldingsUpdate {
            since: 0,
            version: 1,
            runs,
            writing: Vec::new(),
            members: Vec::new(),
            tombstones: Default::default(),
        },
    )
}

/// Takes the census after the first few hosts have each told of one manifest.
fn census(mut record: Record, disks: &[Manifest]) -> Record {
    let mut roster = Roster::new(Duration::ZERO, &config(), None);
    for (host, manifest) in HOSTS.into_iter().zip(disks) {
        let (heartbeat, holdings) = news_of(manifest);
        roster.hear(Duration::ZERO, &host.into(), heartbeat, Some(holdings));
    }
    let runs = roster.take_changed_runs();
    take(Duration::from_secs(60), &mut record, &mut roster, runs);
    record
}

fn stopped(epoch: u32, gvt: u64) -> Manifest {
    Manifest { outcome: cancelled(), ..manifest(epoch, gvt) }
}

#[test]
fn a_new_record_takes_the_furthest_checkpoint_and_the_latest_decision() {
    use {Outcome::*, Standing::*};
    let cancelled_finish = Manifest { cancellation: Some("lunch".into()), ..manifest(3, FINAL) };
    let cases = [
        (vec![manifest(5, 30), manifest(2, 50)], (50, Running, CatchingUp)),
        (vec![manifest(2, 50); 3], (50, Running, CatchingUp)),
        (vec![stopped(3, 30), manifest(2, 50)], (50, cancelled(), CatchingUp)),
        (vec![stopped(3, 50), manifest(4, 30)], (50, Running, CatchingUp)),
        (vec![stopped(3, 50), manifest(2, FINAL)], (FINAL, cancelled(), CatchingUp)),
        (vec![stopped(2, 50), manifest(3, FINAL)], (FINAL, Running, CatchingUp)),
        (vec![manifest(2, 50), cancelled_finish], (FINAL, cancelled(), CatchingUp)),
        (vec![manifest(2, FINAL); 2], (FINAL, Finished, Current)),
    ];
    for (disks, expected) in cases {
        let [entry] = &census(Record::new(NEW), &disks).runs[..] else { panic!("there is one run") };
        assert_eq!((entry.gvt, entry.outcome.clone(), entry.standing), expected);
    }
}

#[test]
fn a_run_from_another_cluster_does_not_take_the_id_of_one_that_was_saved_here() {
    let (mut own, mut stray) =
        (manifest(2, FINAL), Manifest { submitted_in: epoch(9), ..manifest(9, FINAL) });
    stray.pieces_mut().for_each(|piece| piece.id.history.scenario += 1);
    (own.scenario.holders, stray.scenario.holders) = (vec!["a".into()], vec!["elsewhere".into()]);
    let found = [Share::of(&own, &"a".into()).manifest, Share::of(&stray, &"b".into()).manifest];
    assert_eq!(first_entry(&found.each_ref(), NEW).unwrap().history, HISTORY);
}

#[test]
fn a_late_disk_silences_an_entry_and_overrules_only_what_an_earlier_record_decided() {
    use {Outcome::*, Standing::*};
    let (found, own) = (epoch(3), EpochId { number: 3, lineage: NEW });
    let cases = [
        (own, manifest(2, 30), (Running, Current)),
        (own, manifest(2, 70), (Running, CatchingUp)),
        (own, stopped(9, 50), (Running, Current)),
        (found, stopped(9, 50), (cancelled(), Current)),
        (found, stopped(2, 50), (Running, Current)),
    ];
    for (decided_in, late, expected) in cases {
        let runs = vec![Entry { decided_in, ..entry(&manifest(3, 50), Current) }];
        let entry = census(Record { runs, ..Record::new(NEW) }, &[late]).runs.remove(0);
        assert_eq!((entry.outcome, entry.standing), expected);
    }
}

#[test]
fn runs_are_entered_oldest_first_whichever_disk_is_heard_first() {
    let of_run = |run, (number, submitted_under), saved_under| {
        let mut manifest = manifest(9, FINAL);
        manifest.pieces_mut().for_each(|piece| piece.id.history.run = tidewarp_checkpoint::RunId(run));
        (manifest.submitted_in, manifest.id.epoch.lineage) =
            (EpochId { number, lineage: submitted_under }, saved_under);
        manifest
    };
    // The second record used lower numbers, and then came upon the first one's runs.
    let (first, second) = (Lineage(8), Lineage(7));
    let disks =
        [of_run(1, (4, first), second), of_run(2, (5, first), second), of_run(3, (1, second), second)];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let disks = order.map(|at| disks[at].clone());
        for heard_at_first in 1..=3 {
            let record = census(census(Record::new(NEW), &disks[..heard_at_first]), &disks);
            assert_eq!(Vec::from_iter(record.runs.iter().map(|entry| entry.run().0)), [1, 2, 3], "{order:?}");
        }
    }
}

#[test]
fn a_run_is_denied_only_once_every_host_has_been_heard() {
    let absence = |disks: usize| {
        census(Record::new(NEW), &vec![manifest(2, 50); disks]).explain_absence(tidewarp_checkpoint::RunId(1))
    };
    assert_eq!(absence(2), NoAnswer::HostsUnheard(["c".into()].into_iter().collect()));
    assert_eq!(absence(3), NoAnswer::UnknownRun);
}

#[test]
fn a_run_that_this_record_never_acknowledged_is_not_entered() {
    assert_eq!(census(Record::new(epoch(2).lineage), &[manifest(2, 0)]).runs, []);
}

#[test]
fn what_a_refused_submission_left_can_be_deleted_once_every_host_is_heard() {
    let left = manifest(2, 0);
    let delete = |census, run| {
        let record = Record { epoch: epoch(2), census, ..Record::default() };
        let mut coordinator =
            Coordinator::new(Duration::ZERO, &config(), record, None, &mut Recorder::new("a".into()));
        let (heartbeat, holdings) = news_of(&left);
        coordinator.hear_agent(Duration::ZERO, &"b".into(), heartbeat, holdings);
        coordinator.delete(run).map(|()| coordinator.record.deleted.contains_key(&run))
    };
    assert_eq!(delete(Census::Complete, left.run()), Ok(true));
    assert_eq!(delete(Census::Complete, RunId(1)), Err(Refusal::UnknownRun(RunId(1))));
    let incomplete = Census::Incomplete { unheard: vec!["c".into()] };
    assert!(matches!(delete(incomplete, left.run()), Err(Refusal::NotYet(_))));
}

#[test]
fn a_guest_that_greets_or_that_a_disk_names_is_unheard_until_it_speaks() {
    let (mut roster, mut record) = (Roster::new(Duration::ZERO, &config(), None), Record::new(NEW));
    let (heartbeat, holdings) = news_of(&manifest(2, 50));
    let naming = HoldingsUpdate { members: vec!["a".into(), "named".into()], ..holdings.clone() };
    roster.mention(&["greeting".into()]);
    roster.hear(Duration::ZERO, &"a".into(), heartbeat.clone(), Some(naming));
    let mut check = |roster: &mut Roster, seconds, unheard: &[&str]| {
        take(Duration::from_secs(seconds), &mut record, roster, BTreeSet::new());
        assert_eq!(
            record.census,
            Census::Incomplete { unheard: unheard.iter().map(|&it| it.into()).collect() }
        );
    };
    check(&mut roster, 60, &["b", "c", "greeting", "named"]);
    check(&mut roster, 90, &["b", "c", "greeting", "named"]);
    roster.hear(Duration::from_secs(91), &"named".into(), heartbeat, Some(holdings));
    check(&mut roster, 91, &["b", "c", "greeting"]);
}

#[test]
fn a_record_from_a_backup_is_no_better_than_a_new_one() {
    let (later, runs) = (manifest(5, 70), vec![entry(&manifest(2, 50), Standing::Current)]);
    let mut record = Record { epoch: epoch(2), census: Census::Complete, runs, ..Record::default() };
    assert!(record.has_forgotten(later.id.epoch));

    begin_again(&mut record, NEW);
    let record = census(record, &[stopped(5, 70)]);
    assert_eq!((record.runs[0].published_gvt(), &record.runs[0].outcome), (None, &cancelled()));
    assert!(!record.has_forgotten(later.id.epoch) && matches!(record.census, Census::Incomplete { .. }));
}

#[test]
fn a_cancel_overrules_any_resumption_that_is_not_known_to_follow_it() {
    let (first, second) = (Lineage(11), Lineage(12));
    let (mut resumed, mut cancelled_later) = (manifest(9, 50), stopped(3, 50));
    resumed.cancels.add(first, 5);
    resumed.cancels.lift(first, first);
    cancelled_later.cancels.add(second, 2);
    let outcome = |record, disks: &[Manifest]| census(record, disks).runs.remove(0).outcome;
    assert_eq!(outcome(Record::new(NEW), &[resumed.clone(), cancelled_later.clone()]), cancelled());
    let at_work = census(Record::new(NEW), std::slice::from_ref(&resumed));
    assert_eq!(outcome(at_work, std::slice::from_ref(&cancelled_later)), cancelled());

    let mut lifted = stopped(20, 50);
    lifted.cancels.add(first, 5);
    assert_eq!(outcome(Record::new(NEW), &[lifted, resumed]), Outcome::Running);
}

#[test]
fn a_run_is_found_though_each_disk_shows_a_cancel_that_another_has_lifted() {
    let lifting = |(lifted, other): (u32, u32)| {
        let mut manifest = stopped(lifted, 50);
        manifest.cancels.add(Lineage(lifted), 5);
        manifest.cancels.lift(Lineage(lifted), Lineage(lifted));
        manifest.cancels.add(Lineage(other), 5);
        manifest
    };
    assert_eq!(census(Record::new(NEW), &[(11, 12), (12, 11)].map(lifting)).runs.len(), 1);
}

#[test]
fn a_machine_with_a_run_that_it_cannot_read_is_not_heard_out() {
    let (mut roster, mut record) = (Roster::new(Duration::ZERO, &config(), None), Record::new(NEW));
    for host in HOSTS {
        let (heartbeat, mut holdings) = news_of(&manifest(2, 50));
        let unreadable = (RunId(1), RunHoldings { is_unreadable: true, ..Default::default() });
        holdings.runs.extend((host == "b").then_some(unreadable));
        roster.hear(Duration::ZERO, &host.into(), heartbeat, Some(holdings));
    }
    take(Duration::from_secs(60), &mut record, &mut roster, BTreeSet::new());
    assert_eq!(record.explain_absence(RunId(1)), NoAnswer::HostsUnheard(["b".into()].into_iter().collect()));
}

#[test]
fn machines_that_keep_arriving_put_off_the_census_only_for_a_while() {
    let mut roster = Roster::new(Duration::ZERO, &config(), None);
    let is_ready = |second: u64| {
        let now = Duration::from_secs(second);
        roster.hear(now, &format!("m{second}").into(), news_of(&manifest(2, 50)).0, None);
        roster.is_ready_for_census(now) && roster.is_complete(now, crate::timing::LONG_GRACE)
    };
    assert_eq!([3, 6, 9, 12, 15].map(is_ready), [false, false, false, false, true]);
}

/// A coordinator that has heard one host of three, which holds these manifests, with a record that has been in use.
fn in_office(runs: Vec<Entry>, held: &[Manifest]) -> (Coordinator, Recorder) {
    let (record, mut outbox) = (
        Record { epoch: epoch(2), census: Census::Complete, runs, ..Record::default() },
        Recorder::new("a".into()),
    );
    let mut coordinator = Coordinator::new(Duration::ZERO, &config(), record, None, &mut outbox);
    for (heartbeat, holdings) in held.iter().map(news_of) {
        coordinator.hear_agent(Duration::ZERO, &"a".into(), heartbeat, holdings);
    }
    (coordinator, outbox)
}

#[test]
fn a_manifest_that_will_never_be_published_does_not_silence_its_agent_while_the_run_waits() {
    let (published, left) =
        (Entry { turn: Turn::Started, ..entry(&manifest(2, 50), Standing::Current) }, manifest(2, 70));
    let (summary, (mut coordinator, _)) = (left.summary(), in_office(vec![published], &[left]));
    assert!(coordinator.record.runs[0].is_behind(&summary));
    coordinator.review(Duration::ZERO);
    assert_eq!((coordinator.record.runs[0].is_behind(&summary), coordinator.record.runs[0].gvt), (false, 50));
}

#[test]
fn a_cancel_calls_off_a_submission_that_has_saved_nothing_and_waits_for_one_that_may_have() {
    let answer = |first_tried_under| {
        let (mut coordinator, mut outbox) = in_office(Vec::new(), &[]);
        let (scenario, settings) = Default::default();
        let submit = Command::Submit { history: HISTORY, scenario, settings, first_tried_under };
        let cancel = Command::Cancel {
            run: HISTORY.run,
            reason: "lunch".into(),
            after: coordinator.record.cancels_seen(HISTORY.run),
        };
        coordinator.command(Duration::ZERO, 1, submit, &mut outbox);
        coordinator.command(Duration::ZERO, 2, cancel, &mut outbox);
        (coordinator.answers.pop().unwrap().2, coordinator.jobs.len())
    };
    assert_eq!(answer(None), (Ok(()), 0));
    assert!(matches!(answer(Some(Lineage::UNKNOWN)), (Err(Refusal::NotYet(_)), 1)));
}
