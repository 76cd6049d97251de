use Completeness::*;
use Standing::*;

use super::*;
use crate::fixtures::{FINAL, cancelled, entry, manifest};

#[test]
fn a_named_gvt_never_falls_and_rises_only_with_all_its_copies() {
    let stopped = |gvt| Manifest { outcome: cancelled(), ..manifest(3, gvt) };
    // The entry is at 50.
    let cases = [
        (Current, manifest(3, 70), Complete, (70, Current)),
        (Current, stopped(50), Incomplete, (50, Current)),
        (Current, stopped(70), Incomplete, (50, Current)),
        (Recomputing, manifest(3, 30), Complete, (50, Recomputing)),
        (Recomputing, stopped(50), Incomplete, (50, Recomputing)),
        (Recomputing, manifest(3, 50), Complete, (50, Current)),
        (CatchingUp, manifest(3, 30), Complete, (30, CatchingUp)),
        (CatchingUp, manifest(3, 70), Complete, (70, CatchingUp)),
        (CatchingUp, manifest(3, FINAL), Complete, (FINAL, Current)),
        (CatchingUp, manifest(3, FINAL), Incomplete, (FINAL, CatchingUp)),
        (CatchingUp, stopped(FINAL), Incomplete, (FINAL, CatchingUp)),
    ];
    for (standing, saved, completeness, expected) in cases {
        let old = entry(&manifest(2, 50), standing);
        let new = Entry::after_saving(Some(&old), standing, &saved, completeness);
        assert_eq!((new.gvt, new.standing), expected, "{standing:?} {} {completeness:?}", saved.gvt);
        assert_eq!(new.manifest, if new.gvt == saved.gvt { saved.id } else { old.manifest });
        assert_eq!((new.settled, new.outcome), (saved.id, saved.outcome));
    }
}
