//! Which build this program is. Saved state is the model's raw memory, which only the same program can be trusted to read.

use std::fs::{self, File};
use std::io;

use elf::ElfStream;
use elf::endian::AnyEndian;
use tidewarp_process::EXECUTABLE;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The linker has usually hashed the program already, which spares every agent the reading of it.
pub fn identify() -> io::Result<u64> {
    let program = File::open(EXECUTABLE)?;
    Ok(match linkers_hash(&program) {
        Some(hash) => xxh3_64_with_seed(&hash, program.metadata()?.len()),
        None => xxh3_64(&fs::read(EXECUTABLE)?),
    })
}

fn linkers_hash(program: &File) -> Option<Vec<u8>> {
    let mut elf = ElfStream::<AnyEndian, _>::open_stream(program).ok()?;
    let note = *elf.section_header_by_name(".note.gnu.build-id").ok()??;
    Some(elf.section_data(&note).ok()?.0.to_vec())
}
