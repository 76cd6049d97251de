//! Whether a label names a lane, the whole road, or the sum of some lanes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewarp_import::InputError;
use tidewarp_import::reading::{Claim, Entry, Role, Statement, Sums, lists, words_of};

use super::file::Row;
use super::lanes::{Occasion, roads, spanning};

/// The role of a label for the whole road, whatever its lanes add up to.
pub const ROAD: &str = "road";

/// The words of a lane's name, by what they say.
#[derive(Default)]
struct LaneName {
    says_total: bool,
    /// By their first letters.
    directions: Vec<char>,
    numbers: Vec<u32>,
    /// Such as `hov`, `left` or `other`.
    kinds: Vec<String>,
    has_unknown_words: bool,
}

impl LaneName {
    fn new(label: &str) -> Self {
        let mut name = Self::default();
        // `All purpose 1` is a lane, and `Total 2 lanes` does not name the second.
        let words = format!(" {} ", words_of(label).join(" ")).replace(" all purpose ", " gp ");
        let words = Vec::from_iter(words.split_whitespace());
        for (at, word) in words.iter().enumerate() {
            let stem = word.trim_end_matches(char::is_numeric);
            name.numbers.extend(
                word[stem.len()..].parse::<u32>().ok().filter(|_| words.get(at + 1) != Some(&"lanes")),
            );
            match stem {
                _ if lists("totals", stem) || stem == "both" => name.says_total = true,
                _ if lists("bounds", stem) || lists("compass", stem) => {
                    name.directions.extend(stem.chars().next())
                }
                _ if lists("kinds of lanes", stem) || stem.len() == 1 => name.kinds.push(stem.into()),
                _ => {
                    name.has_unknown_words |=
                        !(stem.is_empty() || lists("plain", stem) || lists("of a road", stem))
                }
            }
        }
        name
    }

    /// `EB total` leaves out `WB 1`, `3-4 combined` leaves out `1`, and `All GP lanes` leaves out `HOV`.
    fn includes(&self, lane: &Self) -> bool {
        let spans = |number| {
            self.numbers.len() < 2
                || (self.numbers[0]..=self.numbers[self.numbers.len() - 1]).contains(number)
        };
        (self.directions.is_empty() || lane.directions.iter().all(|it| self.directions.contains(it)))
            && lane.numbers.iter().all(spans)
            && self.kinds.iter().all(|kind| lane.kinds.contains(kind))
    }

    fn names_no_part(&self) -> bool {
        self.says_total && self.directions.is_empty() && self.kinds.is_empty() && self.numbers.is_empty()
    }
}

/// `sums` are the labels that have proved to be sums on wider roads.
fn claim(whole: usize, entries: &[Entry], sums: &BTreeSet<String>) -> Claim {
    let (label, names) =
        (&entries[whole].name, Vec::from_iter(entries.iter().map(|it| LaneName::new(&it.name))));
    let (own, others) = (&names[whole], (0..entries.len()).filter(|&at| at != whole));
    let lanes = Vec::from_iter(others.clone().filter(|&at| !names[at].names_no_part()));
    // Such as `A+B`, but not `T+R` where nothing counts `R`.
    let joined = label.split(['+', '&']).map(str::trim).map(|part| {
        others.clone().find(|&at| !part.is_empty() && part != label && entries[at].name.ends_with(part))
    });
    let within = Vec::from_iter(
        lanes
            .iter()
            .copied()
            .filter(|&at| own.includes(&names[at]) && !(names[at].says_total && names[at].includes(own))),
    );
    match joined.collect::<Option<Vec<_>>>() {
        Some(parts) => Claim::Total(vec![parts]),
        None if own.says_total && !within.is_empty() => Claim::Total(vec![within]),
        None if sums.contains(label) => Claim::Perhaps(vec![lanes]),
        None if lists("lane or road", label) && lanes.len() > 1 => Claim::Perhaps(vec![lanes]),
        None if own.says_total || own.has_unknown_words => Claim::Suspect,
        None => Claim::Unknown,
    }
}

/// Rows for the whole road lose their lane, and those that add up only some lanes are taken out. Returns what was guessed.
pub fn settle(
    rows: &mut Vec<Row>,
    labels: &mut [Entry],
    occasions: &[Occasion],
    statement: &Statement,
) -> Result<Vec<String>, InputError> {
    let all = Vec::from_iter(labels.iter().map(|label| label.name.clone()));
    for label in labels.iter_mut().filter(|it| !it.is_stated && lists("whole road", &it.name)) {
        label.role = Role::Key(ROAD.into());
    }
    for label in labels
        .iter_mut()
        .filter(|it| !it.is_stated && words_of(&it.name).iter().any(|word| lists("no lanes", word)))
    {
        label.role = Role::Ignored;
        label.doubt = Some(format!("cannot tell whether the lane `{}` counts motor vehicles", label.name));
    }
    let roads_labels =
        BTreeSet::from_iter(labels.iter().filter(|it| it.role == Role::Key(ROAD.into())).map(|it| &it.name));
    rows.iter_mut().for_each(|row| _ = row.lane.take_if(|lane| roads_labels.contains(lane)));

    // Roads that have the same lanes are judged together.
    let mut layouts = BTreeMap::<_, Vec<Vec<usize>>>::new();
    let places = HashMap::<_, usize>::from_iter(all.iter().zip(0..));
    for road in roads(rows) {
        let lanes =
            BTreeSet::from_iter(road.iter().filter_map(|&at| places.get(rows[at].lane.as_ref()?).copied()));
        layouts.entry((usize::MAX - lanes.len(), Vec::from_iter(lanes))).or_default().push(road);
    }
    let (mut guesses, mut sums, mut subtotals, unjudged) =
        (Vec::new(), BTreeSet::new(), BTreeSet::new(), labels.to_vec());
    for ((_, lanes), roads) in layouts {
        let mut entries = Vec::from_iter(lanes.iter().map(|&lane| unjudged[lane].clone()));
        let mut claims = Vec::new();
        for (at, entry) in entries.iter().enumerate() {
            let stated = entry
                .role
                .vehicles()
                .into_iter()
                .flat_map(|it| &it.total_of)
                .map(|part| statement.find(part, &all));
            let stated = stated.collect::<Result<Vec<_>, _>>()?;
            claims.push(match () {
                () if !entry.is_stated => claim(at, &entries, &sums),
                () => {
                    Claim::Total(vec![(0..lanes.len()).filter(|&at| stated.contains(&lanes[at])).collect()])
                }
            });
        }
        let were_totals = Vec::from_iter(entries.iter().map(|it| it.role != Role::VEHICLES));
        guesses
            .extend(Sums::new(figures(rows, &roads, &entries, occasions), true).check(&mut entries, &claims));
        let parts = |entry: &Entry| entry.role.vehicles().map_or(Vec::new(), |it| it.total_of.clone());
        for ((entry, &lane), was_a_total) in entries.iter().zip(&lanes).zip(were_totals) {
            let (own, names_the_road) =
                (parts(entry), !entry.is_stated && LaneName::new(&entry.name).names_no_part());
            let is_covered = |other: &Entry| {
                !parts(other).is_empty()
                    || own.contains(&other.name)
                    || LaneName::new(&other.name).names_no_part()
            };
            let is_the_road = if own.is_empty() { names_the_road } else { entries.iter().all(is_covered) };
            for &at in roads.iter().flatten() {
                match rows[at].lane.as_ref() == Some(&entry.name) {
                    true if is_the_road => rows[at].lane = None,
                    true if !own.is_empty() => _ = subtotals.insert(at),
                    _ => {}
                }
            }
            sums.extend((!own.is_empty()).then(|| entry.name.clone()));
            if labels[lane].doubt.is_none()
                && (entry.doubt.is_some() || !was_a_total && (is_the_road || !own.is_empty()))
            {
                labels[lane] = Entry {
                    role: if is_the_road { Role::Key(ROAD.into()) } else { entry.role.clone() },
                    ..entry.clone()
                };
            }
        }
    }
    let mut places = 0..;
    rows.retain(|_| places.next().is_some_and(|at| !subtotals.contains(&at)));
    Ok(guesses)
}

/// For each of these lanes, its counts by road, period and occasion. A period that lacks a lane shows nothing.
fn figures(
    rows: &[Row],
    roads: &[Vec<usize>],
    lanes: &[Entry],
    occasions: &[Occasion],
) -> Vec<Vec<(usize, f64)>> {
    let (mut figures, mut next) = (vec![Vec::new(); lanes.len()], 0..);
    for road in roads {
        let (occasions, mut alike) =
            (spanning(rows, road, occasions), BTreeMap::<_, HashMap<_, Vec<f64>>>::new());
        for row in road.iter().map(|&at| &rows[at]) {
            let when = (
                row.period.clone().map(|it| [it.start, it.end]),
                Vec::from_iter(occasions.iter().map(|&at| &row.others[at])),
            );
            let lane = lanes
                .iter()
                .position(|it| Some(&it.name) == row.lane.as_ref())
                .expect("the road has these lanes");
            row.vehicles.into_iter().for_each(|count| {
                alike.entry(when.clone()).or_default().entry(lane).or_default().push(count)
            });
        }
        let most = alike.values().map(HashMap::len).max();
        for (counts, row) in alike.values().filter(|counts| Some(counts.len()) == most).zip(&mut next) {
            // A name that comes again has its mean.
            counts.iter().for_each(|(&lane, all)| {
                figures[lane].push((row, all.iter().sum::<f64>() / all.len() as f64))
            });
        }
    }
    figures
}
