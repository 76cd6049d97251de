//! Sums `link_stats` in two ways: for each link over the whole run, and for each mark of the map in each period.

use std::ops::AddAssign;

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use arrow_array::types::{Int64Type, UInt32Type};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidewarp_model::{LpId, Time};

use crate::map::{Map, packed};
use crate::parts::column;
use crate::periods::Periods;
use crate::roads::Roads;

/// Rows come in the order of their links, so a thread keeps one shard for thousands of them.
const SHARD_BITS: u32 = 14;
const MOST_PERIODS: usize = 48;

pub struct LinkTally {
    pub periods: Periods,
    marks: usize,
    /// The sums are of simulated vehicles, and are multiplied by this as they are read out.
    expansion: f64,
    shards: Vec<Mutex<Vec<LinkTotals>>>,
    /// By period and mark. Empty until a period's first row.
    flows: Vec<Mutex<Vec<Flow>>>,
}

/// There is one for each of millions of links, so it is kept to 32 bytes.
#[derive(Clone, Copy, Default)]
pub struct LinkTotals {
    pub delay_ms: u64,
    pub vehicles: u32,
    /// The greatest mean travel time of any bin, and the first period that had it.
    pub worst_ms: u32,
    pub worst_period: u16,
    pub longest_queue: u16,
    pub to: LpId,
    free_flow_ms: u32,
    mark: u32,
}

#[derive(Clone, Copy, Default)]
struct Flow {
    vehicles: u64,
    free_flow_ms: u64,
    delay_ms: u64,
}

impl LinkTally {
    pub const COLUMNS: &[&str] = &["time", "link", "volume", "mean_travel_ms", "max_queue"];

    pub fn new(roads: &Roads, map: &Map) -> Self {
        let mut shards: Vec<Mutex<Vec<LinkTotals>>> = Vec::new();
        for link in roads.links() {
            let (shard, place) = locate(link.id);
            while shards.len() <= shard {
                shards.push(vec![LinkTotals::default(); 1 << SHARD_BITS].into());
            }
            let (mark, free_flow_ms) = (map.mark(roads, &link), link.free_flow_ms);
            shards[shard].get_mut()[place] =
                LinkTotals { to: link.to, free_flow_ms, mark, ..Default::default() };
        }
        let periods = Periods::of_bins(roads.span.clone(), roads.bin_ms, MOST_PERIODS);
        Self {
            periods,
            marks: map.marks(),
            expansion: roads.expansion(),
            shards,
            flows: (0..periods.count).map(|_| Mutex::default()).collect(),
        }
    }

    pub fn add(&self, batch: &RecordBatch) -> Result<()> {
        let numbers = |name| column::<UInt32Type>(batch, name);
        let (links, volumes, queues) = (numbers("link")?, numbers("volume")?, numbers("max_queue")?);
        let travel_times = numbers("mean_travel_ms")?;
        let (mut row, mut flows) = (0, Vec::<(u32, Flow)>::new());
        for bin in column::<Int64Type>(batch, "time")?.chunk_by(PartialEq::eq) {
            // A row bears the time at which its bin ends.
            let period = self.periods.containing((bin[0] as Time).saturating_sub(1));
            for neighbours in
                links[row..row + bin.len()].chunk_by(|&one, &next| locate(one).0 == locate(next).0)
            {
                let unknown = || "it has a link that the scenario lacks";
                let mut shard = self.shards.get(locate(neighbours[0]).0).with_context(unknown)?.lock();
                for &link in neighbours {
                    let totals = Some(&mut shard[locate(link).1])
                        .filter(|totals| totals.exists())
                        .with_context(unknown)?;
                    let flow = totals.add(period as u16, volumes[row], travel_times[row], queues[row]);
                    match flows.last_mut() {
                        Some((mark, sum)) if *mark == totals.mark => *sum += flow,
                        _ => flows.push((totals.mark, flow)),
                    }
                    row += 1;
                }
            }
            let mut sums = self.flows[period].lock();
            sums.resize(self.marks, Flow::default());
            flows.drain(..).for_each(|(mark, flow)| sums[mark as usize] += flow);
        }
        Ok(())
    }

    pub fn add_delay(&self, link: u32, ms: u64) {
        let (shard, place) = locate(link);
        self.shards[shard].lock()[place].delay_ms += ms;
    }

    /// Zeros if there is no such link.
    pub fn totals(&self, link: u32) -> LinkTotals {
        let (shard, place) = locate(link);
        self.shards.get(shard).map(|shard| shard.lock()[place].expanded(self.expansion)).unwrap_or_default()
    }

    /// Visits the links that anyone was delayed on, in order.
    pub fn for_each_delayed(&self, mut visit: impl FnMut(u32, &LinkTotals)) {
        for (shard, first) in self.shards.iter().zip((0..).step_by(1 << SHARD_BITS)) {
            let shard = shard.lock();
            (first..)
                .zip(shard.iter())
                .filter(|(_, totals)| totals.delay_ms > 0)
                .for_each(|(link, totals)| visit(link, &totals.expanded(self.expansion)));
        }
    }

    /// For each period, the whole network's sums and each mark's; or null if it had no traffic.
    pub fn periods_to_json(&self) -> Vec<Value> {
        let describe = |flows: &[Flow]| {
            let (mut all, mut marks) = (Flow::default(), Vec::with_capacity(2 * flows.len()));
            for flow in flows.iter().map(|flow| flow.expanded(self.expansion)) {
                all += flow;
                marks.push(flow.vehicles.try_into().unwrap_or(u32::MAX));
                marks.extend((flow.vehicles > 0).then(|| flow.speed_percent()));
            }
            json!({
                "vehicles": all.vehicles,
                "free_flow_ms": all.free_flow_ms,
                "delay_ms": all.delay_ms,
                "marks": packed(&marks),
            })
        };
        let periods = self.flows.iter().map(Mutex::lock);
        periods.map(|flows| if flows.is_empty() { Value::Null } else { describe(&flows) }).collect()
    }
}

impl LinkTotals {
    fn expanded(self, by: f64) -> Self {
        Self {
            delay_ms: expanded(self.delay_ms, by),
            vehicles: expanded(self.vehicles.into(), by).try_into().unwrap_or(u32::MAX),
            longest_queue: expanded(self.longest_queue.into(), by).try_into().unwrap_or(u16::MAX),
            ..self
        }
    }

    fn exists(&self) -> bool {
        self.free_flow_ms > 0
    }

    #[inline]
    fn add(&mut self, period: u16, volume: u32, travel_ms: u32, queue: u32) -> Flow {
        let vehicles = u64::from(volume);
        let delay_ms = vehicles * u64::from(travel_ms.saturating_sub(self.free_flow_ms));
        self.delay_ms += delay_ms;
        self.vehicles = self.vehicles.saturating_add(volume);
        self.longest_queue = self.longest_queue.max(queue.try_into().unwrap_or(u16::MAX));
        let badness = |travel_ms: u32, period: u16| u64::from(travel_ms) << 16 | u64::from(!period);
        let worst = badness(travel_ms, period).max(badness(self.worst_ms, self.worst_period));
        (self.worst_ms, self.worst_period) = ((worst >> 16) as u32, !(worst as u16));
        Flow { vehicles, free_flow_ms: vehicles * u64::from(self.free_flow_ms), delay_ms }
    }
}

impl Flow {
    fn expanded(self, by: f64) -> Self {
        let [vehicles, free_flow_ms, delay_ms] =
            [self.vehicles, self.free_flow_ms, self.delay_ms].map(|sum| expanded(sum, by));
        Self { vehicles, free_flow_ms, delay_ms }
    }

    /// The time that its vehicles would have taken on empty roads, over the time that they took.
    fn speed_percent(&self) -> u32 {
        (100.0 * self.free_flow_ms as f64 / (self.free_flow_ms + self.delay_ms) as f64 + 0.5) as u32
    }
}

impl AddAssign for Flow {
    fn add_assign(&mut self, other: Self) {
        self.vehicles += other.vehicles;
        self.free_flow_ms += other.free_flow_ms;
        self.delay_ms += other.delay_ms;
    }
}

fn expanded(sum: u64, by: f64) -> u64 {
    (sum as f64 * by).round() as u64
}

fn locate(link: u32) -> (usize, usize) {
    ((link >> SHARD_BITS) as usize, (link & ((1 << SHARD_BITS) - 1)) as usize)
}
