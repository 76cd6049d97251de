//! Sums `link_stats` and the ledger by link, with the delay that each causes as well as that which it holds.

use std::collections::VecDeque;

use anyhow::Result;
use serde_json::json;
use tidewarp_model::Time;
use tidewarp_traffic::Link;

use super::areas::Areas;
use super::ledger::Ledger;
use super::sheet::{Figures, Sheet};
use super::{Case, Measured, Units};
use crate::interval::Confidence;
use crate::roads::{LinkName, Roads};

const HOUR_MS: Time = 3_600_000;
/// The mean over a longer time says too little of the busiest hour.
const LONGEST_PEAK_MS: Time = 3 * HOUR_MS / 2;
/// In a larger network only so many links get a row: those with the most delay.
const MOST_ROWS: usize = 500_000;

/// Of simulated vehicles.
#[derive(Clone, Copy, Default)]
struct Sums {
    volume: u64,
    travel_ms: u64,
    /// With all that the ledger adds.
    delay_ms: u64,
    caused_ms: u64,
    /// The vehicles of the last hour, and the most of any.
    lately: u32,
    peak: u32,
    /// The same in cars, and when that hour ended.
    cars_lately: f64,
    peak_cars: f64,
    peak_end: Time,
    /// The most of any such hour that one of its lane groups needed, if it has several.
    group_ms: Time,
}

pub struct LinkSums {
    /// Both by number.
    links: Vec<Option<Link>>,
    sums: Vec<Sums>,
    /// The whole bins that are nearest to an hour.
    peak_ms: Time,
    pub has_ledger: bool,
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
        let links = super::ledger::links_by_number(roads);
        let (ledger, mut sums) = (Ledger::of(case, roads, &links)?, vec![Sums::default(); links.len()]);
        let peak_ms = ((HOUR_MS + roads.bin_ms / 2) / roads.bin_ms).max(1) * roads.bin_ms;
        let cars = |end: Time, [link, volume]: [u32; 2]| {
            f64::from(volume) + ledger.as_ref().and_then(|it| it.more_cars.get(&(end, link))).unwrap_or(&0.0)
        };
        let mut last_hour = VecDeque::<(Time, [u32; 2])>::new();
        case.read("link_stats", |row| {
            let &[time, _, id, volume, travel_ms, _] = row else { unreachable!() };
            let (end, passed) = (roads.end_of_bin(time - 1), [id as u32, volume as u32]);
            while let Some((earlier, passed @ [link, volume])) =
                last_hour.pop_front_if(|it| it.0 + peak_ms <= end)
            {
                sums[link as usize].lately -= volume;
                sums[link as usize].cars_lately -= cars(earlier, passed);
            }
            let (Some(link), own) = (&links[id as usize], &mut sums[id as usize]) else { return };
            last_hour.push_back((end, passed));
            own.volume += volume;
            own.travel_ms += volume * travel_ms;
            own.delay_ms += volume * travel_ms.saturating_sub(link.free_flow_ms.into());
            own.lately += volume as u32;
            own.peak = own.peak.max(own.lately);
            own.cars_lately += cars(end, passed);
            if own.cars_lately > own.peak_cars {
                (own.peak_cars, own.peak_end) = (own.cars_lately, end);
            }
        })?;
        if let Some(Ledger { more_delay_ms, net_caused_ms, .. }) = &ledger {
            for ((own, more_ms), net_ms) in sums.iter_mut().zip(more_delay_ms).zip(net_caused_ms) {
                own.delay_ms += more_ms;
                own.caused_ms = (own.delay_ms as f64 + net_ms).round() as u64;
            }
        }
        for (&[link, _], bins) in ledger.iter().flat_map(|ledger| &ledger.used_ms) {
            let in_hour = |&end: &Time| bins.range(end..end + peak_ms).map(|(_, ms)| ms).sum();
            let own = &mut sums[link as usize];
            own.group_ms = bins.keys().map(in_hour).fold(own.group_ms, Time::max);
        }
        let volumes = case.seeds.as_ref().map(|seeds| seeds.volumes.clone());
        Ok(Self { links, sums, peak_ms, has_ledger: ledger.is_some(), volumes })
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
        let LinkSums { links, sums, peak_ms, has_ledger, volumes } = &self.links;
        let link = number.and_then(|number| links.get(number as usize)?.as_ref());
        let (sums, expansion) =
            (link.map_or(Sums::default(), |link| sums[link.id as usize]), self.roads.expansion());
        let hours = |ms: u64| expansion * ms as f64 / HOUR_MS as f64;
        let distance =
            expansion * sums.volume as f64 * units.distance(link.map_or(0.0, |link| link.length_m.into()));
        let span = &self.roads.span;
        let peak_start = sums.peak_end.saturating_sub(*peak_ms).max(span.start);
        let peak = peak_start..(peak_start + peak_ms).min(span.end);
        let load = link
            .filter(|_| sums.peak > 0)
            .map_or(0.0, |link| sums.peak_cars / self.roads.capacity_in(link, peak))
            .max(sums.group_ms as f64 / (span.end - span.start).min(*peak_ms) as f64);
        let counted_ms = (span.end - span.start).max(HOUR_MS).min(*peak_ms);
        let has_peak = counted_ms <= LONGEST_PEAK_MS;
        let has_cars = *has_ledger || self.roads.rules.classes.iter().all(|class| class.size == 1.0);
        let known = |is_known: bool, figure: f64| if is_known { figure } else { f64::NAN };
        let of_seed =
            |volumes: &Vec<f64>| number.and_then(|it| volumes.get(it as usize).copied()).unwrap_or(0.0);
        let volumes = volumes
            .as_ref()
            .map_or(vec![expansion * sums.volume as f64], |it| it.iter().map(of_seed).collect());
        let of_run = [
            (
                "peak_hour_volume".into(),
                known(has_peak, expansion * f64::from(sums.peak) * HOUR_MS as f64 / counted_ms as f64),
            ),
            ("volume_over_capacity".into(), known(has_peak && has_cars, load)),
            (format!("speed_{}", units.names()[1]), distance / hours(sums.travel_ms)),
            ("delay_hours".into(), known(*has_ledger, hours(sums.delay_ms))),
            ("delay_hours_caused".into(), known(*has_ledger, hours(sums.caused_ms))),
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
