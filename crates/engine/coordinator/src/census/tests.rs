use tidewarp_catalog::{Catalog, Date, Decisions, Item, Position, Report, Ticket, Turn};
use tidewarp_checkpoint::{ClusterId, HistoryId, Lineage, Manifest, Share, StopReason};
use tidewarp_fixtures::{FINAL, HISTORY, HOSTS, cancelled, config, entry, epoch, heartbeat, manifest};
use tidewarp_messages::{AgentHeartbeat, Command, Refusal, RunHoldings};
use {Outcome::*, Standing::*};

use super::*;
use crate::fixtures::{Recorder, holdings, in_office, record_with};
use crate::{NoAnswer, Record};

const NEW: Lineage = Lineage(2);
const LATER: Duration = Duration::from_secs(60);

/// What one host has of a run: its entry, its manifest, or both.
type Disk = (Option<Entry>, Option<Manifest>);

impl Coordinator {
    /// Takes the census after the first few hosts have spoken.
    fn after(mut self, disks: &[Disk]) -> Self {
        for (host, (entry, manifest)) in HOSTS.into_iter().zip(disks) {
            self.hear_disk(host, entry.as_slice(), holdings(manifest.as_slice()));
        }
        self.take_census(LATER);
        self
    }

    fn own(&self) -> &Entry {
        self.record.entry(HISTORY.run).unwrap()
    }
}

fn census(disks: &[Disk]) -> Coordinator {
    in_office(Record::new(NEW)).after(disks)
}

fn only(manifest: Manifest) -> Disk {
    (None, Some(manifest))
}

/// With the entry that was made as the manifest was saved. Its stamps are the number of the epoch.
fn both(manifest: Manifest) -> Disk {
    (Some(entry(&manifest, Current)), Some(manifest))
}

fn resume(decisions: &mut Decisions, settings: Option<tidewarp_checkpoint::Settings>) {
    let id = Ticket::new(decisions.heads(), 1).id_for(&());
    decisions.enter_resumption(id, true, Date::default());
    decisions.carry_out(id, settings.as_ref());
}

fn stopped(epoch: u32, gvt: u64) -> Manifest {
    Manifest { outcome: cancelled(), ..manifest(epoch, gvt) }
}

#[test]
fn a_new_record_takes_the_furthest_checkpoint_and_the_latest_decision() {
    let begun = || both(manifest(2, 0)).0;
    let cases = [
        (vec![both(manifest(5, 30)), both(manifest(2, 50))], (50, Running, CatchingUp)),
        (vec![(begun(), Some(manifest(2, 50))); 3], (50, Running, CatchingUp)),
        (vec![both(stopped(3, 30)), both(manifest(2, 50))], (30, cancelled(), CatchingUp)),
        (vec![both(stopped(3, 50)), both(manifest(4, 30))], (50, Running, CatchingUp)),
        (vec![both(stopped(3, 50)), (begun(), Some(manifest(2, FINAL)))], (50, cancelled(), CatchingUp)),
        (vec![(begun(), Some(manifest(2, FINAL)))], (FINAL, Running, CatchingUp)),
        (vec![(begun(), Some(manifest(2, FINAL))); 2], (FINAL, Finished, Current)),
        (vec![both(stopped(2, 50)), both(manifest(3, FINAL))], (FINAL, Finished, Current)),
    ];
    for (disks, expected) in cases {
        for disks in [disks.clone(), disks.into_iter().rev().collect()] {
            let entry = census(&disks).own().clone();
            assert_eq!((entry.gvt, entry.outcome, entry.standing), expected);
        }
    }
}

#[test]
fn a_run_that_only_manifests_tell_of_is_entered_and_waits_if_an_earlier_release_saved_it() {
    let old = |gvt| only(Manifest { submitted_at: 0, ..manifest(2, gvt) });
    let upgraded = || Stopped { reason: StopReason::Upgraded };
    let cases = [
        (vec![only(manifest(5, 30)), only(manifest(2, 50))], (50, Running, CatchingUp)),
        (vec![only(stopped(3, 50))], (50, cancelled(), CatchingUp)),
        (vec![old(50), old(30)], (50, upgraded(), CatchingUp)),
        (vec![old(FINAL)], (FINAL, upgraded(), CatchingUp)),
        (vec![old(FINAL); 2], (FINAL, Finished, Current)),
    ];
    for (disks, expected) in cases {
        let entry = census(&disks).own().clone();
        assert_eq!((entry.gvt, entry.outcome, entry.standing), expected);
    }
}

#[test]
fn an_adopted_run_is_entered_as_all_its_disks_show_it_and_one_disk_does_not_take_that_back() {
    let last = Manifest { submitted_at: 0, ..manifest(2, FINAL) };
    let mut coordinator = census(&[]);
    coordinator
        .take_found(&super::entry_on(&[vec![last.summary()], vec![last.summary()]], None).unwrap().into());
    for host in &HOSTS[..2] {
        coordinator.hear_disk(host, &[], holdings(std::slice::from_ref(&last)));
        coordinator.take_census(LATER);
        assert_eq!((&coordinator.own().outcome, coordinator.own().published_gvt()), (&Finished, Some(FINAL)));
    }
}

#[test]
fn an_adopted_entry_names_the_furthest_manifest_before_any_machine_has_told_of_that() {
    let begun = entry(&manifest(2, 0), Current);
    for (gvt, disks, outcome) in [(50, 2, Running), (FINAL, 1, Running), (FINAL, 2, Finished)] {
        let last = manifest(3, gvt);
        let mut catalog = Catalog::from_iter([Item::from(begun.clone())]);
        catalog.merge(&entry_on(&vec![vec![last.summary()]; disks], Some(&begun)).unwrap().into());
        let adopted = catalog.entry(HISTORY.run).unwrap();
        assert_eq!((adopted.manifest, &adopted.outcome), (last.id, &outcome));
    }
}

#[test]
fn a_run_from_another_cluster_does_not_take_the_id_of_one_that_was_saved_here() {
    let (mut own, mut stray) = (manifest(2, FINAL), Manifest { submitted_at: 9, ..manifest(9, FINAL) });
    stray.pieces_mut().for_each(|piece| piece.id.history.scenario += 1);
    (own.scenario.holders, stray.scenario.holders) = (vec!["a".into()], vec!["elsewhere".into()]);
    let found = [Share::of(&own, &"a".into()).manifest, Share::of(&stray, &"b".into()).manifest];
    assert_eq!(furthest(&found.each_ref(), Reach::default()).unwrap().history, HISTORY);
}

#[test]
fn a_late_disk_silences_an_entry_and_overrules_only_an_earlier_decision() {
    let cases = [
        (20, both(manifest(2, 30)), (Running, Current, 50)),
        (20, both(manifest(2, 70)), (Running, CatchingUp, 50)),
        (20, both(stopped(9, 50)), (Running, Current, 50)),
        (3, both(stopped(9, 50)), (cancelled(), Current, 50)),
        (3, both(stopped(9, 30)), (cancelled(), Current, 50)),
        (3, both(stopped(2, 50)), (Running, Current, 50)),
    ];
    for (decided, late, expected) in cases {
        let own = Entry { decided, changed: 20, lineage: NEW, ..entry(&manifest(3, 50), Current) };
        let record = Record { epoch: Record::new(NEW).epoch, ..record_with(&[own]) };
        let entry = in_office(record).after(&[late]).own().clone();
        assert_eq!((entry.outcome, entry.standing, entry.gvt), expected);
    }
}

#[test]
fn a_late_decision_takes_back_no_rows_that_a_new_record_has_offered() {
    let coordinator = census(&[both(stopped(3, 50))]).after(&[both(manifest(9, 30))]);
    assert_eq!((coordinator.own().gvt, &coordinator.own().outcome), (50, &Running));
}

#[test]
fn runs_are_entered_oldest_first_whichever_disk_is_heard_first() {
    let of_run = |run, submitted| {
        let history = HistoryId { run: RunId(run), ..HISTORY };
        (Some(Entry { history, submitted, ..entry(&manifest(9, FINAL), Current) }), None)
    };
    let disks = [of_run(3, 4), of_run(1, 5), of_run(2, 6)];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let disks = order.map(|at| disks[at].clone());
        for heard_at_first in 1..=3 {
            let record = census(&disks[..heard_at_first]).after(&disks).record;
            assert_eq!(Vec::from_iter(record.runs.entries().map(|it| it.run().0)), [3, 1, 2], "{order:?}");
        }
    }
}

#[test]
fn a_run_is_denied_only_once_every_host_has_been_heard() {
    let absence = |disks: usize| census(&vec![both(manifest(2, 50)); disks]).record.explain_absence();
    assert_eq!(absence(2), NoAnswer::HostsUnheard(["c".into()].into_iter().collect()));
    assert_eq!(absence(3), NoAnswer::UnknownRun);
}

#[test]
fn a_record_waits_for_the_guests_that_it_names_though_the_catalog_has_lost_them() {
    let record = Record { guests: ["guest".into()].into(), ..Record::new(NEW) };
    let coordinator = in_office(record).after(&vec![both(manifest(2, 50)); 3]);
    let unheard = NoAnswer::HostsUnheard(["guest".into()].into_iter().collect());
    assert_eq!(coordinator.record.explain_absence(), unheard);
}

/// Heard once, before anything of its copy is merged, by a record whose census is complete.
fn after_a_guests_first_word(digest: u64, position: Option<Position>) -> Coordinator {
    let mut coordinator = census(&vec![both(manifest(2, FINAL)); 3]);
    assert_eq!(coordinator.record.census, Census::Complete);
    let catalog = Report { digest, position, ..Report::default() };
    coordinator.hear_agent(LATER, &"guest".into(), AgentHeartbeat { catalog, ..heartbeat() }, holdings(&[]));
    coordinator.review(LATER);
    assert!(coordinator.record.runs.guest(&"guest".into()).belongs());
    coordinator
}

#[test]
fn a_guest_that_no_disk_named_is_awaited_from_its_entry_until_its_disk_is_heard() {
    let earlier = Position { lineage: Lineage(1), revision: 9, term: 1 };
    for position in [None, Some(earlier)] {
        let mut coordinator = after_a_guests_first_word(7, position);
        assert_eq!(coordinator.record.census, Census::Incomplete { unheard: vec!["guest".into()] });
        coordinator.hear_disk("guest", &[], holdings(&[]));
        coordinator.take_census(2 * LATER);
        assert_eq!(coordinator.record.census, Census::Complete);
    }
}

#[test]
fn a_machine_that_was_written_off_keeps_no_list_waiting_when_it_returns() {
    let mut coordinator = census(&vec![both(manifest(2, FINAL)); 3]);
    let guest = Address::from("guest");
    coordinator.record.push(Item::Guest(coordinator.record.runs.guest(&guest).moved()));
    coordinator.write_off(&guest);
    let catalog = Report { digest: 7, ..Report::default() };
    coordinator.hear_agent(LATER, &guest, AgentHeartbeat { catalog, ..heartbeat() }, holdings(&[]));
    coordinator.review(LATER);
    assert!(coordinator.record.runs.guest(&guest).belongs());
    assert_eq!(coordinator.record.census, Census::Complete);
}

#[test]
fn a_guest_whose_disk_is_empty_or_has_been_heard_keeps_no_list_waiting() {
    let own = Position { lineage: NEW, revision: 1, term: 7 };
    for (digest, position) in [(Catalog::default().digest(), None), (7, Some(own))] {
        assert_eq!(after_a_guests_first_word(digest, position).record.census, Census::Complete);
    }
}

#[test]
fn a_record_that_begins_again_waits_for_the_guests_that_it_knew() {
    let (mut coordinator, mut outbox) = (census(&vec![both(manifest(2, 50)); 3]), Recorder::new("a".into()));
    coordinator.roster.hear(Duration::ZERO, &"guest".into(), heartbeat(), None);
    coordinator.review(LATER);
    coordinator.take_recorded(&coordinator.record.clone(), &mut outbox);
    coordinator.begin_again(LATER);
    let coordinator = coordinator.after(&[]);
    let unheard = NoAnswer::HostsUnheard(["guest".into()].into_iter().collect());
    assert_eq!(coordinator.record.explain_absence(), unheard);
}

#[test]
fn a_guest_that_any_disk_names_is_awaited_until_another_shows_that_it_left() {
    let (mut coordinator, mut guest) =
        (census(&vec![both(manifest(2, 50)); 3]), Catalog::default().guest(&"guest".into()));
    for absence in [NoAnswer::HostsUnheard(["guest".into()].into_iter().collect()), NoAnswer::UnknownRun] {
        guest = guest.moved();
        coordinator.take_found(&Item::Guest(guest.clone()));
        coordinator = coordinator.after(&[]);
        assert_eq!(coordinator.record.explain_absence(), absence);
    }
}

#[test]
fn a_machine_is_retired_only_if_it_is_down_and_that_is_confirmed_only_once_the_hosts_have_saved_it() {
    let (mut coordinator, guest) = (census(&vec![both(manifest(2, 50)); 3]), Address::from("guest"));
    coordinator.take_found(&Item::Guest(Catalog::default().guest(&guest).moved()));
    let with_a_living_one = coordinator.retire(&[guest.clone(), "b".into()]);
    assert!(matches!(with_a_living_one, Err(Refusal::BadInput(_))), "a living machine was retired");
    assert!(coordinator.record.runs.guest(&guest).belongs());
    for _ in 0..2 {
        let answer = coordinator.retire(std::slice::from_ref(&guest));
        assert!(!coordinator.record.runs.guest(&guest).belongs(), "a new record would await it again");
        assert!(matches!(answer, Err(Refusal::NotYet(_))), "no disk has the retirement");
        coordinator.take_recorded(&coordinator.record.clone(), &mut Recorder::new("a".into()));
    }
}

fn of_a_cluster() -> Coordinator {
    in_office(Record { cluster: Some(ClusterId(1)), ..Record::new(NEW) })
}

#[test]
fn a_clusters_catalog_names_its_first_hosts_though_one_is_down_and_a_local_runs_does_not() {
    for (coordinator, expected) in [(of_a_cluster(), &HOSTS[..]), (in_office(Record::new(NEW)), &[])] {
        let mut coordinator = coordinator.after(&vec![(None, None); 2]);
        coordinator.enter_guests();
        let mut named = Vec::from_iter(coordinator.record.runs.guests().map(|it| &**it));
        named.sort();
        assert_eq!(named, expected);
    }
}

#[test]
fn hosts_that_were_given_an_id_deny_nothing_until_a_disk_has_shown_all_of_that_clusters_catalog() {
    let (mut coordinator, origin) = (of_a_cluster(), Address::from("first-hosts:0000000000000001"));
    let hear = |coordinator: &mut Coordinator, machine: &str, holdings| {
        let heartbeat = AgentHeartbeat { is_original: false, ..heartbeat() };
        coordinator.roster.hear(Duration::ZERO, &machine.into(), heartbeat, holdings);
        coordinator.take_census(LATER);
        coordinator.record.explain_absence()
    };
    let awaiting = NoAnswer::HostsUnheard([origin.clone()].into_iter().collect());
    assert_eq!(HOSTS.map(|host| hear(&mut coordinator, host, Some(holdings(&[]))))[2], awaiting);
    hear(&mut coordinator, "old", None);
    coordinator.take_found(&Item::Guest(Catalog::default().guest(&origin).moved().moved()));
    assert_eq!(hear(&mut coordinator, "old", None), awaiting);
    assert_eq!(hear(&mut coordinator, "old", Some(holdings(&[]))), NoAnswer::UnknownRun);
}

#[test]
fn hosts_that_have_other_names_now_are_awaited_under_those() {
    let absence = |disks| {
        let record =
            Record { census: Census::Incomplete { unheard: vec!["old".into()] }, ..Record::new(NEW) };
        in_office(record).after(&vec![(None, None); disks]).record.explain_absence()
    };
    assert_eq!(
        [2, 3].map(absence),
        [NoAnswer::HostsUnheard(["c".into()].into_iter().collect()), NoAnswer::UnknownRun]
    );
}

#[test]
fn a_run_keeps_its_patience_once_it_has_finished_or_been_found() {
    let mut last = manifest(2, FINAL);
    last.settings.patience = LATER;
    let finished =
        Entry::after_saving(None, Current, &last, tidewarp_checkpoint::Completeness::Complete, None);
    let of_version_1 = Entry { detail: tidewarp_catalog::Detail::None, ..finished.clone() };
    for disk in [
        (Some(finished), None),
        (Some(Entry::found(&last.summary())), None),
        (Some(of_version_1), Some(last)),
    ] {
        let Coordinator { record, roster, .. } = census(&[disk]);
        assert_eq!(crate::job::patience_of(HISTORY.run, &record, &roster), LATER);
    }
}

#[test]
fn what_a_late_disk_brings_spreads_only_once_the_register_has_it() {
    let (mut coordinator, found) = (census(&vec![(None, None); 3]), entry(&manifest(2, FINAL), Current));
    coordinator.take_found(&found.into());
    assert!(coordinator.replication.copy.is_empty());
    coordinator.take_recorded(&coordinator.record.clone(), &mut Recorder::new("a".into()));
    assert!(coordinator.replication.copy.entry(HISTORY.run).is_some());
}

#[test]
fn nothing_expires_while_a_machine_is_unheard() {
    let is_deleted = |disks| {
        let mut coordinator = census(&vec![both(manifest(2, FINAL)); disks]);
        coordinator.expiry = crate::expiry::Expiry::new(Some(LATER));
        [LATER, 3 * LATER].into_iter().for_each(|now| coordinator.expire(now));
        coordinator.record.runs.is_deleted(HISTORY.run)
    };
    assert_eq!([2, 3].map(is_deleted), [false, true]);
}

#[test]
fn a_hold_outlasts_a_later_decision_that_did_not_know_of_it() {
    let (mut held, settings) = (
        entry(&manifest(2, FINAL), Current),
        tidewarp_checkpoint::Settings { held: true, ..Default::default() },
    );
    resume(&mut held.decisions, Some(settings));
    let (held, later) = ((Some(held), None), both(manifest(9, FINAL)));
    for coordinator in [census(&[held.clone(), later.clone()]), census(&[later]).after(&[held])] {
        assert_eq!(coordinator.own().retention(), Some(tidewarp_catalog::Retention::Held));
    }
}

#[test]
fn a_machine_that_has_gone_shows_no_finish_for_one_that_lacks_it() {
    let mut last = [manifest(2, FINAL)];
    last[0].settings.copies = 3;
    let outcome_if_the_third_has = |third: &[Manifest]| {
        let mut coordinator = in_office(Record::new(NEW));
        for (host, held) in HOSTS.into_iter().zip([&last, &last, third]) {
            coordinator.hear_disk(host, &[entry(&manifest(2, 0), Current)], holdings(held));
        }
        coordinator.note_end_of(Duration::ZERO, &HOSTS[1].into(), heartbeat().incarnation);
        assert_eq!(coordinator.roster.alive().len(), 2);
        coordinator.take_census(LATER);
        coordinator.own().outcome.clone()
    };
    assert_eq!([&[][..], &last].map(outcome_if_the_third_has), [Running, Finished]);
}

#[test]
fn a_lone_machine_that_has_every_piece_of_a_finish_shows_it() {
    let (mut last, machine) = (manifest(2, FINAL), HOSTS[0].into());
    last.pieces_mut().for_each(|piece| piece.holders = HOSTS[..2].iter().map(|&it| it.into()).collect());
    let (Share { own_copysets, copysets, .. }, mut held) = (Share::of(&last, &machine), holdings(&[last]));
    let told = &mut held.runs[0].1.manifests[0];
    (told.own_copysets, told.copysets) = (own_copysets, copysets);
    let mut coordinator = in_office(Record::new(NEW));
    coordinator.hear_disk(&machine, both(manifest(2, 0)).0.as_slice(), held);
    let entry = coordinator.after(&[]).own().clone();
    assert_eq!((entry.outcome, entry.standing), (Finished, CatchingUp));
}

#[test]
fn a_host_is_unheard_until_its_copy_is_merged_and_it_has_told_all_that_it_can_read() {
    let spoilers: [fn(&mut Coordinator); 3] = [
        |it| {
            let catalog = tidewarp_catalog::Report { digest: 1, ..Default::default() };
            it.hear_agent(
                Duration::ZERO,
                &"c".into(),
                AgentHeartbeat { catalog, ..heartbeat() },
                holdings(&[]),
            )
        },
        |it| it.hear_disk("c", &[], tidewarp_messages::HoldingsUpdate { is_partial: true, ..holdings(&[]) }),
        |it| {
            let runs = vec![(RunId(1), RunHoldings { is_unreadable: true, ..Default::default() })];
            it.hear_disk("c", &[], tidewarp_messages::HoldingsUpdate { runs, ..holdings(&[]) })
        },
    ];
    for spoil in spoilers {
        let mut coordinator = census(&[both(manifest(2, 50)), (None, None)]);
        spoil(&mut coordinator);
        let absence = coordinator.after(&[]).record.explain_absence();
        assert_eq!(absence, NoAnswer::HostsUnheard(["c".into()].into_iter().collect()));
    }
}

#[test]
fn a_run_that_this_record_never_acknowledged_is_not_entered() {
    assert!(in_office(Record::new(epoch(2).lineage)).after(&[only(manifest(2, 0))]).record.runs.is_empty());
}

#[test]
fn what_a_refused_submission_left_can_be_deleted_once_every_host_is_heard() {
    let left = manifest(2, 0);
    let delete = |census, run| {
        let mut coordinator = in_office(Record { census, ..record_with(&[]) });
        coordinator.hear_disk("b", &[], holdings(std::slice::from_ref(&left)));
        coordinator
            .delete(run, coordinator.record.runs.decisions(run).ticket(0))
            .map(|()| coordinator.record.runs.is_deleted(run))
    };
    assert_eq!(delete(Census::Complete, left.run()), Ok(true));
    assert_eq!(delete(Census::Complete, RunId(1)), Err(Refusal::UnknownRun(RunId(1))));
    let incomplete = Census::Incomplete { unheard: vec!["c".into()] };
    assert!(matches!(delete(incomplete, left.run()), Err(Refusal::NotYet(_))));
}

#[test]
fn a_record_from_a_backup_is_no_better_than_a_new_one() {
    let mut coordinator = in_office(record_with(&[entry(&manifest(2, 50), Current)]));
    let later = AgentHeartbeat { highest_epoch: epoch(5), ..heartbeat() };
    let (before, mut outbox) = (coordinator.record.clone(), Recorder::new("a".into()));
    coordinator.hear_agent(Duration::ZERO, &"b".into(), later, holdings(&[]));
    // It may have been deposed, until the register takes a write that it has made since.
    coordinator.take_recorded(&before, &mut outbox);
    assert_eq!(coordinator.record.lineage(), before.lineage());
    coordinator.take_recorded(&coordinator.record.clone(), &mut outbox);
    let coordinator = coordinator.after(&[both(stopped(5, 70))]);
    assert_eq!((coordinator.own().published_gvt(), &coordinator.own().outcome), (None, &cancelled()));
    let record = coordinator.record;
    assert!(!record.has_forgotten(epoch(5)) && matches!(record.census, Census::Incomplete { .. }));
}

#[test]
fn a_cancel_overrules_any_resumption_that_is_not_known_to_follow_it() {
    let mut cancel = both(stopped(3, 50));
    let decisions = &mut cancel.0.as_mut().unwrap().decisions;
    assert!(decisions.enter_cancel(Ticket(2).id_for(&()), decisions.heads(), "lunch", Date::default()));
    let with_cancel = decisions.clone();
    let resumed = |seen: &Decisions| {
        let mut entry = entry(&manifest(9, 50), Current).with(seen);
        resume(&mut entry.decisions, None);
        (Some(entry), Some(manifest(9, 50)))
    };
    for (seen, expected) in [(&Decisions::default(), cancelled()), (&with_cancel, Running)] {
        assert_eq!(census(&[resumed(seen), cancel.clone()]).own().outcome, expected);
        let mut at_work = census(&[resumed(seen)]);
        at_work.review(LATER);
        assert!(at_work.own().is_at_work());
        let mut later = at_work.after(std::slice::from_ref(&cancel));
        later.review(LATER);
        assert_eq!((later.jobs.len(), &later.own().outcome), (usize::from(expected == Running), &expected));
    }
}

#[test]
fn a_resumption_that_is_given_in_doubt_outlasts_a_late_disks_cancel_unless_it_may_be_the_older() {
    let failed = Stopped { reason: StopReason::OtherBuild };
    let cases =
        [(failed, Lineage(1), Running), (cancelled(), NEW, Running), (cancelled(), Lineage(1), cancelled())];
    for (late, read_under, expected) in cases {
        let mut coordinator = census(&[both(manifest(2, 50))]);
        let after = coordinator.own().decisions.ticket(1).under(read_under);
        let (settings, dead) = Default::default();
        let command = Command::Resume { run: HISTORY.run, settings, recompute: false, dead, after };
        coordinator.command(LATER, 1, command, &mut Recorder::new("a".into()));
        let mut resumed = coordinator.own().clone();
        resumed.decisions.carry_out(resumed.decisions.pending().unwrap(), None);
        coordinator.record.decide(resumed);
        let mut entry = Entry { decided: u64::MAX / 2, outcome: late, ..entry(&manifest(3, 50), Current) };
        if entry.outcome == cancelled() {
            let (seen, date) = (entry.decisions.heads(), Date::new(Lineage(1), 3));
            assert!(entry.decisions.enter_cancel(Ticket(2).id_for(&()), seen, "lunch", date));
        }
        assert_eq!(coordinator.after(&[(Some(entry), None)]).own().outcome, expected);
    }
}

#[test]
fn machines_that_keep_arriving_put_off_the_census_only_for_a_while() {
    let mut roster = Roster::new(Duration::ZERO, &config(), None);
    let is_ready = |second: u64| {
        let now = Duration::from_secs(second);
        roster.hear(now, &format!("m{second}").into(), heartbeat(), None);
        roster.is_ready_for_census(now) && roster.is_complete(now, crate::timing::LONG_GRACE)
    };
    assert_eq!([3, 6, 9, 12, 15].map(is_ready), [false, false, false, false, true]);
}

#[test]
fn a_manifest_that_will_never_be_published_does_not_silence_its_agent_while_the_run_waits() {
    let (published, left) =
        (Entry { turn: Turn::Started, ..entry(&manifest(2, 50), Current) }, manifest(2, 70));
    let (summary, mut coordinator) = (left.summary(), in_office(record_with(&[published])));
    coordinator.hear_disk("a", &[], holdings(&[left]));
    assert!(coordinator.own().is_behind(&summary));
    coordinator.review(Duration::ZERO);
    assert_eq!((coordinator.own().is_behind(&summary), coordinator.own().gvt), (false, 50));
}

#[test]
fn a_cancel_calls_off_a_submission_and_stops_its_run_if_that_turns_up_on_a_disk() {
    for first_tried_under in [None, Some(Lineage::UNKNOWN)] {
        let (mut coordinator, mut outbox) =
            (census(&[(None, None), (None, None)]), Recorder::new("a".into()));
        let (scenario, settings) = Default::default();
        let submit = Command::Submit {
            history: HISTORY,
            scenario,
            settings,
            leaves_copies: false,
            first_tried_under,
            after: None,
        };
        let after = Ticket::new(Decisions::default().heads(), 1);
        coordinator.command(Duration::ZERO, 1, submit, &mut outbox);
        coordinator.command(
            Duration::ZERO,
            2,
            Command::Cancel { run: HISTORY.run, reason: "lunch".into(), after },
            &mut outbox,
        );
        assert!(matches!(coordinator.answers[..], [(_, 1, Err(Refusal::Unconfirmed(_)))]));
        assert_eq!((coordinator.confirmations.len(), coordinator.jobs.len()), (1, 0));
        assert_eq!(coordinator.after(&[both(manifest(2, 50))]).own().outcome, cancelled());
    }
}
