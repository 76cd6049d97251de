use std::time::Duration;

use tidewarp_fixtures::{config, heartbeat};
use tidewarp_messages::{AgentConfig, AgentHeartbeat, Draining};
use tidewarp_model::hash::mix;

use super::*;

fn hear(roster: &mut Roster, machine: &Address, can_keep: bool) {
    let draining = (!can_keep).then(Draining::default);
    roster.hear(Duration::ZERO, machine, AgentHeartbeat { draining, ..heartbeat() }, None);
}

/// Moves the pieces of every group to where they belong, until none moves.
fn settle(kept: &mut BTreeMap<Group, u64>, copies: usize, roster: &mut Roster) {
    for _ in 0..10 {
        let mut heaviest =
            Vec::from_iter(kept.iter().filter(|it| !it.0.iter().any(|it| roster.is_draining(it))));
        heaviest.sort_by_key(|it| Reverse(it.1));
        let mut groups = Groups::from_iter(heaviest.into_iter().map(|it| it.0.clone()));
        let (keepers, old) = (Keepers::of(roster, copies).unwrap(), std::mem::take(kept));
        for (group, runs) in &old {
            let new = keepers.regroup(group, group, &groups);
            groups.add(&new);
            *kept.entry(new).or_default() += runs;
        }
        roster.groups = groups;
        if *kept == old {
            return;
        }
    }
    panic!("pieces keep moving");
}

#[test]
fn a_slow_disk_is_given_pieces_only_if_no_other_will_do() {
    let group = |names: [&str; 2]| Group::from_iter(names.map(Address::from));
    let new_holders = |machines: &[&str], read_ms| {
        let mut roster = Roster::new(Duration::ZERO, &config(), None);
        for &machine in machines {
            let mut heartbeat = heartbeat();
            heartbeat.fitness.read_time = Duration::from_millis(if machine == "b" { read_ms } else { 5 });
            roster.hear(Duration::ZERO, &machine.into(), heartbeat, None);
        }
        let groups = Groups::from_iter([group(["a", "b"])]);
        Keepers::of(&roster, 2).unwrap().regroup(&group(["a", "lost"]), &["a".into()], &groups)
    };
    assert_eq!(new_holders(&["a", "b", "c"], 100), group(["a", "b"]));
    assert_eq!(new_holders(&["a", "b", "c"], 1000), group(["a", "c"]));
    assert_eq!(new_holders(&["a", "b"], 1000), group(["a", "b"]));
}

#[test]
fn no_machine_is_in_more_than_three_groups_whichever_run_together_and_whichever_are_lost() {
    let machines = Vec::from_iter((0..60).map(|it| Address::from(format!("m{it}"))));
    for copies in [2, 3] {
        let (mut roster, mut kept) = (Roster::new(Duration::ZERO, &config(), None), BTreeMap::new());
        machines.iter().for_each(|it| hear(&mut roster, it, true));
        for turn in 0..300 {
            let draw = |nth: u64| &machines[(mix(100 * turn + nth) % 60) as usize];
            let members =
                BTreeSet::from_iter((0..4 + turn % 40).map(draw).chain(&machines[turn as usize % 57..][..3]));
            let members = Vec::from_iter(members.into_iter().cloned());
            for ranks in &*roster.groups.among(&members, copies, &roster) {
                let group = BTreeSet::from_iter(ranks.iter().map(|&it| members[it as usize].clone()));
                *kept.entry(Group::from_iter(group)).or_default() += 1;
            }
            hear(&mut roster, draw(99), false);
            settle(&mut kept, copies, &mut roster);
            assert!(kept.keys().all(|it| it.len() == copies && !it.contains(draw(99))));
            hear(&mut roster, draw(99), true);
            let most = machines.iter().map(|it| kept.keys().filter(|group| group.contains(it)).count()).max();
            assert!(most <= Some(3), "{most:?} groups of {copies} in turn {turn}");
        }
    }
}

fn listed(hosts: usize) -> (Vec<Address>, Roster) {
    let hosts = Vec::from_iter((0..hosts).map(|it| Address::from(it.to_string())));
    let mut roster = Roster::new(Duration::ZERO, &AgentConfig { hosts: hosts.clone(), ..config() }, None);
    hosts.iter().for_each(|it| hear(&mut roster, it, true));
    (hosts, roster)
}

fn least_gap(group: &Group) -> usize {
    let places = Vec::from_iter(BTreeSet::from_iter(group.iter().map(|it| it.parse::<usize>().unwrap())));
    places.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap()
}

#[test]
fn copies_lie_far_apart_whichever_run_together_and_whichever_are_lost() {
    for (hosts, copies) in [4, 5, 7, 10, 11, 24, 61].into_iter().flat_map(|it| [(it, 2), (it, 3)]) {
        let (machines, mut roster) = listed(hosts);
        // As an earlier release may have left them.
        let neighbours = machines.chunks_exact(copies).map(|it| BTreeSet::from_iter(it.to_vec()));
        let mut kept = BTreeMap::from_iter(neighbours.map(|it| (Group::from_iter(it), 1)));
        for turn in 0..100 {
            let draw = |nth: u64| &machines[mix(100 * turn + nth) as usize % hosts];
            let lost = BTreeSet::from_iter((50..50 + turn % (hosts - copies + 1) as u64).map(draw));
            for is_back in [false, true] {
                lost.iter().for_each(|it| hear(&mut roster, it, is_back));
                let keepers = Keepers::of(&roster, copies).unwrap();
                let mut working = Vec::from_iter(BTreeSet::from_iter((0..1 + turn % 9).map(draw)));
                working.retain(|it| keepers.able.contains(it));
                let partners = keepers.partners(&working, &roster.groups);
                let members = Vec::from_iter(working.into_iter().cloned().chain(partners));
                let gap = keepers.able.len() / copies;
                for ranks in roster.groups.among(&members, copies, &roster).iter().filter(|_| gap > 1) {
                    let group = BTreeSet::from_iter(ranks.iter().map(|&it| members[it as usize].clone()));
                    let group = Group::from_iter(group);
                    assert!(least_gap(&group) >= gap, "{group:?} of {hosts} at work in turn {turn}");
                    *kept.entry(group).or_default() += 1;
                }
                settle(&mut kept, copies, &mut roster);
                for group in kept.keys() {
                    assert!(
                        group.len() == copies && least_gap(group) >= gap,
                        "{group:?} of {hosts} in turn {turn}"
                    );
                    let most =
                        group.iter().map(|it| kept.keys().filter(|other| other.contains(it)).count()).max();
                    assert!(most <= Some(3), "{most:?} groups of {copies} of {hosts} in turn {turn}");
                }
            }
        }
    }
}

#[test]
fn neither_a_loss_nor_a_join_moves_the_other_pairs() {
    let (machines, mut roster) = listed(10);
    let pairs = (0..5).map(|it| (Group::from([machines[it].clone(), machines[it + 5].clone()]), 1));
    let mut kept = BTreeMap::from_iter(pairs.skip(2));
    let before = kept.clone();
    [0, 1, 5, 6].iter().for_each(|&it| hear(&mut roster, &machines[it], false));
    settle(&mut kept, 2, &mut roster);
    (0..30).for_each(|it| hear(&mut roster, &it.to_string().into(), true));
    settle(&mut kept, 2, &mut roster);
    assert_eq!(kept, before);
}

/// Four agents take turns on two computers, so the middle ones have no partner that is both far and elsewhere.
#[test]
fn computers_come_before_distance_and_the_pieces_come_to_rest() {
    let (machines, mut roster) = listed(4);
    for (machine, chassis) in machines.iter().zip([1, 2, 1, 2]) {
        roster.hear(Duration::ZERO, machine, AgentHeartbeat { chassis, ..heartbeat() }, None);
    }
    let pair = |places: [usize; 2]| Group::from(places.map(|it| machines[it].clone()));
    let mut kept = BTreeMap::from([(pair([0, 1]), 1), (pair([1, 2]), 1), (pair([1, 3]), 1)]);
    settle(&mut kept, 2, &mut roster);
    assert_eq!(Vec::from_iter(kept.into_keys()), [pair([0, 3]), pair([1, 2])]);
}

#[test]
fn a_member_whose_only_partner_is_left_out_keeps_a_copy_beside_a_far_pair() {
    let (machines, roster) = listed(4);
    assert_eq!(*roster.groups.among(&machines[..3], 2, &roster), [vec![0, 2], vec![1, 0, 2], vec![2, 0]]);
    let enrolled = Keepers::among(machines[..3].iter().collect(), 2, &roster);
    assert_eq!(
        enrolled.partners(&[&machines[1]], &roster.groups),
        [machines[0].clone(), machines[2].clone()]
    );
}

#[test]
fn a_zone_counts_only_while_its_machine_can_keep_copies() {
    let (_, mut roster) = listed(6);
    let gaps = [None, Some(Draining::default())].map(|draining| {
        let guest = AgentHeartbeat { zone: Some("cloud".into()), draining, ..heartbeat() };
        roster.hear(Duration::ZERO, &"guest".into(), guest, None);
        Spacing::of(&roster, 2).least
    });
    assert_eq!(gaps, [1, 3]);
}

/// The hosts are listed port by port, so those that lie half the list apart share a computer.
#[test]
fn an_epoch_that_lacks_one_computer_has_no_copies_to_part_when_it_returns() {
    for (computers, agents) in [(50, 1), (100, 6)] {
        for lost in [0, 7, computers / 2 - 1, computers / 2, computers - 1] {
            let (machines, mut roster) = listed(computers * agents);
            for (place, machine) in machines.iter().enumerate() {
                let draining = (place % computers == lost).then(Draining::default);
                let heartbeat =
                    AgentHeartbeat { chassis: (place % computers) as u128, draining, ..heartbeat() };
                roster.hear(Duration::ZERO, machine, heartbeat, None);
            }
            let members = Vec::from_iter(machines.into_iter().filter(|it| !roster.is_draining(it)));
            let whole = Spacing::of(&roster, 2).once_all_are_back();
            for copyset in roster.groups.among(&members, 2, &roster).iter() {
                let holders = Vec::from_iter(copyset.iter().map(|&rank| &members[rank as usize]));
                assert!(whole.are_apart(holders.iter().copied()), "{holders:?} without computer {lost}");
            }
        }
    }
}
