use std::collections::BTreeMap;

use proptest::prelude::*;
use tidewarp_catalog::{Date, Decisions, Entry, Item, Standing, Ticket};
use tidewarp_checkpoint::{Completeness, Lineage, Outcome, Settings};
use tidewarp_fixtures::{FINAL, entry, manifest};

const DATE: Date = Date(0);

/// Gives the command with a fresh ticket.
pub fn cancel(decisions: &mut Decisions, random: u32) {
    let ticket = Ticket::new(decisions.heads(), random);
    assert!(decisions.enter_cancel(ticket.id_for(&()), ticket.heads(), "lunch", DATE));
}

pub fn resume(decisions: &mut Decisions, random: u32, settings: Option<Settings>) {
    let id = Ticket::new(decisions.heads(), random).id_for(&"resume");
    decisions.enter_resumption(id, false, DATE);
    decisions.carry_out(id, settings.as_ref());
}

fn submitted() -> Decisions {
    let mut decisions = Decisions::default();
    decisions.enter_submission(&Settings::default());
    decisions
}

fn meaning(decisions: &Decisions) -> Entry {
    entry(&manifest(2, 50), Standing::Current).with(decisions).under(Lineage(1))
}

#[derive(Clone, Copy)]
struct Given {
    ticket: Ticket,
    /// `None` is a cancel.
    copies: Option<u32>,
    read_at: usize,
    entered_at: Option<usize>,
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// Commands are held up and repeated, while records are lost and made again from any old copy. It goes by the true time.
    #[test]
    fn once_every_disk_is_heard_only_a_later_command_has_undone_one(steps in prop::collection::vec((0..7, any::<usize>()), 1..30)) {
        let (mut own, mut disks, mut given) = (submitted(), vec![submitted()], Vec::<Given>::new());
        for (time, (step, choice)) in steps.into_iter().enumerate() {
            if step < 4 {
                let copies = (step % 2 == 1).then_some(2 + choice as u32 % 3);
                given.push(Given { ticket: Ticket::new(own.heads(), time as u32), copies, read_at: time, entered_at: None });
            }
            let at = if step < 3 { given.len() - 1 } else { choice % given.len().max(1) };
            match (step, given.get_mut(at)) {
                (0..5, Some(command)) => {
                    let (id, seen) = (command.ticket.id_for(&command.copies), command.ticket.heads());
                    let is_obeyed = match command.copies {
                        None => own.enter_cancel(id, seen, "lunch", DATE),
                        Some(_) if seen != own.heads() => false,
                        Some(copies) => {
                            own.enter_resumption(id, false, DATE);
                            own.carry_out(id, Some(&Settings { copies, ..Settings::default() }));
                            true
                        }
                    };
                    prop_assert!(is_obeyed || command.read_at < time, "a fresh command was refused");
                    command.entered_at = command.entered_at.or(is_obeyed.then_some(time));
                }
                (5, _) => own = disks[choice % disks.len()].clone(),
                _ => own.merge(&disks[choice % disks.len()]),
            }
            prop_assert_eq!(&postcard::from_bytes::<Decisions>(&postcard::to_stdvec(&own)?)?, &own);
            disks.push(own.clone());
        }
        disks.iter().for_each(|disk| own.merge(disk));
        let entered = || given.iter().filter(|it| it.entered_at.is_some());
        let last_resumption = entered().filter(|it| it.copies.is_some()).map(|it| it.read_at).max();
        for command in entered().filter(|it| it.entered_at >= last_resumption) {
            match command.copies {
                None => prop_assert!(own.cancel().is_some(), "an earlier resumption has undone a cancel"),
                Some(copies) => prop_assert!(meaning(&own).demand.copies >= copies, "copies were taken back"),
            }
        }
    }
}

#[test]
fn a_cancel_passes_new_settings_but_no_restart() {
    let is_obeyed = |change: fn(&mut Decisions)| {
        let mut decisions = submitted();
        let ticket = Ticket::new(decisions.heads(), 1);
        change(&mut decisions);
        decisions.enter_cancel(ticket.id_for(&()), ticket.heads(), "late", DATE)
    };
    assert!(is_obeyed(|it| (2..5).for_each(|random| resume(it, random, Some(Settings::default())))));
    assert!(is_obeyed(|it| cancel(it, 2)));
    assert!(!is_obeyed(|it| {
        cancel(it, 2);
        resume(it, 3, None);
        resume(it, 4, Some(Settings::default()));
    }));
}

#[test]
fn only_a_command_with_settings_takes_back_copies_or_a_hold() {
    let (mut late, mut old) = (submitted(), submitted());
    resume(&mut late, 1, Some(Settings { copies: 3, held: true, ..Settings::default() }));
    cancel(&mut old, 2);
    resume(&mut old, 3, None);
    let before = Entry { decided: 99, ..meaning(&old) };
    let finished = Entry::after_saving(
        Some(&before),
        Standing::Current,
        &manifest(3, FINAL),
        Completeness::Complete,
        None,
    );
    let both = Item::from(finished.slimmed()).merge(&meaning(&late).into());
    let mut both = both.entry().unwrap().clone().under(Lineage(1));
    assert_eq!((&both.outcome, both.demand.copies, both.is_held()), (&Outcome::Finished, 3, true));
    resume(&mut both.decisions, 4, Some(Settings::default()));
    let both = both.with(&late).under(Lineage(1));
    assert_eq!((both.demand.copies, both.is_held()), (2, false));
}

#[test]
fn a_finished_runs_commands_take_few_bytes() {
    let finished = entry(&manifest(2, FINAL), Standing::Current).with(&submitted()).slimmed();
    assert!(postcard::to_stdvec(&finished.decisions).unwrap().len() < 50);
}

fn stored(old: &impl serde::Serialize) -> Decisions {
    let bytes = postcard::to_stdvec(old).unwrap();
    let decisions: Decisions = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(postcard::to_stdvec(&decisions).unwrap(), bytes);
    decisions
}

/// Of one record: its last cancel, how far cancels are lifted, and its count of holds and releases.
fn of_version_2(cancel: u64, lifted: u64, holds: u32) -> Decisions {
    stored(&(1u64, "", BTreeMap::from([(7u64, ((cancel, "lunch"), lifted, 0u64, holds))])))
}

#[test]
fn the_cancels_of_earlier_versions_keep_their_bytes_and_their_meaning() {
    let stamp = 1_800_000_000_000u64;
    for (old, in_force) in [
        (stored(&(0u64, "", 0u64)), None),
        (stored(&(0u64, "", stamp)), None),
        (stored(&(stamp, "lunch", stamp)), None),
        (stored(&(stamp, "lunch", stamp - 1)), Some("lunch")),
        (of_version_2(5, 5, 0), None),
        (of_version_2(5, 4, 0), Some("lunch")),
    ] {
        assert_eq!(old.cancel(), in_force);
        let mut resumed = old.clone();
        resume(&mut resumed, 1, None);
        resumed.merge(&old);
        assert_eq!(stored(&resumed).cancel(), None);
    }
}

#[test]
fn a_late_disk_of_an_earlier_version_brings_back_only_what_nobody_had_seen() {
    let after = |first: Decisions, late: Decisions| {
        let mut own = first;
        resume(&mut own, 1, Some(Settings::default()));
        own.merge(&late);
        (own.cancel().is_some(), meaning(&own).is_held())
    };
    assert_eq!(after(of_version_2(5, 5, 2), of_version_2(5, 0, 1)), (false, false));
    assert_eq!(after(of_version_2(9, 5, 3), of_version_2(5, 0, 1)), (false, false));
    assert_eq!(after(of_version_2(5, 0, 1), of_version_2(9, 5, 3)), (true, true));
}

#[test]
fn every_reminder_overtakes_a_deletion_however_many_there_have_been() {
    for mut decisions in [submitted(), Decisions::default()] {
        for number in 0..2100 {
            let (before, ticket) = (decisions.clone(), decisions.ticket(number));
            assert!(decisions.were_all_seen_by(ticket) && decisions.enter_reminder(ticket.id_for(&number)));
            decisions.merge(&before);
            assert!(!decisions.were_all_seen_by(ticket) && decisions.heads() == ticket.heads(), "{number}");
        }
    }
}
