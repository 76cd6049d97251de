//! A speculating engine shows handlers events that are doubled, or whose causes never came.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewarp_model::hash::mix;
use tidewarp_model::{Effects, Journal, Memory, Model, Phase, QueueSums, Queues, Zeroable};

use crate::{SMALL, read};

#[test]
fn doubled_and_lost_events_cause_neither_a_fault_nor_an_endless_loop() {
    let model = read(SMALL, &["city.intersections=200", "demand.trips=40000", "queues.stuck=20s"]).unwrap();
    let (spec, constants) = (model.spec(), model.constants(&(0..200).into()));
    let blank =
        |id| (Zeroable::zeroed(), vec![Zeroable::zeroed(); model.cells(&constants, id)], Queues::default());
    let mut lps: Vec<_> = (0..200).map(blank).collect();
    let mut pending: BinaryHeap<_> = (0..200).map(|id| Reverse((spec.start, id, None))).collect();
    let queue_sums = &mut QueueSums::default();
    let (mut effects, mut sends) = (Effects::new(&spec), 0);

    while let Some(Reverse((now, id, event))) = pending.pop().filter(|next| next.0.0 < spec.end) {
        let (state, cells, queues) = &mut lps[id as usize];
        let memory =
            Memory { id, index: id as usize, constants: &constants, state, cells, queues, queue_sums };
        memory.run(Phase::Event, now, &mut Journal::default(), &mut effects, |lp| match &event {
            Some(event) => model.handle(lp, event),
            None => model.start(lp),
        });
        assert_eq!(effects.fault, None);
        for sent in effects.sent.drain(..) {
            sends += 1;
            let copies = [0, 2].get(mix(sends) as usize % 200).copied().unwrap_or(1);
            pending.extend(std::iter::repeat_n(Reverse((sent.time, sent.lp, Some(sent.payload))), copies));
        }
    }
    assert!(sends > 200_000);
}
