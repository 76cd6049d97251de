//! A row of `link.csv` through the day, with all that the other tables say of it, as links and their rules.

use tidewarp_traffic::rules::{Ban, Classes, Hours, Narrows, Rules, Toll, Variation};

use super::calendar::{holding, joined, spells};
use super::link_rules::LinkRules;
use super::links::LinkRow;
use super::queues::{self, Queue};
use super::section::Side;
use super::stretches::{Stretch, Stretches};
use super::units::Units;
use crate::notes::{Kind, Notes};
use crate::options::CapacityPer;
use crate::problem::{Located, Result};
use crate::roads::{LANE_CAPACITY, Link};

struct Moment {
    queues: Vec<Queue>,
    /// [`Queue::at_end`], for each.
    ends: Vec<Option<[f64; 2]>>,
    seconds: f64,
    /// By class.
    tolls: Vec<f64>,
}

pub struct LinkDay<'a> {
    row: &'a LinkRow,
    rules: &'a LinkRules<'a>,
    /// With the figures that the row states.
    link: Link,
    usual: Moment,
    spells: Vec<(Hours, Moment)>,
}

impl<'a> LinkDay<'a> {
    pub fn new(
        row: &'a LinkRow,
        link: Link,
        rules: &'a LinkRules,
        units: &Units,
        notes: &mut Notes,
    ) -> Result<Self> {
        let stretches = Stretches::of(row, &link, units, notes)?;
        if rules.uses.classes().iter().any(|class| row.tolls.are_in_doubt(class, rules)) {
            notes.tally(
                Kind::Guess,
                "links with several tolls that fit one class, which pays the highest",
                row,
            );
        }
        let at = |time| {
            let mut own = own_stretch(row, &link, units, time)?;
            let mut all = stretches.at(time, &own)?;
            if stretches.cover_the_link() {
                own.widen_to_the_narrowest(&all);
            }
            let narrows = holding(&row.changes, time, |it| Some(()).filter(|()| it.narrows()))?.is_some();
            all.extend((narrows || own.capacity == 0.0 || !stretches.cover_the_link()).then(|| own.clone()));
            let problem = "lanes for different classes merge within this link";
            let queues =
                queues::of(&own, &all).ok_or_else(|| row.error(problem, "end the link where they do"))?;

            let usual_speed =
                row.speed.unwrap_or(link.length_m / link.free_flow_s / units.speed.metres_a_second());
            let factor =
                holding(&row.changes, time, |it| Some(it.speed? / usual_speed).filter(|it| it.is_normal()))?;
            let toll = |class| {
                let own = rules.price(class, &row.tolls, &row.changes, time, |it| &it.tolls)?;
                stretches.toll(own.unwrap_or(0.0), |it| {
                    rules.price(class, &it.usual.tolls, &it.changes, time, |it| &it.tolls)
                })
            };
            let last = (!row.segments.is_empty()).then(|| stretches.last(time, &own)).transpose()?;
            Ok(Moment {
                ends: queues.iter().map(|queue| queue.at_end(&own, last.as_ref()?)).collect(),
                queues,
                seconds: stretches.seconds(time, link.free_flow_s / factor.unwrap_or(1.0))?,
                tolls: rules.uses.classes().iter().map(toll).collect::<Result<_>>()?,
            })
        };
        let lanes = row.layout.rows.iter().chain(row.segments.iter().flat_map(|segment| &segment.lanes));
        let hours = (row.changes.iter().map(|it| &it.hours))
            .chain(row.segments.iter().flat_map(|segment| &segment.changes).map(|it| &it.hours))
            .chain(lanes.flat_map(|lane| &lane.changes).map(|it| &it.hours));
        let spells = spells(hours.flatten()).map(|hours| Ok((hours, at(Some(hours.from))?)));
        let (usual, spells) = (at(None)?, spells.collect::<Result<_>>()?);
        Ok(Self { row, rules, link, usual, spells })
    }

    fn moments(&self) -> impl Iterator<Item = &Moment> {
        [&self.usual].into_iter().chain(self.spells.iter().map(|(_, moment)| moment))
    }

    pub fn is_ever_driven(&self) -> bool {
        let is_driven = |moment: &Moment| moment.queues.iter().any(|it| it.admitted != Classes::NONE);
        self.row.for_cars || self.moments().any(is_driven)
    }

    /// One for each of its queues, with the figures of the first moment at which that is open.
    pub fn links(&self) -> Vec<Link> {
        let whole = Link { free_flow_s: self.usual.seconds, ..self.link.clone() };
        let of_queue = |place: usize| {
            let mut open = self.moments().filter_map(|moment| moment.queues.get(place));
            let &Queue { admitted, lanes, capacity } = open.find(|queue| queue.capacity > 0.0)?;
            let mut link = Link { lanes, capacity, ..whole.clone() };
            if place > 0 {
                let classes = self.rules.uses.classes().iter().zip(0..).filter(|&(_, id)| admitted.has(id));
                let names = Vec::from_iter(classes.map(|(class, _)| class.name.as_str()));
                link.street =
                    format!("{} (reserved for {})", link.street, names.join(" ")).trim_start().into();
            }
            Some(link)
        };
        let links = Vec::from_iter((0..).map_while(of_queue));
        if links.is_empty() { vec![whole] } else { links }
    }

    /// For the link at this place among its own, which has this number.
    pub fn add_rules(&self, place: usize, link: &Link, number: u32, rules: &mut Rules) {
        let all = self.rules.uses.all();
        let barred = self.line(|moment| match moment.queues.get(place) {
            Some(queue) => all.without(queue.admitted),
            None if place == 0 => all,
            // Its lanes are general ones meanwhile, or closed. No project lifts a ban of this form.
            None => Classes::ALL,
        });
        for (hours, classes) in barred.into_iter().chain(self.rules.bans_by_type(self.row)) {
            rules.bans.extend((classes != Classes::NONE).then(|| Ban {
                links: vec![number],
                classes,
                hours,
            }));
        }

        let first = rules.tolls.len();
        for class in 0..self.usual.tolls.len() {
            let classes = Classes::from_iter([class as u8]);
            for (hours, price) in self.line(|moment| moment.tolls[class]) {
                match rules.tolls[first..].iter_mut().find(|toll| (toll.hours, toll.price) == (hours, price))
                {
                    Some(toll) => toll.classes = toll.classes.with(classes),
                    None => {
                        rules.tolls.extend((price > 0.0).then_some(Toll::new(number, classes, hours, price)))
                    }
                }
            }
        }

        // While it admits nobody, those who are on it drive out.
        let widths = self.line(|moment| match moment.queues.get(place) {
            Some(queue) if queue.capacity == 0.0 => [0.0, 1.0],
            Some(queue) => [queue.capacity / link.capacity, queue.lanes / link.lanes],
            None if moment.queues.first().is_some_and(|general| general.capacity == 0.0) => [0.0, 1.0],
            None => [1.0; 2],
        });
        let of = |hours| Variation::of(number, hours);
        let widths =
            widths.into_iter().map(|(hours, [capacity, lanes])| Variation { capacity, lanes, ..of(hours) });
        let speeds = self.line(|it| if it.seconds > 0.0 { link.free_flow_s / it.seconds } else { 1.0 });
        let speeds = speeds.into_iter().map(|(hours, speed)| Variation { speed, ..of(hours) });
        rules.variations.extend(widths.chain(speeds).filter(|it| *it != of(it.hours)));
        for (hours, end) in self.line(|moment| *moment.ends.get(place)?) {
            let narrows = |[lanes_at_end, lane_flow_at_end]: [f64; 2]| Narrows {
                link: number,
                hours,
                lanes_at_end,
                lane_flow_at_end,
            };
            rules.narrows.extend(end.map(narrows));
        }
    }

    fn line<Value: PartialEq>(&self, value: impl Fn(&Moment) -> Value) -> Vec<(Hours, Value)> {
        joined(self.spells.iter().map(|(hours, moment)| (*hours, value(moment))))
    }
}

/// The link apart from its segments.
fn own_stretch(row: &LinkRow, link: &Link, units: &Units, time: Option<u32>) -> Result<Stretch> {
    let (usual, (mut section, is_usual)) = (row.section(None, link.lanes)?.0, row.section(time, link.lanes)?);
    let count = holding(&row.changes, time, |it| it.lanes)?;
    let mut capacity = match holding(&row.changes, time, |it| it.capacity)? {
        Some(_)
            if units.capacity_per == CapacityPer::Link
                && count.is_none()
                && section.reserved() > usual.reserved() =>
        {
            let holds = |hours: &Hours| time.is_some_and(|time| hours.contains(time.into()));
            let change =
                row.changes.iter().find(|it| it.value.capacity.is_some() && it.hours.iter().any(holds));
            let problem =
                "lane_tod.csv reserves a lane at this time, and this capacity may or may not include it";
            return Err(change
                .map_or(row.place(), |it| it.place.clone())
                .error(problem, "give the lanes that it is for"));
        }
        Some(capacity) => {
            units.for_a_lane(capacity, count.unwrap_or(link.lanes + section.motors() - usual.motors()))
        }
        None if link.lanes > 0.0 => link.capacity / link.lanes,
        None => row.capacity.unwrap_or(LANE_CAPACITY / units.capacity_scale),
    };
    if let Some(count) = count {
        // If `lane_tod.csv` tells of the same change, the count may leave out the lane that it reserves.
        let listed =
            if is_usual { 0.0 } else { section.width(|it| it.row.is_some() && section.is_general()(it)) };
        let motors = count + row.layout.uncounted;
        section.set_general((motors - section.reserved()).max(count.min(listed.max(1.0))));
        if is_usual {
            let is_general = section.is_general();
            section.take_away(section.motors() - motors.min(section.motors()), Side::Right, |it| {
                !is_general(it)
            });
        }
    }
    if count.map_or(is_usual && link.lanes == 0.0, |count| count == 0.0) {
        capacity = 0.0;
    }
    let admitted = holding(&row.changes, time, |it| it.admitted)?;
    if let Some(admitted) = admitted.filter(|&it| is_usual && it != row.admitted) {
        section.open_to(admitted, count.unwrap_or(link.lanes));
    }
    Ok(Stretch { section, admitted: admitted.unwrap_or(row.admitted), capacity, gained: 0.0, pockets: 0.0 })
}
