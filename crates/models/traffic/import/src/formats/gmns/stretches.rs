//! What segments make of their link at one time. One that lies within another prevails, and inherits the rest.

use tidewarp_traffic::rules::Classes;

use super::calendar::holding;
use super::lanes::BOTH_WAYS_FIX;
use super::link_rules::Tolls;
use super::links::LinkRow;
use super::section::{Lane, Section, Side};
use super::segments::{NARROWS_BOTH_WAYS, Segment, Terms, Width};
use super::units::Units;
use super::uses::Purpose;
use crate::notes::{Kind, Notes};
use crate::problem::Result;
use crate::roads::Link;

/// A part of a link with the same lanes throughout.
#[derive(Clone)]
pub struct Stretch {
    pub section: Section,
    pub admitted: Classes,
    /// That of one lane. It is 0 while the stretch is closed.
    pub capacity: f64,
    /// The lanes that `segment_tod.csv` adds. Any others beyond the link's own are for turning.
    pub gained: f64,
}

/// In metres from the link's upstream end.
#[derive(Clone, Copy, PartialEq)]
struct Span(f64, f64);

impl Span {
    fn length(self) -> f64 {
        self.1 - self.0
    }

    fn encloses(self, other: Self) -> bool {
        self.0 <= other.0 && other.1 <= self.1 && self != other
    }

    /// Whether these cover it, but for rounding.
    fn is_covered_by(self, others: impl Iterator<Item = Self>) -> bool {
        let mut others = Vec::from_iter(others);
        others.sort_by(|one, other| one.0.total_cmp(&other.0));
        let slack = 0.01 * self.length();
        let reach = others
            .iter()
            .fold(self.0, |reach, it| if it.0 <= reach + slack { reach.max(it.1) } else { reach });
        reach > self.0 && reach + slack >= self.1
    }
}

pub struct Stretches<'a> {
    row: &'a LinkRow,
    link: &'a Link,
    units: &'a Units,
    /// The longest first.
    segments: Vec<(Span, &'a Segment)>,
}

impl Segment {
    fn at<Value: Copy + PartialEq>(
        &self,
        time: Option<u32>,
        field: impl Fn(&Terms) -> Option<Value>,
    ) -> Result<Option<Value>> {
        Ok(holding(&self.changes, time, &field)?.or(field(&self.usual)))
    }

    /// Only a speed depends on its length.
    fn check_length(&self, length_m: f64, units: &Units, notes: &mut Notes) -> Result<()> {
        if self.usual.speed.is_none() && self.changes.iter().all(|change| change.value.speed.is_none()) {
            return Ok(());
        }
        let (unit, slack_m) = (units.short_length, 10.0 + 0.1 * length_m);
        let problem = match self.span.map(|span| span.map(|end| end * unit.metres())) {
            None => "the segment has a speed, but no start_lr and end_lr".into(),
            Some([start, end])
                if start < -slack_m || end > length_m + slack_m || end - start < slack_m.min(2.0) =>
            {
                format!("the segment runs from {start:.1} m to {end:.1} m of a link of {length_m:.0} m")
            }
            Some(_) if units.is_short_length_stated => return Ok(()),
            Some(_) => {
                let what = "segments with a speed, taken to be measured in metres, or in feet beside miles (short_length)";
                notes.tally(Kind::Guess, what, &self.place);
                return Ok(());
            }
        };
        let fix = format!("give its ends in {}, or their unit as short_length in config.csv", unit.name());
        Err(self.place.clone().error(problem, fix))
    }
}

impl<'a> Stretches<'a> {
    pub fn of(row: &'a LinkRow, link: &'a Link, units: &'a Units, notes: &mut Notes) -> Result<Self> {
        let mut segments = Vec::new();
        for (segment, count) in row.segments.iter().zip(1..) {
            segment.check_length(link.length_m, units, notes)?;
            let span = match segment.span.map(|span| span.map(|end| end * units.short_length.metres())) {
                Some([start, end]) if segment.is_reversed => Span(link.length_m - end, link.length_m - start),
                Some([start, end]) => Span(start, end),
                // It is somewhere, and apart from all others.
                None => Span(-1e9 - f64::from(count), -1e9 - f64::from(count)),
            };
            segments.push((span, segment));
        }
        segments.sort_by(|(one, _), (other, _)| other.length().total_cmp(&one.length()));
        Ok(Self { row, link, units, segments })
    }

    fn whole(&self) -> Span {
        Span(0.0, self.link.length_m)
    }

    /// Whether nothing is left of the link as `link.csv` has it.
    pub fn cover_the_link(&self) -> bool {
        self.whole().is_covered_by(self.segments.iter().map(|&(span, _)| span))
    }

    /// Those of the segments. `own` is the link's.
    pub fn at(&self, time: Option<u32>, own: &Stretch) -> Result<Vec<Stretch>> {
        let spans = || self.segments.iter().map(|&(span, _)| span);
        let shows =
            |(span, _): &&(Span, &Segment)| !span.is_covered_by(spans().filter(|&it| span.encloses(it)));
        let stretch = |&(span, segment): &(Span, &Segment)| {
            let outer = self.segments.iter().filter(|(other, _)| other.encloses(span)).map(|&(_, it)| it);
            outer.chain([segment]).try_fold(own.clone(), |outer, inner| self.apply(inner, time, outer, own))
        };
        self.segments.iter().filter(shows).map(stretch).collect()
    }

    fn apply(
        &self,
        segment: &Segment,
        time: Option<u32>,
        mut stretch: Stretch,
        own: &Stretch,
    ) -> Result<Stretch> {
        let (stated, width) = (self.link.lanes, segment.at(time, |terms| terms.width)?);
        let is_timed = holding(&segment.changes, time, |terms| terms.width)?.is_some();
        if let Some(capacity) = segment.at(time, |terms| terms.capacity)? {
            stretch.capacity = self.units.for_a_lane(capacity, width.map_or(stated, |width| width.lanes));
        }
        if let Some(admitted) = segment.at(time, |terms| terms.admitted)? {
            stretch.admitted = admitted;
            stretch.section.open_to(admitted, stated);
        }
        let (section, uncounted) = (&mut stretch.section, self.row.layout.uncounted);
        let (before, unnamed) = (section.general(), change_lanes(segment, time, width, section)?);
        let motors = match width {
            Some(Width { lanes, .. }) if is_timed || lanes < stated => lanes + uncounted,
            // One that drops no lane widens with its link.
            Some(Width { lanes, .. }) => section.motors().max(own.section.motors() + lanes - stated),
            None => section.motors() - unnamed,
        };
        // A count may leave out the special lanes that the segment's own rows tell of.
        let fits_rows = !segment.lanes.is_empty() && width.is_some_and(|it| section.general() <= it.lanes);
        let is_doubtful =
            |lane: &Lane| lane.is_for_motors() && lane.number >= 0 && !section.is_general()(lane);
        if motors > uncounted
            && motors < section.motors()
            && !fits_rows
            && section.width(is_doubtful) > uncounted
        {
            let fix = "say which, by l_lanes_added, r_lanes_added, or a row of segment_lane.csv whose lane_num is 0";
            return Err(segment
                .place
                .clone()
                .error("the segment drops a lane, and not all are for the same uses", fix));
        }
        let least = if fits_rows { section.general() } else { section.general().min(1.0) };
        section.set_general((motors - section.reserved()).max(least));
        if self.row.may_run_both_ways() && section.general() < before {
            return Err(segment.place.clone().error(NARROWS_BOTH_WAYS, BOTH_WAYS_FIX));
        }
        if width.map_or(unnamed > 0.0 && motors <= 0.0, |width| width.lanes == 0.0) {
            stretch.capacity = 0.0;
        }
        let usual = segment.usual.width.map_or(stated, |width| width.lanes.max(stated));
        stretch.gained = width.map_or(stretch.gained, |width| (width.lanes - usual).max(0.0));
        Ok(stretch)
    }

    /// The time to drive the link, which would be `own_s` with no segments.
    pub fn seconds(&self, time: Option<u32>, own_s: f64) -> Result<f64> {
        let mut timed = Vec::new();
        for &(span, segment) in &self.segments {
            timed.extend(segment.at(time, |terms| terms.speed)?.map(|speed| (span, segment, speed)));
        }
        let length_m = self.link.length_m;
        let mut edges = Vec::from_iter(
            timed.iter().flat_map(|(span, ..)| [span.0, span.1]).map(|it| it.clamp(0.0, length_m)),
        );
        edges.sort_by(f64::total_cmp);
        let mut seconds = own_s;
        for piece in edges.windows(2).map(|ends| Span(ends[0], ends[1])).filter(|piece| piece.length() > 0.0)
        {
            let mut over = timed.iter().filter(|(span, ..)| span.0 <= piece.0 && piece.1 <= span.1);
            let Some(&(inner, segment, speed)) = over.next_back() else { continue };
            if let Some((_, other, _)) =
                over.find(|&&(span, _, other)| other != speed && !span.encloses(inner))
            {
                let problem = format!(
                    "the segment overlaps that of line {}, with another speed",
                    other.place.line.unwrap_or(0)
                );
                return Err(segment
                    .place
                    .clone()
                    .error(problem, "let one lie within the other, or apart from it"));
            }
            seconds +=
                piece.length() * (1.0 / (speed * self.units.speed.metres_a_second()) - own_s / length_m);
        }
        Ok(seconds)
    }

    /// What a class pays from end to end, which would be `own` with no segments. `of` gives its price.
    pub fn toll(&self, time: Option<u32>, own: f64, of: impl Fn(&Tolls) -> Option<f64>) -> Result<f64> {
        let mut paid = vec![(Span(f64::MIN, f64::MAX), own)];
        for &(span, segment) in &self.segments {
            let Some(price) = segment.at(time, |terms| of(&terms.tolls))? else { continue };
            match paid
                .iter()
                .position(|&(outer, price)| price > 0.0 && (outer == span || outer.encloses(span)))
            {
                None => paid.push((span, price)),
                Some(0) if self.whole().is_covered_by([span].into_iter()) => paid[0].1 = price,
                Some(outer) if price == 0.0 || price == paid[outer].1 => {}
                Some(_) => {
                    let problem =
                        "the segment has a toll, and so has the road around it, so either or both may be due";
                    return Err(segment.place.clone().error(problem, "give the whole price on one of them"));
                }
            }
        }
        Ok(paid.iter().map(|(_, price)| price).sum())
    }
}

/// Applies a segment's rows of lanes, and drops those at its sides. Gives how many more it drops without saying which.
fn change_lanes(
    segment: &Segment,
    time: Option<u32>,
    width: Option<Width>,
    section: &mut Section,
) -> Result<f64> {
    let (mut own, mut named, mut unnamed) = (Vec::new(), 0.0, 0.0);
    for (row, &parent) in segment.lanes.iter().zip(&segment.parents) {
        let (number, uses) = row.at(time)?;
        let parent = section.lanes.iter().position(|lane| parent.is_some() && lane.row == parent);
        let parent = parent.map(|place| section.lanes.remove(place));
        let mut lane = Lane { number, width: 1.0, ..parent.unwrap_or(Lane::for_all(number, 1.0)) };
        (lane.purpose, lane.admitted) = uses.unwrap_or((lane.purpose, lane.admitted));
        match (number, parent) {
            (0, Some(parent)) => named += f64::from(parent.is_for_motors()),
            // A lane that only the segment has is simply not there meanwhile.
            (0, None) if row.number != 0 && segment.usual.width.is_none() => {}
            (0, None) => unnamed += f64::from(lane.is_for_motors()),
            // Those who drive through have no use for a pocket.
            (..0, None) if lane.is_for_motors() => own.push(Lane { purpose: Purpose::OtherVehicles, ..lane }),
            _ => own.push(lane),
        }
    }
    for (side, dropped) in
        [Side::Left, Side::Right].into_iter().zip(width.map_or([0.0; 2], |width| width.dropped))
    {
        section.take_away((dropped - named).max(0.0), side, |lane| lane.number >= 0);
        named = (named - dropped).max(0.0);
    }
    section.lanes.retain(|lane| own.iter().all(|other| other.number != lane.number));
    own.sort_by_key(|lane| lane.number);
    own.dedup_by_key(|lane| lane.number);
    section.lanes.extend(own);
    Ok(unnamed)
}
