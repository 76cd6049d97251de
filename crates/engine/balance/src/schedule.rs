//! A trial: with `--cell N` from 100 up, the owners follow the file N.bin in `TIDEWARP_SCHEDULES`.

use tidewarp_model::{Time, WorkerId};
use tidewarp_settings::Settings;

/// The file has, for each change, the virtual time that is then left and every tile's owner, all as `u32`.
pub fn owners(settings: &Settings, tiles: usize, left: Time) -> Option<Vec<WorkerId>> {
    static FILES: std::sync::Mutex<Vec<(u32, Vec<u32>)>> = std::sync::Mutex::new(Vec::new());
    let number = settings.cell.filter(|&cell| cell >= 100)?;
    let mut files = FILES.lock().ok()?;
    if left == Time::MAX || files.iter().all(|(known, _)| *known != number) {
        let bytes =
            std::fs::read(format!("{}/{number}.bin", std::env::var("TIDEWARP_SCHEDULES").ok()?)).ok()?;
        let words = bytes.chunks_exact(4).map(|it| u32::from_le_bytes([it[0], it[1], it[2], it[3]]));
        *files = vec![(number, words.collect())];
    }
    let changes = || files[0].1.chunks_exact(tiles + 1);
    changes()
        .rfind(|change| Time::from(change[0]) >= left)
        .or(changes().next())
        .map(|change| change[1..].to_vec())
}
