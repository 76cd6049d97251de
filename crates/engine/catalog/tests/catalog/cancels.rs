use proptest::prelude::*;
use tidewarp_catalog::{Cancels, Date};
use tidewarp_checkpoint::Lineage;

/// A copy of a run's cancels, with the true time of the last cancel that has reached it, and the dates that they all quoted.
type Copy = (Cancels, Option<usize>, Vec<Date>);

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// Records are lost and made again from any old copy, late copies are merged, and resumptions quote any earlier date.
    #[test]
    fn only_a_resumption_that_was_dated_after_a_cancel_lifts_it(steps in prop::collection::vec((0..5, any::<usize>()), 1..40)) {
        let (mut present, mut revision) = (Lineage(1), 1);
        let (mut own, mut copies, mut dates) = (Copy::default(), vec![Copy::default()], Vec::new());
        let mut latest_resumption = None;
        for (time, (step, choice)) in steps.into_iter().enumerate() {
            dates.push(Date::new(present, revision));
            revision += 1;
            let (copy, read_at) = (copies[choice % copies.len()].clone(), time - choice % 8 % dates.len());
            match step {
                0 => {
                    own.0.add(Date::new(present, revision), String::new());
                    own.0.note_obeyed(dates[read_at], present);
                    own.1 = Some(time);
                    own.2.push(dates[read_at]);
                }
                1 => (own, present, revision) = (copy, Lineage((choice % 1000 * 100 + time + 2) as u32), 1),
                2 => {
                    own.0.merge_earlier(&copy.0, present);
                    own.1 = own.1.max(copy.1);
                    own.2.extend(copy.2);
                }
                _ if own.0.may_be_newer_than(dates[read_at], present) => prop_assert!(read_at < time),
                _ => {
                    own.0.lift(dates[read_at], step == 3, present);
                    prop_assert_eq!(own.0.in_force(), None);
                    latest_resumption = latest_resumption.max(Some(read_at));
                }
            }
            prop_assert!(own.0.in_force().is_some() || own.1.is_none() || latest_resumption > own.1);
            prop_assert_eq!(&postcard::from_bytes::<Cancels>(&postcard::to_stdvec(&own.0)?)?, &own.0);
            prop_assert!(own.2.iter().all(|&date| own.0.are_newer_than(date, present)), "a repeat would pass");
            copies.push(own.clone());
        }
    }
}

#[test]
fn the_cancels_of_version_1_keep_their_bytes_and_their_meaning() {
    let (stamp, present) = (1_800_000_000_000u64, Lineage(5));
    for (old, in_force) in [
        ((0, "", 0), None),
        ((0, "", stamp), None),
        ((stamp, "lunch", stamp), None),
        ((stamp, "lunch", stamp - 1), Some("lunch")),
    ] {
        let bytes = postcard::to_stdvec(&old).unwrap();
        let stored: Cancels = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((stored.in_force(), postcard::to_stdvec(&stored).unwrap()), (in_force, bytes));
        let mut resumed = stored.clone();
        resumed.lift(Date::new(present, 1), false, present);
        resumed.merge(&stored);
        assert_eq!(resumed.in_force(), None);
    }
}

#[test]
fn a_stamp_from_before_an_upgrade_is_held_against_that_releases_cancels() {
    let (stamp, present) = (1_799_000_000_000u64, Lineage(7));
    let cancels: Cancels =
        postcard::from_bytes(&postcard::to_stdvec(&(stamp, "lunch", 0u64)).unwrap()).unwrap();
    assert!(cancels.are_newer_than(Date(stamp - 1), present));
    assert!(!cancels.may_be_newer_than(Date(stamp), present));
}
