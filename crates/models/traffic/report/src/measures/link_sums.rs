//! Sums `link_stats` by link, with the delay that each causes as well as that which it holds.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use serde_json::json;
use tidewarp_model::Time;
use tidewarp_traffic::Link;

use super::areas::Areas;
use super::causes::{Causes, Passing};
use super::sheet::{Figures, Sheet};
use super::{Case, Measured, Units};
use crate::interval::Confidence;
use crate::origin_waits::OriginWaits;
use crate::roads::{LinkName, Roads};

const HOUR_MS: Time = 3_600_000;
/// A shorter delay, beyond that at a lone vehicle's red light, is not traced to another link.
const LEAST_TRACED_MS: u32 = 2000;
/// In a larger network only so many links get a row: those with the most delay.
const MOST_ROWS: usize = 500_000;

/// Of simulated vehicles.
#[derive(Clone, Copy, Default)]
struct Sums {
    volume: u64,
    travel_ms: u64,
    /// With the waits for it at origins.
    delay_ms: u64,
    caused_ms: u64,
    /// The vehicles of the last hour, and the most of any.
    lately: u32,
    peak: u32,
    peak_end: Time,
}

pub struct LinkSums {
    /// Both by number.
    links: Vec<Option<Link>>,
    sums: Vec<Sums>,
    /// The whole bins that are nearest to an hour.
    peak_ms: Time,
    /// Those of [`super::Seeds`], if it has any.
    volumes: Option<Vec<Vec<f64>>>,
}

pub struct LinkSheet {
    pub sheet: Sheet,
    /// One for each row.
    pub links: Vec<Link>,
}

impl LinkSums {
    pub fn read(case: &Case, roads: &Roads) -> Result<Self> {
        let mut links = Vec::new();
        for link in roads.links() {
            links.resize(links.len().max(link.id as usize + 1), None);
            links[link.id as usize] = Some(link);
        }
        let (mut causes, mut sums) = (Causes::new(roads, &links), vec![Sums::default(); links.len()]);
        let mut waits = BTreeMap::<(Time, u32), u64>::new();
        if let Some(table) = OriginWaits::table_in(&case.run.spec) {
            case.read(&case.run.spec.tables[table].name, |row| {
                let &[got_on, origin, exit, wait_ms] = row else { unreachable!() };
                let link = causes.leaving(origin as u32).find(|link| u64::from(link.exit) == exit);
                link.into_iter().for_each(|link| *waits.entry((got_on, link.id)).or_default() += wait_ms);
            })?;
        }

        let peak_ms = ((HOUR_MS + roads.bin_ms / 2) / roads.bin_ms).max(1) * roads.bin_ms;
        let (mut bin, mut last_hour) =
            (vec![Passing::default(); links.len()], VecDeque::<(Time, Vec<[u32; 2]>)>::new());
        let mut close_bin = |end: Time, rows: &[(u32, Passing)]| {
            while let Some((_, volumes)) =
                last_hour.pop_front_if(|(earlier, _)| earlier.saturating_add(peak_ms) <= end)
            {
                volumes.into_iter().for_each(|[link, volume]| sums[link as usize].lately -= volume);
            }
            last_hour.push_back((end, rows.iter().map(|&(link, passing)| [link, passing.volume]).collect()));
            rows.iter().for_each(|&(link, passing)| bin[link as usize] = passing);
            causes.begin_bin();
            for &(id, Passing { volume, travel_ms, .. }) in rows {
                let (Some(link), own) = (&links[id as usize], &mut sums[id as usize]) else { continue };
                let delay_ms = u64::from(volume) * u64::from(travel_ms.saturating_sub(link.free_flow_ms));
                own.volume += u64::from(volume);
                own.travel_ms += u64::from(volume) * u64::from(travel_ms);
                own.delay_ms += delay_ms;
                own.lately += volume;
                if own.lately > own.peak {
                    (own.peak, own.peak_end) = (own.lately, end);
                }
                let is_traced = travel_ms >= link.empty_ms().saturating_add(LEAST_TRACED_MS);
                sums[if is_traced { causes.root(link, &bin, end) } else { id } as usize].caused_ms +=
                    delay_ms;
            }
            while let Some(entry) = waits.first_entry().filter(|entry| entry.key().0 < end) {
                let ((_, id), wait_ms) = entry.remove_entry();
                let link = links[id as usize].as_ref().filter(|_| bin[id as usize].volume > 0);
                sums[id as usize].delay_ms += wait_ms;
                sums[link.map_or(id, |link| causes.root(link, &bin, end)) as usize].caused_ms += wait_ms;
            }
            rows.iter().for_each(|&(link, _)| bin[link as usize] = Passing::default());
        };
        let (mut open, mut rows) = (0, Vec::new());
        case.read("link_stats", |row| {
            let &[end, _, link, volume, travel_ms, queue] = row else { unreachable!() };
            if end != open {
                close_bin(std::mem::replace(&mut open, end), &std::mem::take(&mut rows));
            }
            rows.push((
                link as u32,
                Passing { volume: volume as u32, travel_ms: travel_ms as u32, queue: queue as u32 },
            ));
        })?;
        close_bin(open, &rows);
        close_bin(Time::MAX, &[]);
        Ok(Self { links, sums, peak_ms, volumes: case.seeds.as_ref().map(|seeds| seeds.volumes.clone()) })
    }

    /// What is driven on the links that end in a district.
    pub fn within(&self, areas: &Areas, district: &str, expansion: f64, units: Units) -> Figures {
        let number = areas.districts.iter().position(|name| name == district).map(|number| number as u32);
        let own = self.links.iter().zip(&self.sums).filter_map(|(link, sums)| Some((link.as_ref()?, sums)));
        let own = own.filter(|(link, _)| areas.district(link.to, None) == number);
        let (metres, travel_ms) = own.fold((0.0, 0), |(metres, ms), (link, sums)| {
            (metres + sums.volume as f64 * f64::from(link.length_m), ms + sums.travel_ms)
        });
        vec![
            (format!("vehicle_{}_on_its_roads", units.names()[0]), vec![expansion * units.distance(metres)]),
            ("vehicle_hours_on_its_roads".into(), vec![expansion * travel_ms as f64 / HOUR_MS as f64]),
        ]
    }
}

impl Measured {
    /// A link that it lacks had no traffic.
    fn link_figures(&self, number: Option<u32>, units: Units) -> Figures {
        let LinkSums { links, sums, peak_ms, volumes } = &self.links;
        let link = number.and_then(|number| links.get(number as usize)?.as_ref());
        let (sums, expansion) =
            (link.map_or(Sums::default(), |link| sums[link.id as usize]), self.roads.expansion());
        let hours = |ms: u64| expansion * ms as f64 / HOUR_MS as f64;
        let distance =
            expansion * sums.volume as f64 * units.distance(link.map_or(0.0, |link| link.length_m.into()));
        let peak = sums.peak_end.saturating_sub(*peak_ms)..sums.peak_end;
        let load = link
            .filter(|_| sums.peak > 0)
            .map_or(0.0, |link| f64::from(sums.peak) / self.roads.capacity_in(link, peak));
        let of_seed =
            |volumes: &Vec<f64>| number.and_then(|it| volumes.get(it as usize).copied()).unwrap_or(0.0);
        let volumes = volumes
            .as_ref()
            .map_or(vec![expansion * sums.volume as f64], |it| it.iter().map(of_seed).collect());
        let of_run = [
            ("peak_hour_volume".into(), expansion * f64::from(sums.peak) * HOUR_MS as f64 / *peak_ms as f64),
            ("volume_over_capacity".into(), load),
            (format!("speed_{}", units.names()[1]), distance / hours(sums.travel_ms)),
            ("delay_hours".into(), hours(sums.delay_ms)),
            ("delay_hours_caused".into(), hours(sums.caused_ms)),
        ];
        [("volume".into(), volumes)]
            .into_iter()
            .chain(of_run.map(|(heading, figure)| (heading, vec![figure])))
            .collect()
    }
}

pub fn sheet(own: &Measured, base: Option<&Measured>, units: Units) -> LinkSheet {
    let mut links = Vec::from_iter(own.links.links.iter().flatten().copied());
    if links.len() > MOST_ROWS {
        let sums = |link: &Link| own.links.sums[link.id as usize];
        links.select_nth_unstable_by_key(MOST_ROWS, |link| {
            (std::cmp::Reverse(sums(link).delay_ms.max(sums(link).caused_ms)), link.id)
        });
        links.truncate(MOST_ROWS);
        links.sort_unstable_by_key(|link| link.id);
    }
    let base = base.map(|base| (base, own.roads.numbers_in(&base.roads)));
    let mut sheet = Sheet::new(
        &["link", "link_id", "from_node_id", "to_node_id", "street"],
        Confidence::for_links(own.travel.seeds()),
    );
    for link in &links {
        let LinkName { id, from, to } = own.roads.link_name(link);
        let keys = vec![json!(link.id), id.into(), from.into(), to.into(), own.roads.street(link.id).into()];
        let before =
            base.as_ref().map(|(base, number_there)| base.link_figures(number_there(link.id), units));
        sheet.push(keys, own.link_figures(Some(link.id), units), before);
    }
    LinkSheet { sheet, links }
}
