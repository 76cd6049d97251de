//! Warns before a disk fills.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use bytesize::ByteSize;
use reqwest::Url;
use tidewarp_agent::AgentInput;
use tidewarp_telemetry::DiskRoom;
use tokio::sync::watch;

use crate::agent::Handle;

const INTERVAL: Duration = Duration::from_secs(1);
/// However large the disk, this much is enough.
const AMPLE_BYTES: u64 = 50_000_000_000;

/// The room on the fuller of an agent's disks, unless neither tells its size.
pub(crate) type Watch = watch::Receiver<Option<Room>>;

#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub free_bytes: u64,
    pub bytes: u64,
    /// What is free over what should be, in bytes or in inodes.
    margin: f64,
}

impl Room {
    fn new([free_bytes, bytes]: [u64; 2], [free_inodes, inodes]: [u64; 2]) -> Self {
        // A file system that makes inodes as it needs them counts none. Its margin is NaN, which `min` passes over.
        let of_inodes = free_inodes as f64 / (inodes / 20) as f64;
        Self {
            free_bytes,
            bytes,
            margin: of_inodes.min(free_bytes as f64 / AMPLE_BYTES.min(bytes / 10) as f64),
        }
    }

    fn of(folder: &Path) -> Option<Self> {
        let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
        Some(Self::new(
            [disk.f_bavail, disk.f_blocks].map(|it| it * disk.f_frsize),
            [disk.f_favail, disk.f_files],
        ))
    }

    pub(crate) fn is_short(self) -> bool {
        self.margin < 1.0
    }
}

/// It has a thread of its own, since a disk may hang.
pub(crate) fn watch(data: &Path, store: Option<&str>) -> io::Result<Watch> {
    let store = store.and_then(|url| Url::parse(url).ok()?.to_file_path().ok());
    let folders = Vec::from_iter(store.into_iter().chain([PathBuf::from(data)]));
    let (sender, receiver) = watch::channel(None);
    let mut alarm = Alarm::default();
    let mut look = move || {
        let rooms = folders.iter().filter_map(|folder| Some((folder.display(), Room::of(folder)?)));
        let fuller = rooms.min_by(|a, b| a.1.margin.total_cmp(&b.1.margin));
        if let Some((folder, room)) = fuller.as_ref().filter(|(_, room)| alarm.sounds_at(*room)) {
            let [free, size] = [room.free_bytes, room.bytes].map(ByteSize);
            tracing::warn!(
                %folder, %free, %size,
                "the disk is nearly full, in bytes or in inodes; `tidewarp delete` makes room"
            );
        }
        sender.send(fuller.map(|(_, room)| room)).is_ok()
    };
    thread::Builder::new().name("room".into()).spawn(move || {
        while look() {
            thread::sleep(INTERVAL);
        }
    })?;
    Ok(receiver)
}

/// Keeps the agent told, for its heartbeats.
pub(crate) async fn report(mut watch: Watch, agent: Handle) {
    let told =
        |it: Room| DiskRoom { free_bytes: it.free_bytes, bytes: it.bytes, is_nearly_full: it.is_short() };
    while watch.changed().await.is_ok() {
        let room = watch.borrow_and_update().map(told);
        agent.tell(AgentInput::Room(room)).await;
    }
}

/// The margin at the last warning. Checkpoints come and go, and must not bring one each.
#[derive(Default)]
struct Alarm(Option<f64>);

impl Alarm {
    fn sounds_at(&mut self, room: Room) -> bool {
        self.0.take_if(|_| room.margin > 2.0);
        let sounds = room.margin < self.0.map_or(1.0, |margin| margin / 2.0);
        self.0 = sounds.then_some(room.margin).or(self.0);
        sounds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_short_of_bytes_or_of_inodes() {
        let is_short = |gigabytes: [u64; 2], inodes| {
            Room::new(gigabytes.map(|it| it * 1_000_000_000), inodes).is_short()
        };
        assert!(is_short([9, 100], [0, 0]) && !is_short([11, 100], [0, 0]));
        assert!(is_short([49, 10_000], [500, 1000]) && !is_short([51, 10_000], [500, 1000]));
        assert!(is_short([90, 100], [49, 1000]));
    }

    #[test]
    fn the_warning_comes_again_when_the_room_has_halved_or_has_been_ample() {
        let mut alarm = Alarm::default();
        let frees = [500, 99, 110, 90, 49, 30, 0, 0, 300, 95];
        let sounded = frees.into_iter().filter(|&free| alarm.sounds_at(Room::new([free, 1000], [0, 0])));
        assert_eq!(Vec::from_iter(sounded), [99, 49, 0, 95]);
    }
}
