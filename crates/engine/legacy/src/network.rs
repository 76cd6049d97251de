//! Brings a `network.bin` of version 2 up to version 8. Versions 6 and 7 have that layout already.
//!
//! Each is `TWROADS`, a digit, a checksum, the length of each section, and the sections. Whoever reads the result checks
//! it, as it would any other file.

use std::collections::BTreeMap;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8] = b"TWROADS";
/// LZ4 cannot shrink anything by more, so a larger claimed size is a lie.
const BEST_COMPRESSION: usize = 255;

type Point = [f64; 2];
type Word = [u8; 4];

/// Whether it is of version 2, whose scenarios placed an incident's circle by shares of the map.
pub fn is_first(file: &[u8]) -> bool {
    file.starts_with(b"TWROADS2")
}

/// Whether the only builds that could run it, and did not note their rules, had edition 0.
pub fn has_original_rules(file: &[u8]) -> bool {
    is_first(file) || file.starts_with(b"TWROADS6")
}

/// Whether its import barred links, which only the scenario's opening comment tells before version 8. Nothing says which.
pub fn hides_barred_links(file: &[u8], scenario: &str) -> bool {
    matches!(file.strip_prefix(MAGIC), Some([b'2' | b'6' | b'7', ..]))
        && scenario.contains("links that no route may use, by --without-link")
}

/// Any other file is handed back as it is. `None` if it is damaged.
pub fn upgrade(file: Bytes) -> Option<Bytes> {
    if is_first(&file) { from_version_2(&file[MAGIC.len() + 1..]).map(Into::into) } else { Some(file) }
}

/// It had no tiles, centroids, signals, streets or zones, and each trip had a fixed departure.
fn from_version_2(file: &[u8]) -> Option<Vec<u8>> {
    let [intersections, links, exits, old_departures, routes, link_ids, labels] = sections(file)?;
    let records: &[[Word; 7]] = intersections.as_chunks().0.as_chunks().0;
    let lps = u32::try_from(records.len().checked_sub(1)?).ok()?;
    let tile_bits = tidewarp_model::ModelSpec::usual_tile_bits(lps);
    let (mut intersections, mut departures) = (Vec::new(), Vec::new());
    for (lp, &[x, y, first_link, first_exit, first_trip, start, first_route]) in (0_u32..).zip(records) {
        let [centroid, tile, new_start] =
            [0, lp >> tile_bits, departures.len().try_into().ok()?].map(u32::to_le_bytes);
        intersections.extend([
            x,
            y,
            centroid,
            tile,
            first_link,
            first_exit,
            first_trip,
            new_start,
            first_route,
        ]);
        if let Some(&[.., end, _]) = records.get(lp as usize + 1) {
            let [start, end] = [start, end].map(|word| u32::from_le_bytes(word) as usize);
            add_batches(old_departures.get(start..end)?, &mut departures);
        }
    }
    let links = Vec::from_iter(links.chunks(7 * size_of::<Word>()).flat_map(|link| [link, &[0; 4]].concat()));
    let tile_members = Vec::from_iter((0..lps).flat_map(u32::to_le_bytes));
    let (intersections, labels) = (intersections.as_flattened(), with_streets_and_zones(labels)?);
    let sections = [intersections, &links, exits, &tile_members, &departures, routes, link_ids, &labels];
    let (body, lengths) = (sections.concat(), sections.map(|section| (section.len() as u64).to_le_bytes()));
    Some([MAGIC, b"8", &xxh3_64(&body).to_le_bytes(), lengths.as_flattened(), &body].concat())
}

fn sections<const COUNT: usize>(file: &[u8]) -> Option<[&[u8]; COUNT]> {
    let (checksum, rest) = file.split_first_chunk()?;
    let (lengths, mut body) = rest.split_at_checked(COUNT * size_of::<u64>())?;
    (u64::from_le_bytes(*checksum) == xxh3_64(body)).then_some(())?;
    let take = |&length| body.split_off(..u64::from_le_bytes(length) as usize);
    lengths.as_chunks().0.iter().map(take).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// A trip was two varints: the time since the last, and its route. It becomes a batch of one, in a period of no length.
fn add_batches(trips: &[u8], batches: &mut Vec<u8>) {
    let mut varints = trips.split_inclusive(|&byte| byte < 0x80);
    while let (Some(delay), Some(route)) = (varints.next(), varints.next()) {
        batches.extend(delay.iter().chain(&[0, 1]).chain(route));
    }
}

fn with_streets_and_zones(labels: &[u8]) -> Option<Vec<u8>> {
    type Labels = (Option<String>, Vec<(String, Option<Point>)>, Vec<Vec<Point>>, Vec<(String, u32)>);
    let (size, compressed) = lz4_flex::block::uncompressed_size(labels).ok()?;
    let plain =
        (size <= BEST_COMPRESSION * compressed.len()).then(|| lz4_flex::decompress(compressed, size))?;
    let (crs, intersections, shapes, legs): Labels = postcard::from_bytes(&plain.ok()?).ok()?;
    let (streets, zones) = (vec![""; shapes.len()], BTreeMap::<String, u32>::new());
    let plain = postcard::to_stdvec(&(crs, intersections, shapes, streets, zones, legs)).ok()?;
    Some(lz4_flex::compress_prepend_size(&plain))
}
