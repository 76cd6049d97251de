//! Which sick machines a run is better off without. This is a pure function of their ailments.

use tidewarp_messages::Ailment;

/// Gives the positions of those to leave out, so that at least `least` machines remain.
///
/// If half of the machines are slow, then slow is what this cluster is, and they all stay. On those that are `shunned`
/// the run gets nowhere, so they go however many they are, and do not count as slow. Each comes with the number of its last
/// failure. No trial tells when a mere suspect is well, so if some must stay, they are those that failed longest ago.
pub fn to_leave_out(ailments: &[Option<Ailment>], shunned: &[Option<u32>], least: usize) -> Vec<usize> {
    let is_slow = |&at: &usize| {
        shunned[at].is_none() && !matches!(ailments[at], Some(Ailment::WorkersDie | Ailment::Restarts))
    };
    let mut sick: Vec<_> = (0..ailments.len()).filter(|&at| ailments[at].is_some()).collect();
    let slow_are_few = sick.iter().copied().filter(is_slow).count() < ailments.len() - sick.len();
    sick.retain(|at| slow_are_few || !is_slow(at));
    let is_mild = |at: usize| shunned[at].is_none() && ailments[at] <= Some(Ailment::Starved);
    let failed_at = |at: usize| shunned[at].filter(|_| ailments[at] == Some(Ailment::Suspect));
    sick.sort_by_key(|&at| (is_mild(at), std::cmp::Reverse((ailments[at], failed_at(at)))));
    sick.truncate(ailments.len().saturating_sub(least));
    sick
}

#[cfg(test)]
mod tests {
    use Ailment::*;

    use super::*;

    fn to_leave_out(ailments: &[Option<Ailment>], least: usize) -> Vec<usize> {
        super::to_leave_out(ailments, &[None; 4], least)
    }

    #[test]
    fn of_the_shunned_the_one_that_failed_longest_ago_stays() {
        let ailments = [Some(Suspect), Some(Suspect), Some(Suspect), None];
        assert_eq!(super::to_leave_out(&ailments, &[Some(7), Some(3), Some(9), None], 2), [2, 0]);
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
