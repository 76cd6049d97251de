//! Which sick machines a run is better off without. This is a pure function of their ailments.

use crate::Ailment;

/// Gives the positions of those to leave out, so that at least `least` machines remain.
///
/// If half of the machines are slow, then slow is what this cluster is, and they all stay.
pub fn to_leave_out(ailments: &[Option<Ailment>], least: usize) -> Vec<usize> {
    let is_slow = |ailment| !matches!(ailment, Ailment::WorkersDie | Ailment::Restarts);
    let slow = ailments.iter().filter(|it| it.is_some_and(is_slow)).count();
    let slow_are_few = slow < ailments.iter().filter(|it| it.is_none()).count();
    let is_unwanted = |ailment| slow_are_few || !is_slow(ailment);
    let mut sick: Vec<_> = (0..ailments.len()).filter(|&it| ailments[it].is_some_and(is_unwanted)).collect();
    sick.sort_by_key(|&position| std::cmp::Reverse(ailments[position]));
    sick.truncate(ailments.len().saturating_sub(least));
    sick
}

#[cfg(test)]
mod tests {
    use Ailment::*;

    use super::*;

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
