//! The classes and the times of which a table speaks. The study's other trips stay as they are.

use std::collections::BTreeMap;

use tidewarp_traffic::rules::ClassId;

use super::pivot::Known;
use super::table::Table;
use crate::demand::Period;

/// A list of trips has gaps by chance. One that is so long, and in which the study has more than so many, is a part that it lacks.
const LEAST_GAP_MS: u32 = 3_600_000;
const MOST_TRIPS_BY_CHANCE: usize = 30;

/// By class, the starts and ends of times that do not touch, in order.
pub struct Coverage(BTreeMap<ClassId, Vec<[u32; 2]>>);

impl Coverage {
    /// `all` holds every trip of the base.
    pub fn of(table: &Table, known: &[Known], all: Period) -> Self {
        let mut periods = Vec::from_iter(table.volumes.iter().map(|it| (it.class, it.period)));
        periods.dedup();
        let mut departures = Vec::from_iter(known.iter().map(|it| it.depart).filter(|_| table.is_a_list));
        departures.sort_unstable();
        let is_by_chance = |[from, to]: [u32; 2]| {
            let before = |time| departures.partition_point(|&depart| depart < time);
            table.is_a_list && (to - from < LEAST_GAP_MS || before(to) - before(from) <= MOST_TRIPS_BY_CHANCE)
        };
        let of_class = |&class: &ClassId| {
            // A list names no class at a time when it has no trips of it.
            let own = periods.iter().filter(|it| table.is_a_list || it.0 == class).map(|it| it.1);
            let empty = table.empty_periods.iter().filter(|it| it.0.is_none_or(|own| own == class));
            let empty = empty.map(|it| it.1.unwrap_or(all));
            let mut spans = Vec::from_iter(own.chain(empty).map(|it| [it.start, it.start + it.length]));
            spans.sort_unstable();
            spans.dedup_by(|next, so_far| {
                let is_joined = next[0] <= so_far[1] || is_by_chance([so_far[1], next[0]]);
                so_far[1] = if is_joined { so_far[1].max(next[1]) } else { so_far[1] };
                is_joined
            });
            (class, spans)
        };
        Self(table.classes.iter().map(of_class).collect())
    }

    /// Whether it has the middle of this period.
    pub fn has(&self, class: ClassId, Period { start, length }: Period) -> bool {
        let (spans, middle) = (self.0.get(&class).map_or(&[][..], Vec::as_slice), start + length / 2);
        spans.get(spans.partition_point(|it| it[1] < middle)).is_some_and(|it| it[0] <= middle)
    }

    /// The parts that it has of the time between these two.
    pub fn within(&self, class: ClassId, [from, to]: [u32; 2]) -> impl Iterator<Item = Period> {
        let spans =
            self.0.get(&class).into_iter().flatten().map(move |span| span.map(|time| time.clamp(from, to)));
        spans.filter(|[start, end]| start < end).map(|[start, end]| Period { start, length: end - start })
    }

    pub fn in_words(&self, name_of: impl Fn(ClassId) -> String) -> String {
        let of_class = |(&class, spans): (&ClassId, &Vec<[u32; 2]>)| {
            let spans = spans.iter().map(|&[start, end]| Period { start, length: end - start }.to_string());
            format!("{} in {}", name_of(class), Vec::from_iter(spans).join(" and "))
        };
        Vec::from_iter(self.0.iter().map(of_class)).join(", and of ")
    }
}
