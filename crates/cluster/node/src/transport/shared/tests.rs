use std::sync::Arc;
use std::time::Duration;

use tidewarp_worker::{Origin, Packet};

use super::{Endpoint, Layout, Segment};

const SENDERS: u32 = 5;
const FRAMES: u32 = 3000;

/// From nothing to several inboxes' worth, with words of zeros among the rest.
fn frame(sender: u32, number: u32) -> Vec<u8> {
    let length = if number % 500 == 499 { 700_001 } else { number * 37 % 2000 };
    (0..length).map(|index| if index / 16 % 3 == 0 { 0 } else { (index + number + sender) as u8 }).collect()
}

/// The receiver sleeps with no timeout, so a lost wake-up would hang it.
#[test]
fn each_senders_frames_arrive_whole_and_in_order() {
    let layout = Layout { first_worker: 0, workers: SENDERS as usize + 1, is_crowded: true };
    let segment = Arc::new(Segment::create(layout).unwrap());
    std::thread::scope(|scope| {
        for from in 1..=SENDERS {
            let descriptors =
                segment.descriptors().map(|descriptor| descriptor.try_clone_to_owned().unwrap());
            scope.spawn(move || {
                let mut endpoint =
                    Endpoint::new(Segment::open(layout, descriptors).unwrap().into(), from as usize);
                for number in 0..FRAMES {
                    endpoint.queue(
                        0,
                        Packet {
                            origin: Origin { from, is_urgent: false },
                            to: 0,
                            frame: &frame(from, number),
                        },
                    );
                    endpoint.flush();
                }
                while endpoint.is_blocked() {
                    std::thread::sleep(Duration::from_micros(100));
                    endpoint.flush();
                }
            });
        }
        let (mut endpoint, bell) = (Endpoint::new(segment.clone(), 0), segment.bell(0));
        let mut received = [0; SENDERS as usize];
        while received != [FRAMES; SENDERS as usize] {
            let awaited =
                (1..).zip(received).filter(|&(_, count)| count < FRAMES).min_by_key(|&(_, count)| count);
            if endpoint.prepare_to_sleep(awaited.map(|(sender, _)| sender)) {
                bell.sleep(None);
            }
            bell.take();
            if endpoint.has_frames() {
                endpoint.receive(|packet| {
                    let number = &mut received[packet.origin.from as usize - 1];
                    assert!(
                        packet.frame == frame(packet.origin.from, *number),
                        "frame {number} of {}",
                        packet.origin.from
                    );
                    *number += 1;
                });
            }
        }
    });
}
