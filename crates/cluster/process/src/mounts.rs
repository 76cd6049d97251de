//! What the system's table of mounts tells of a folder, and of this process's control groups.

use std::fs::{read, read_to_string};
use std::path::{Path, PathBuf};

struct Mount {
    /// The folder of the file system that is seen at `point`.
    root: PathBuf,
    point: PathBuf,
    kind: String,
}

fn mounts() -> Vec<Mount> {
    let parse = |line: &str| {
        let (place, source) = line.split_once(" - ")?;
        let path =
            |field| Some(place.split(' ').nth(field)?.replace(r"\040", " ").replace(r"\134", r"\").into());
        Some(Mount { root: path(3)?, point: path(4)?, kind: source.split(' ').next()?.into() })
    };
    String::from_utf8_lossy(&read("/proc/self/mountinfo").unwrap_or_default())
        .lines()
        .filter_map(parse)
        .collect()
}

/// The type of the file system that holds a folder, such as `ext4` or `nfs4`.
pub fn file_system_of(folder: &Path) -> Option<String> {
    let folder = folder.canonicalize().ok()?;
    let above = mounts().into_iter().filter(|mount| folder.starts_with(&mount.point));
    Some(above.max_by_key(|mount| mount.point.as_os_str().len())?.kind)
}

/// The least that is set on this process's control group or on one above it, in version 1 or 2.
pub(crate) fn memory_limit() -> Option<u64> {
    let (memberships, mounts, mut limits) = (read_to_string("/proc/self/cgroup").ok()?, mounts(), Vec::new());
    for (controllers, group) in memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'))
    {
        let kind = match controllers {
            "" => "cgroup2",
            _ if controllers.split(',').any(|it| it == "memory") => "cgroup",
            _ => continue,
        };
        for mount in mounts.iter().filter(|mount| mount.kind == kind) {
            let group = Path::new(group).strip_prefix(&mount.root).unwrap_or(Path::new(""));
            limits.extend(group.ancestors().filter_map(|group| limit_in(&mount.point.join(group))));
        }
    }
    limits.into_iter().min()
}

fn limit_in(group: &Path) -> Option<u64> {
    // The last covers the groups above, which a container cannot see.
    let places = [
        ("memory.max", ""),
        ("memory.high", ""),
        ("memory.limit_in_bytes", ""),
        ("memory.stat", "hierarchical_memory_limit "),
    ];
    let limit = |(file, label)| {
        read_to_string(group.join(file)).ok()?.lines().find_map(|line| line.strip_prefix(label)?.parse().ok())
    };
    places.into_iter().filter_map(limit).min()
}
