//! Which sick machines a run is better off without. This is a pure function of their ailments.

use crate::Ailment;

/// Gives the positions of those to leave out, so that at least `least` machines remain.
///
/// If half of the machines are slow, then slow is what this cluster is, and they all stay. On those that are `shunned`
/// the run gets nowhere, so they go however many they are, and do not count as slow.
pub fn to_leave_out(ailments: &[Option<Ailment>], shunned: &[bool], least: usize) -> Vec<usize> {
    let is_slow =
        |&at: &usize| !shunned[at] && !matches!(ailments[at], Some(Ailment::WorkersDie | Ailment::Restarts));
    let mut sick: Vec<_> = (0..ailments.len()).filter(|&at| ailments[at].is_some()).collect();
    let slow_are_few = sick.iter().copied().filter(is_slow).count() < ailments.len() - sick.len();
    sick.retain(|at| slow_are_few || !is_slow(at));
    let is_mild = |at: usize| !shunned[at] && ailments[at] <= Some(Ailment::Starved);
    sick.sort_by_key(|&at| (is_mild(at), std::cmp::Reverse(ailments[at])));
    sick.truncate(ailments.len().saturating_sub(least));
    sick
}

#[cfg(test)]
mod tests {
    use Ailment::*;

    use super::*;

    fn to_leave_out(ailments: &[Option<Ailment>], least: usize) -> Vec<usize> {
        super::to_leave_out(ailments, &[false; 4], least)
    }

    #[test]
    fn the_worst_go_first_and_enough_stay() {
        let ailments = [Some(Starved), None, Some(WorkersDie), None];
        assert_eq!(to_leave_out(&ailments, 2), [2, 0]);
        assert_eq!(to_leave_out(&ailments, 3), [2]);
        assert_eq!(to_leave_out(&[Some(Starved), Some(Restarts), None], 2), [1]);
        assert!(to_leave_out(&ailments, usize::MAX).is_empty());
        assert!(to_leave_out(&[Some(Starved), Some(DiskHangs), None, None], 2).is_empty());
    }
}
