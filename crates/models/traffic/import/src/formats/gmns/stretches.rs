//! What segments make of their link at one time.
//!
//! The link is cut at the ends of all of them. On each piece, every figure is that of the innermost segment that states
//! it, and the link's own only if none does.

use tidewarp_traffic::rules::Classes;

use super::calendar::holding;
use super::lanes::BOTH_WAYS_FIX;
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
    /// Those of its general lanes that are for turning left.
    pub pockets: f64,
}

impl Stretch {
    /// A lane that all of a link's stretches add runs from end to end, so it is no pocket.
    pub fn widen_to_the_narrowest(&mut self, stretches: &[Self]) {
        let through = stretches.iter().map(|it| it.section.general() - it.pockets).reduce(f64::min);
        if let Some(lanes) =
            through.filter(|&lanes| lanes > self.section.general() && self.section.general() > 0.0)
        {
            // A reserved lane that they open to all is no further one.
            let motors = stretches.iter().map(|it| it.section.motors()).fold(f64::MAX, f64::min);
            self.section.set_general(lanes.min(motors - self.section.reserved()).max(self.section.general()));
        }
    }
}

/// In metres from the link's upstream end.
#[derive(Clone, Copy, PartialEq)]
struct Span(f64, f64);

impl Span {
    fn length(self) -> f64 {
        self.1 - self.0
    }

    fn includes(self, other: Self) -> bool {
        self.0 <= other.0 && other.1 <= self.1
    }

    fn encloses(self, other: Self) -> bool {
        self.includes(other) && self != other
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
        let problem = match self.span {
            None => "the segment has a speed, but no start_lr and end_lr".into(),
            Some([start, end])
                if start < -slack_m || end > length_m + slack_m || end - start < slack_m.min(2.0) =>
            {
                format!("the segment runs from {start:.1} m to {end:.1} m of a link of {length_m:.0} m")
            }
            Some(_) if self.is_unit_stated => return Ok(()),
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
            let span = match segment.span {
                Some([start, end]) if segment.is_reversed => Span(link.length_m - end, link.length_m - start),
                Some([start, end]) => Span(start, end),
                // It is somewhere, and apart from all others.
                None => Span(-1e9 - f64::from(count), -1e9 - f64::from(count)),
            };
            segments.push((span, segment));
        }
        // On one stretch, a count of lanes includes what rows say of single ones.
        segments.sort_by_key(|(_, segment)| segment.usual.width.is_some());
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

    /// The parts between the segments' ends. A segment of no length is one too.
    fn pieces(&self) -> Vec<Span> {
        let spans = self.segments.iter().map(|&(span, _)| span);
        let mut edges = Vec::from_iter(spans.clone().flat_map(|span| [span.0, span.1]));
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        edges
            .windows(2)
            .map(|ends| Span(ends[0], ends[1]))
            .chain(spans.filter(|span| span.length() == 0.0))
            .collect()
    }

    fn over(&self, piece: Span) -> impl Iterator<Item = (Span, &'a Segment)> {
        self.segments.iter().copied().filter(move |(span, _)| span.includes(piece))
    }

    /// The statements of a figure on a piece that have no other within them. One that only repeats the link's `usual`
    /// figure prevails like any other, and is then left out, so that it follows the link's changes.
    fn prevailing<Value: Copy + PartialEq>(
        &self,
        piece: Span,
        time: Option<u32>,
        usual: Option<Value>,
        field: impl Fn(&Terms) -> Option<Value>,
    ) -> Result<Vec<(Span, &'a Segment, Value)>> {
        let mut stated = Vec::new();
        for (span, segment) in self.over(piece) {
            stated.extend(segment.at(time, &field)?.map(|value| (span, segment, value)));
        }
        let mut innermost = Vec::new();
        for &(span, segment, value) in &stated {
            let repeats = Some(value) == usual && holding(&segment.changes, time, &field)?.is_none();
            if !repeats && !stated.iter().any(|other| span.encloses(other.0)) {
                innermost.push((span, segment, value));
            }
        }
        Ok(innermost)
    }

    /// Those of the segments. `own` is the link's.
    pub fn at(&self, time: Option<u32>, own: &Stretch) -> Result<Vec<Stretch>> {
        self.shown_pieces().map(|piece| self.stretch(piece, time, own)).collect()
    }

    /// The one at the link's downstream end.
    pub fn last(&self, time: Option<u32>, own: &Stretch) -> Result<Stretch> {
        let ends = |piece: &Span| piece.0 <= self.link.length_m && piece.1 >= 0.99 * self.link.length_m;
        self.shown_pieces()
            .filter(ends)
            .last()
            .map_or(Ok(own.clone()), |piece| self.stretch(piece, time, own))
    }

    /// Rounded ends leave slivers.
    fn shown_pieces(&self) -> impl Iterator<Item = Span> {
        let shows = |piece: &Span| self.over(*piece).any(|(span, _)| piece.length() >= 0.01 * span.length());
        self.pieces().into_iter().filter(shows)
    }

    /// Where segments differ, and neither lies within the other, the stricter holds.
    fn stretch(&self, piece: Span, time: Option<u32>, own: &Stretch) -> Result<Stretch> {
        let (mut stretch, stated) = (own.clone(), self.link.lanes);
        let admitted = self.prevailing(piece, time, Some(self.row.admitted), |terms| terms.admitted)?;
        if let Some(admitted) = admitted.into_iter().map(|it| it.2).reduce(Classes::among) {
            stretch.admitted = admitted;
            stretch.section.open_to(admitted, stated);
        }
        let widths = self.prevailing(piece, time, None, |terms| terms.width)?;
        let narrowest = widths.into_iter().min_by_key(|(_, segment, Width { lanes, dropped, pockets })| {
            (
                *lanes == stated,
                lanes.to_bits(),
                *dropped == [0.0; 2],
                *pockets == 0.0,
                segment.lanes.is_empty(),
            )
        });
        for (span, segment) in self.over(piece) {
            let counts =
                narrowest.is_some_and(|(inner, it, _)| std::ptr::eq(it, segment) || span.encloses(inner));
            let width = segment.at(time, |terms| terms.width)?.filter(|_| counts);
            let has_rows = self.over(piece).any(|(other, it)| other == span && !it.lanes.is_empty());
            self.lay_lanes(segment, time, (width, has_rows), &mut stretch, own)?;
        }
        let lanes = narrowest.map(|(.., width)| width.lanes);
        let capacities = self.prevailing(piece, time, self.row.capacity, |terms| terms.capacity)?;
        let is_shut = lanes == Some(0.0) || stretch.capacity < own.capacity;
        stretch.capacity = match capacities.into_iter().map(|it| it.2).reduce(f64::min) {
            _ if is_shut => 0.0,
            Some(capacity) => self.units.for_a_lane(capacity, lanes.unwrap_or(stated)),
            None => own.capacity,
        };
        Ok(stretch)
    }

    fn lay_lanes(
        &self,
        segment: &Segment,
        time: Option<u32>,
        (width, has_rows): (Option<Width>, bool),
        stretch: &mut Stretch,
        own: &Stretch,
    ) -> Result<()> {
        let stated = self.link.lanes;
        let is_timed = holding(&segment.changes, time, |terms| terms.width)?.is_some();
        let (section, uncounted) = (&mut stretch.section, self.row.layout.uncounted);
        let (before, unnamed) = (section.general(), change_lanes(segment, time, width, section)?);
        let motors = match width {
            Some(Width { lanes, .. }) if is_timed || lanes < stated => lanes + uncounted,
            // One that drops no lane widens with its link.
            Some(Width { lanes, .. }) => {
                let of_outer =
                    if has_rows { 0.0 } else { (section.general() - own.section.general()).max(0.0) };
                (section.motors() - of_outer).max(own.section.motors() + lanes - stated)
            }
            None => section.motors() - unnamed,
        };
        // A count may leave out the special lanes that the segment's own rows tell of.
        let fits_rows = has_rows && width.is_some_and(|it| section.general() <= it.lanes);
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
        if self.row.may_run_both_ways() && section.general() < before.min(own.section.general()) {
            return Err(segment.place.clone().error(NARROWS_BOTH_WAYS, BOTH_WAYS_FIX));
        }
        if width.is_none() && unnamed > 0.0 && motors <= 0.0 {
            stretch.capacity = 0.0;
        }
        let usual = segment.usual.width.map_or(stated, |width| width.lanes.max(stated));
        stretch.gained = width.map_or(stretch.gained, |width| (width.lanes - usual).max(0.0));
        let listed = stretch.section.width(|lane| lane.number < 0);
        stretch.pockets = width
            .map_or(stretch.pockets, |width| if is_timed { 0.0 } else { (width.pockets - listed).max(0.0) });
        Ok(())
    }

    /// The time to drive the link, which would be `own_s` with no segments.
    pub fn seconds(&self, time: Option<u32>, own_s: f64) -> Result<f64> {
        let (length_m, mut seconds) = (self.link.length_m, own_s);
        for piece in self.pieces() {
            let metres = piece.1.min(length_m) - piece.0.max(0.0);
            let speeds = self.prevailing(piece, time, self.row.speed, |terms| terms.speed)?;
            let Some(&(_, segment, speed)) = speeds.last().filter(|_| metres > 0.0) else { continue };
            if let Some((_, other, _)) = speeds.iter().find(|other| other.2 != speed) {
                let problem = format!(
                    "the segment overlaps that of line {}, with another speed",
                    other.place.line.unwrap_or(0)
                );
                return Err(segment
                    .place
                    .clone()
                    .error(problem, "let one lie within the other, or apart from it"));
            }
            seconds += metres * (1.0 / (speed * self.units.speed.metres_a_second()) - own_s / length_m);
        }
        Ok(seconds)
    }

    /// What a class pays from end to end, which would be `own` with no segments. `of` gives its price.
    pub fn toll(&self, own: f64, of: impl Fn(&Segment) -> Result<Option<f64>>) -> Result<f64> {
        let mut paid = vec![(Span(f64::MIN, f64::MAX), own)];
        for &(span, segment) in &self.segments {
            let Some(price) = of(segment)? else { continue };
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
