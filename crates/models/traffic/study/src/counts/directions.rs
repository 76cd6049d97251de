//! What the words in a column of directions say.

use super::file::Row;

/// A direction that begins with one of these is both, on a road that has two.
const TWO_WAYS: [&str; 5] = ["both", "twoway", "2way", "2w", "bidir"];
/// These are all that a road has, be it one or two.
const ALL_WAYS: [&str; 5] = ["all", "total", "combined", "alldirections", "sum"];
/// From the first of a row's nodes to the second, and back.
pub const ALONG: [&str; 4] = ["ab", "atob", "forward", "fwd"];
pub const AGAINST: [&str; 5] = ["ba", "btoa", "reverse", "rev", "backward"];
/// Each of these is one direction, though it does not say which.
const ONE_WAY: &str = "in inbound out outbound up down cw ccw clockwise anticlockwise counterclockwise + - +1 -1 pos neg \
                       positive negative increasing decreasing entry exit oneway 1way 1 2 3 4 5 6 7 8";
/// Anticlockwise.
const POINTS: [&str; 8] = ["e", "ne", "n", "nw", "w", "sw", "s", "se"];

/// In lower case, and with nothing between its words.
pub fn direction_of(row: &Row) -> Option<String> {
    row.direction.as_ref().map(|text| {
        // Alone or before a number, a minus is a direction.
        let has_letters = text.contains(char::is_alphabetic);
        text.to_lowercase().replace(|letter| has_letters && " -_>→".contains(letter), "")
    })
}

/// Such as `both`, or `nb/sb`. But `ns` may have been `N-S`, for the traffic from north to south.
pub fn names_two_ways(direction: &str) -> bool {
    let letters = abbreviated(direction).replace("and", "/");
    let points =
        Vec::from_iter(letters.split(['/', '+', '&', ',', 'b']).filter(|it| !it.is_empty()).map(eighths));
    TWO_WAYS.iter().any(|word| direction.starts_with(word))
        || matches!(points[..], [Some(one), Some(other)] if one.abs_diff(other) == 4)
}

pub fn is_whole_road(direction: &str) -> bool {
    names_two_ways(direction) || ALL_WAYS.contains(&direction)
}

pub fn is_surely_one_way(direction: &str) -> bool {
    let says_both = direction.starts_with("total") || direction.contains("to") && direction.contains("from");
    let names_a_place = ["to", "from"].iter().any(|word| direction.starts_with(word)) && !says_both;
    eighths(direction).is_some()
        || names_a_place
        || ONE_WAY.split(' ').chain(ALONG).chain(AGAINST).any(|word| word == direction)
}

/// A row's direction, unless it has none or both.
pub fn one_way(row: &Row) -> Option<String> {
    direction_of(row).filter(|direction| !is_whole_road(direction)).as_deref().map(abbreviated)
}

/// The eighths of a turn from the east to a direction such as `nb` or `southwest`.
pub fn eighths(direction: &str) -> Option<usize> {
    let letters = abbreviated(direction);
    POINTS.iter().position(|point| *point == letters.trim_end_matches(['b', '/']))
}

fn abbreviated(direction: &str) -> String {
    [("north", "n"), ("south", "s"), ("east", "e"), ("west", "w"), ("bound", "b")]
        .iter()
        .fold(direction.to_owned(), |text, (word, letter)| text.replace(word, letter))
}
