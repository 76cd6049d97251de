//! The links that a scenario's incidents affect, by the user's own ids or coordinates.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::OnceLock;

use rstar::PointDistance;
use rstar::primitives::Line;
use tidewarp_model::{LpId, ScenarioError, Setting};
use tidewarp_traffic::{Edition, Incident, Link};

use crate::compiled::Compiled;
use crate::crs::is_in_degrees;
use crate::labels::Labels;
use crate::link_names::{LinkNames, NamedLinks};
use crate::network::file_error;
use crate::roads::{Point, bounds, metres_per_degree};

pub struct Incidents {
    /// Each imported link that has any, with each of its own in the scenario's order.
    on_links: Vec<(u32, Incident)>,
    circles: Vec<(Circle, Incident)>,
    /// By intersection. They are unpacked only for a link that a project adds.
    positions: OnceLock<Vec<Option<Point>>>,
}

struct Extent {
    /// Among those that were imported.
    links: BTreeSet<u32>,
    circle: Option<Circle>,
}

struct Circle {
    centre: Point,
    radius: f64,
    /// From the coordinates to the unit of the radius.
    scale: Point,
}

impl Incidents {
    pub fn read(root: &Setting, file: &Compiled, edition: Edition) -> Result<Self, ScenarioError> {
        let (mut on_links, mut circles) = (Vec::new(), Vec::new());
        for (incident, Extent { links, circle }) in read(root, file, edition)? {
            on_links.extend(links.into_iter().map(|link| (link, incident)));
            circles.extend(circle.map(|circle| (circle, incident)));
        }
        on_links.sort_by_key(|&(link, _)| link);
        Ok(Self { on_links, circles, positions: OnceLock::new() })
    }

    /// `new_ends` has the positions of those of its ends that a project adds.
    pub fn on(&self, link: &Link, new_ends: [Option<Point>; 2], file: &Compiled) -> Vec<Incident> {
        if link.id >= file.links() {
            let is_in =
                |circle: &Circle| self.line(link, new_ends, file).is_some_and(|line| circle.touches(&line));
            return self.circles.iter().filter(|(circle, _)| is_in(circle)).map(|it| it.1).collect();
        }
        let later = self.on_links[self.on_links.partition_point(|it| it.0 < link.id)..].iter();
        later.take_while(|it| it.0 == link.id).map(|it| it.1).collect()
    }

    /// A link that a project adds runs straight.
    fn line(&self, link: &Link, new_ends: [Option<Point>; 2], file: &Compiled) -> Option<[Point; 2]> {
        let positions = self.positions.get_or_init(|| {
            file.labels()
                .into_iter()
                .flat_map(|(labels, _)| labels.intersections)
                .map(|node| node.position)
                .collect()
        });
        let [from, to] = [link.from, link.to].map(|end| *positions.get(end as usize)?);
        Some([from.or(new_ends[0])?, to.or(new_ends[1])?])
    }
}

impl Circle {
    fn touches(&self, ends: &[Point]) -> bool {
        let from_centre =
            |point: Point| [0, 1].map(|axis| (point[axis] - self.centre[axis]) * self.scale[axis]);
        let [from, to] = [ends[0], ends[1]].map(from_centre);
        // A line of no length has no distance.
        Line::new(from, to).distance_2(&[0.0, 0.0]).min(from.distance_2(&[0.0, 0.0]))
            <= self.radius * self.radius
    }
}

struct Named<'a, F> {
    file: &'a Compiled,
    ids: Vec<String>,
    node_id: F,
}

impl<F: Fn(LpId) -> String> NamedLinks for Named<'_, F> {
    fn count(&self) -> usize {
        self.ids.len()
    }

    fn id_and_ends(&self, place: usize) -> (String, [LpId; 2]) {
        let link = self.file.link(place as u32);
        (self.ids[place].clone(), [link.from, link.to])
    }

    fn node_id(&self, node: LpId) -> String {
        (self.node_id)(node)
    }
}

fn read(root: &Setting, file: &Compiled, edition: Edition) -> Result<Vec<(Incident, Extent)>, ScenarioError> {
    let tables = root.get("incident").list()?;
    let is_circle =
        |table: &Setting| table.get("radius").optional().is_some() && table.get("links").optional().is_none();
    // Unpacking these is costly, and every worker does it.
    let damaged = |problem| file_error(root, problem);
    let labels = LazyCell::new(|| Labels::read(file.clone()));
    let ids = if tables.iter().all(is_circle) { Vec::new() } else { file.link_ids().map_err(damaged)? };
    let node_id = |lp: LpId| {
        labels.as_ref().map_or_else(|_| lp.to_string(), |labels| labels.intersections[lp as usize].id.clone())
    };
    let named = Named { file, ids, node_id };
    let index = LinkNames::of(&named);
    let links = |table: &Setting| {
        if is_circle(table)
            && edition == Edition::Original
            && tidewarp_legacy::network::is_first(&root.file(crate::network::FILE_KEY)?)
        {
            return links_in_share_of_map(table, file);
        }
        if is_circle(table) {
            return links_in_circle(table, labels.as_ref().map_err(|&problem| damaged(problem))?, edition);
        }
        if let Some(radius) = table.get("radius").optional() {
            return Err(radius.error("expected either `links`, or x, y and radius, and not both"));
        }
        Ok(Extent { links: links_named(&table.get("links"), (&index, &named), edition)?, circle: None })
    };
    tables.iter().map(|table| Ok((Incident::read(table)?, links(table)?))).collect()
}

fn links_named(
    list: &Setting,
    (index, links): (&LinkNames, &impl NamedLinks),
    edition: Edition,
) -> Result<BTreeSet<u32>, ScenarioError> {
    let items = list.list()?;
    let name = |item: &Setting| {
        let number = (edition < Edition::Corrections).then(|| item.integer(i128::MIN..=i128::MAX).ok());
        number.flatten().map_or_else(|| item.identifier(), |number| Ok(number.to_string()))
    };
    let names = items.iter().map(name).collect::<Result<Vec<_>, _>>()?;
    let mut numbers = BTreeSet::new();
    for (item, name) in items.iter().zip(&names) {
        numbers
            .extend(index.find(name, links).map_err(|bad| item.error(bad))?.into_iter().map(|it| it as u32));
    }
    if numbers.is_empty() {
        return Err(list.error("expected a list of link ids, or else x, y and radius"));
    }
    Ok(numbers)
}

/// As on a synthetic city: those whose middle is in the circle.
fn links_in_share_of_map(table: &Setting, file: &Compiled) -> Result<Extent, ScenarioError> {
    let circle = tidewarp_traffic::Circle::read(table)?;
    let size =
        [0, 1].map(|axis| (0..file.intersections()).map(|lp| file.location(lp)[axis]).fold(0.0, f64::max));
    let is_inside = |&link: &u32| {
        let [tail, head] = [file.link(link).from, file.link(link).to].map(|lp| file.location(lp));
        circle.contains([0, 1].map(|axis| (tail[axis] + head[axis]) / 2.0), size)
    };
    Ok(Extent { links: (0..file.links()).filter(is_inside).collect(), circle: None })
}

/// The radius is in metres if the coordinates are degrees, and otherwise in their own unit.
fn links_in_circle(table: &Setting, labels: &Labels, edition: Edition) -> Result<Extent, ScenarioError> {
    let coordinate = |key| table.get(key).number(-1e15..=1e15);
    let (centre, radius) = ([coordinate("x")?, coordinate("y")?], table.get("radius").number(0.0..=1e15)?);
    let positions = || labels.intersections.iter().filter_map(|node| node.position);
    let in_degrees = labels.crs.as_deref().is_some_and(|crs| match edition {
        Edition::Original | Edition::First => {
            ["EPSG:4326", "EPSG:4269", "EPSG:4258", "OGC:CRS84"].contains(&crs)
        }
        _ => is_in_degrees(crs, positions()),
    });
    let circle =
        Circle { centre, radius, scale: if in_degrees { metres_per_degree(centre[1]) } else { [1.0, 1.0] } };
    let touching =
        (0..).zip(&labels.links).filter(|(_, link)| link.shape.windows(2).any(|ends| circle.touches(ends)));
    let links: BTreeSet<u32> = touching.map(|(number, _)| number).collect();
    if !links.is_empty() {
        return Ok(Extent { links, circle: (edition > Edition::First).then_some(circle) });
    }
    let [[west, south], [east, north]] = bounds(positions());
    Err(table.get("radius").error(if west > east {
        "this network has no coordinates; expected `links` in place of x, y and radius".into()
    } else {
        format!(
            "no link passes through this circle; expected x from {west} to {east}, y from {south} to {north}, \
             and a radius in {}",
            if in_degrees { "metres" } else { "the same unit" }
        )
    }))
}
