//! The compiled form of a network and its trips: one file that travels with the scenario.
//!
//! Every section is in the order of the intersections, so whatever belongs to one is a block of each,
//! found through its record and read where it lies. Opening the file allocates nothing.
//!
//! The file comes from outside. [`Compiled::open`] checks the checksum and that the graph is whole. The
//! streams are decoded only when a tile needs them, and in such a way that any bytes mean something.

mod partition;
mod read;
mod rerouting;
mod rewrite;
mod tiles;
mod unrouted;
mod write;

use bytemuck::{Pod, Zeroable};
use tidewarp_traffic::{Link, Signal};

pub use read::Compiled;
pub use rewrite::TripCopy;
pub use unrouted::{FIRST_ADDED_TRIP, FIRST_SKIPPED_TRIP, Unrouted};
pub use write::compile;

/// A bit's position in the routes, and the destination.
pub type Route = [u32; 2];

const MAGIC: [u8; 7] = *b"TWROADS";
/// Of the layout and of the rules of the road, so that no run is begun under one set and resumed under another.
/// It is one character, and follows the magic in every version. This one stands for 10.
const VERSION: u8 = b'X';
/// Before 10 a signal's movements have no classes or lane sets, and no link has narrows. Before 9 no file has rules, and
/// before 8 no link is barred.
const EARLIEST_VERSION: u8 = b'6';

#[derive(Clone, Copy)]
enum Section {
    /// An [`IntersectionRecord`] for each, and one more that marks where the last one's parts end.
    Intersections,
    /// A [`LinkRecord`] for each, by downstream intersection. A link's number is its position here.
    Links,
    /// The links' numbers, by upstream intersection.
    Exits,
    /// The intersections' numbers, by tile.
    TileMembers,
    /// By origin, batches of the trips that share a destination and a period. A batch is varints: how much
    /// later its period starts than the origin's previous one, the period's length, the number of trips,
    /// and for each trip where its route starts among the origin's.
    Departures,
    /// For each distinct route, by origin, its destination as a varint; then each exit plus one, and a
    /// zero, in [`step_bits`] each.
    Routes,
    /// The user's link ids, and then their facility types if any has one, compressed. Workers read them only to find the links of incidents.
    LinkIds,
    /// The user's other ids and coordinates, the zoning, and from version 10 the trips' zones, compressed. Workers never read them.
    Labels,
    /// The rules of the road, compressed. From here on, each section follows its own length in 8 bytes.
    /// Earlier versions have none of them.
    Rules,
    /// A byte for each trip, if there are several classes.
    Classes,
    /// For each trip, if they came from plans, the number of the link at whose end it starts.
    DepartureLinks,
    /// [`Unrouted`] records. A file may end before this section, as those before version 10 do.
    Unrouted,
    /// In a whole table, the checksum of the sample that was thinned from it. Other files end before this section.
    Sample,
}

/// Those whose lengths the header lists.
const SECTIONS: usize = Section::Labels as usize + 1;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 7],
    version: u8,
    /// Of everything after the header.
    checksum: u64,
    section_bytes: [u64; SECTIONS],
}

/// Where an intersection lies, and where its part of each section begins.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct IntersectionRecord {
    location: [f32; 2],
    /// 1 if routes may not pass through it.
    centroid: u32,
    tile: u32,
    first_link: u32,
    first_exit: u32,
    first_trip: u32,
    departures: u32,
    routes: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct LinkRecord {
    pub from: u32,
    pub to: u32,
    /// Its place among the links that leave `from`, and among those that enter `to`.
    pub exit: u16,
    pub approach: u16,
    pub length_m: f32,
    pub free_flow_ms: u32,
    /// Vehicles an hour, for the whole population.
    pub capacity: f32,
    pub lanes: f32,
    /// A signal's cycle, offset and green time in seconds. All zero if there is none.
    signal: [u8; 3],
    /// 1 if no route may use it.
    pub barred: u8,
}

impl LinkRecord {
    /// Of a vehicle on its way down, or of a freed place on its way up.
    fn least_delay_ms(&self) -> u32 {
        self.free_flow_ms.min(Link::wave_ms_for(self.length_m)).max(1)
    }

    /// A light that is never green would hold vehicles for ever, so it counts as none.
    pub fn signal(&self) -> Option<Signal> {
        let [cycle_s, offset_s, green_s] = self.signal;
        (1..cycle_s).contains(&green_s).then_some(Signal { cycle_s, offset_s, green_s })
    }
}

/// The bits that a step of a route takes at an intersection with this many exits.
#[inline]
fn step_bits(exits: u32) -> u32 {
    u32::BITS - exits.leading_zeros()
}

fn put_varint(bytes: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

/// Reads a varint and moves past it. `None` if the bytes run out, or it is too long.
#[inline]
fn take_varint(bytes: &[u8], position: &mut u32) -> Option<u32> {
    let mut value = 0;
    for shift in (0..32).step_by(7) {
        let byte = *bytes.get(*position as usize)?;
        *position = position.checked_add(1)?;
        value |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
