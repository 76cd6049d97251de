//! The list of decoders.

mod agents;
mod messages;
mod networks;
mod rows;
mod saved;
mod scenarios;
mod tiles;

use messages::blanks;
use tidewarp_messages::{Message, Poll};
use tidewarp_register::supervisor::Report;
use tidewarp_worker::{Assignment, Notice};

use crate::Target;

const MIB: u64 = 1 << 20;

const fn target(
    name: &'static str,
    samples: fn() -> Vec<Vec<u8>>,
    decode: fn(&[u8]) -> bool,
    memory_mib: u64,
    rounds: usize,
) -> Target {
    Target { name, samples, decode, memory: memory_mib * MIB, rounds }
}

pub static TARGETS: &[Target] = &[
    target("agent_message", blanks::<Message>, messages::round_trip::<Message>, 16, 100_000),
    target("agent", agents::samples, agents::handle, 64, 20_000),
    target("assignment", blanks::<Assignment>, messages::round_trip::<Assignment>, 16, 30_000),
    target("poll", blanks::<Poll>, messages::round_trip::<Poll>, 16, 30_000),
    target("notice", blanks::<Notice>, messages::round_trip::<Notice>, 16, 30_000),
    target("supervisor_report", blanks::<Report>, messages::supervisor_report, 16, 30_000),
    target("record", messages::records, messages::record, 16, 30_000),
    target("submission", messages::submissions, messages::submission, 16, 30_000),
    target("frame", tiles::frames, tiles::frame, 32, 20_000),
    target("tile", tiles::tiles, tiles::tile, 32, 20_000),
    target("state_piece", tiles::state_pieces, tiles::state_piece, 32, 10_000),
    target("manifest", saved::manifests, saved::manifest, 16, 50_000),
    target("file_name", saved::file_names, saved::file_name, 1, 30_000),
    target("row_blocks", rows::blocks, rows::assemble, 64, 5_000),
    target("tail", rows::tails, rows::read_tail, 64, 5_000),
    target("parquet_part", rows::parts, rows::read, 64, 10_000),
    target("scenario", scenarios::samples, scenarios::run, 256, 3_000),
    target("network_files", networks::samples, networks::import, 256, 500),
];
