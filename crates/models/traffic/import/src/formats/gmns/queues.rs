//! The queues that a link becomes: one for its general lanes, and one for each set of classes that has lanes of its own.

use tidewarp_traffic::rules::Classes;

use super::stretches::Stretch;

#[derive(Clone, Copy, PartialEq)]
pub struct Queue {
    pub admitted: Classes,
    /// The room that it has.
    pub lanes: f64,
    /// What its narrowest stretch lets through.
    pub capacity: f64,
}

impl Queue {
    /// The lanes that it has on the link's last stretch and the capacity of each, over its own. `None` if they are the same.
    pub fn at_end(&self, own: &Stretch, last: &Stretch) -> Option<[f64; 2]> {
        let there = of(own, std::slice::from_ref(last))?.into_iter();
        let there =
            there.filter(|it| it.admitted.include(self.admitted)).min_by_key(|it| it.admitted.count())?;
        let factors =
            [there.capacity / last.capacity / self.lanes, last.capacity * self.lanes / self.capacity];
        let differs = factors.iter().any(|factor| (factor - 1.0).abs() > 1e-9);
        (differs && factors.iter().all(|factor| (1e-6..=1e6).contains(factor))).then_some(factors)
    }
}

/// The general one is first, and there is none if no class can drive from end to end. `own` is the link apart from
/// its segments. `None` if classes that are kept apart on one stretch have to share too little of another.
pub fn of(own: &Stretch, stretches: &[Stretch]) -> Option<Vec<Queue>> {
    let groups = |stretch: &Stretch, among: Classes| {
        let mut groups = stretch.section.groups(stretch.admitted.among(among));
        groups.retain(|&(classes, _)| classes != Classes::NONE);
        groups
    };
    let width = |groups: Vec<(Classes, f64)>| groups.iter().map(|(_, width)| width).sum::<f64>();
    if stretches.iter().any(|stretch| stretch.capacity == 0.0) {
        let admitted = stretches.iter().fold(Classes::ALL, |all, stretch| all.among(stretch.admitted));
        return Some(vec![Queue { admitted, lanes: 0.0, capacity: 0.0 }]);
    }
    let through = stretches.iter().fold(Classes::ALL, |through, stretch| {
        groups(stretch, through).iter().fold(Classes::NONE, |all, &(classes, _)| all.with(classes))
    });
    let own_lanes =
        Some(width(groups(own, through))).filter(|&it| it > 0.0).unwrap_or(own.section.general().max(1.0));
    let room = |stretch: &Stretch| {
        let capacity = |(classes, lanes): (Classes, f64)| {
            (classes, lanes.min(own_lanes + stretch.gained) * stretch.capacity)
        };
        Vec::from_iter(groups(stretch, through).into_iter().map(capacity))
    };
    let mut rooms = Vec::from_iter(stretches.iter().map(room));
    let mut sets = Vec::from_iter(rooms.iter().flatten().map(|&(classes, _)| classes));
    sets.sort_by_key(|classes| std::cmp::Reverse(classes.count()));

    let mut queues = Vec::new();
    for admitted in sets {
        let open =
            |room: &Vec<(Classes, f64)>| room.iter().filter(|it| it.0.include(admitted)).map(|it| it.1).sum();
        let capacity = rooms.iter().map(open).fold(f64::MAX, f64::min);
        if capacity < 1e-6 {
            continue;
        }
        for room in &mut rooms {
            room.iter_mut().rev().filter(|it| it.0.include(admitted)).fold(capacity, |wanted, (_, left)| {
                let taken = wanted.min(*left);
                *left -= taken;
                wanted - taken
            });
        }
        let lanes =
            groups(own, through).iter().find(|group| group.0 == admitted).map_or(1.0, |group| group.1);
        queues.push(Queue { admitted, lanes, capacity });
    }
    queues.sort_by_key(|queue| std::cmp::Reverse((queue.admitted == through, queue.capacity.to_bits())));
    if let [general, reserved @ ..] = &mut queues[..] {
        general.lanes =
            (own_lanes - reserved.iter().map(|queue| queue.lanes).sum::<f64>()).max(own_lanes.min(1.0));
    }
    queues
        .iter()
        .fold(Classes::NONE, |all, queue| all.with(queue.admitted))
        .include(through)
        .then_some(queues)
}
