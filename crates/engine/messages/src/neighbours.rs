//! Which machines one checks its links to. Between all pairs of 600 there would be 720,000 connections.

use tidewarp_checkpoint::Address;

/// In a cluster of up to this size, every machine checks every other.
const MOST_FOR_ALL_PAIRS: usize = 128;
const FEWEST_NEIGHBOURS: usize = 8;

/// The machines that follow the one at `position`, round the end of the list. Each of the `doublings` reaches twice as
/// far, so that a fault between two distant machines is found in the end. A check goes there and back, so half the list
/// covers every pair.
pub fn neighbours(machines: &[Address], position: usize, doublings: u32) -> Vec<Address> {
    if machines.len() <= MOST_FOR_ALL_PAIRS {
        return machines.to_vec();
    }
    following(machines, position, (FEWEST_NEIGHBOURS << doublings.min(16)).min(machines.len() / 2))
}

/// The same where every machine of the list checks at once, so that one of each pair is enough.
pub fn partners(machines: &[Address], position: usize, doublings: u32) -> Vec<Address> {
    if (2 * FEWEST_NEIGHBOURS + 1..=MOST_FOR_ALL_PAIRS).contains(&machines.len()) {
        return following(machines, position, machines.len() / 2);
    }
    neighbours(machines, position, doublings)
}

/// The same where no fault is expected between any two machines.
pub fn nearest(machines: &[Address], position: usize) -> Vec<Address> {
    if machines.len() <= 2 * FEWEST_NEIGHBOURS {
        return machines.to_vec();
    }
    following(machines, position, FEWEST_NEIGHBOURS)
}

fn following(machines: &[Address], position: usize, count: usize) -> Vec<Address> {
    (1..=count).map(|step| machines[(position + step) % machines.len()].clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_cluster_checks_few_pairs_at_first_and_all_in_the_end() {
        let machines: Vec<Address> = (0..601).map(|number| number.to_string().into()).collect();
        assert_eq!(neighbours(&machines, 599, 0).join(" "), "600 0 1 2 3 4 5 6");
        let checks = |from: usize, to: usize| neighbours(&machines, from, 6).contains(&machines[to]);
        assert!((1..601).all(|other| checks(0, other) || checks(other, 0)));
    }
}
