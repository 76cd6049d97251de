//! The scenarios that a seed may draw. Each has a few thousand events, so that a seed costs milliseconds.

mod stress;
mod truth;

use std::ops::RangeInclusive;
use std::sync::Arc;

pub use stress::Stress;
use tidewarp_kernel::Simulation;
use tidewarp_model::{Model, Scenario, Time};
use tidewarp_phold::Phold;
use tidewarp_traffic::SyntheticTraffic;
pub use truth::Truth;

use crate::rng::Rng;

/// The least budget that the settings allow.
pub const TIGHT_MEMORY: u64 = 16 << 20;

/// A scenario, its model, and what must come of it.
pub struct Subject {
    pub scenario: Scenario,
    pub simulation: Arc<dyn Simulation>,
    pub truth: Truth,
    /// What each tile claims to take of the memory budget.
    pub tile_bytes: u64,
}

impl Subject {
    pub fn of<M: Model>(text: &str) -> Self {
        let text = format!("model = '{}'\n{text}", M::NAME);
        let scenario = Scenario::new("drawn.toml", &text, &[""; 0]).expect("the scenario is well formed");
        let model = M::from_scenario(&scenario).expect("the scenario is within the model's limits");
        Self { scenario, truth: Truth::of(&model), simulation: Arc::new(model), tile_bytes: 0 }
    }

    /// The one whose scenario has this text.
    pub(crate) fn parse(text: &str) -> Self {
        let (model, rest) = text.split_once('\n').expect("the first line names the model");
        let claim = rest.lines().find_map(|line| line.strip_prefix("tile_bytes = ")?.parse().ok());
        match (model.split('\'').nth(1), claim) {
            (Some(Phold::NAME), _) => Self::of::<Phold>(rest),
            (Some(SyntheticTraffic::NAME), _) => Self::of::<SyntheticTraffic>(rest),
            (_, None | Some(0)) => Self::of::<Stress<1>>(rest),
            (_, Some(tile_bytes)) => Self { tile_bytes, ..Self::of::<Stress<1024>>(rest) },
        }
    }

    /// One whose tiles lie in enough rows and columns for a grid of a dozen machines.
    pub(crate) fn draw_map(rng: &mut Rng) -> Self {
        traffic(rng, 400..=700)
    }

    pub(crate) fn draw(rng: &mut Rng, workers: u64) -> Self {
        match rng.below(20) {
            _ if workers >= 100 => phold(rng, 2 * workers, 2),
            0..7 => {
                let (lps, reach) = (rng.pick(&[1, 3, 8, 8, 20, 20, 50, 50, 520]), rng.pick(&[0, 0, 1, 4]));
                phold(rng, lps, reach)
            }
            7..9 => traffic(rng, 9..=36),
            9..17 => stress::<1>(rng, None),
            _ => stress::<1024>(rng, Some(workers)),
        }
    }
}

fn phold(rng: &mut Rng, lps: u64, reach: u64) -> Subject {
    let (seed, start_events) = (rng.word() >> 2, rng.pick(&[1, 1, 2, 4]));
    let remote_ppm = rng.pick(&[100_000, 500_000, 1_000_000]);
    // Massed ties, a lookahead of one tick, the usual case, and times far past 2^32.
    let (lookahead, mean_delay): (Time, Time) =
        rng.pick(&[(1, 1), (1, 3), (1, 40), (100, 1000), (1 << 31, 1 << 34)]);
    let end = mean_delay * (rng.within(300..=3000) / (lps * start_events)).clamp(4, 120);
    Subject::of::<Phold>(&format!(
        "seed = {seed}\noutput.tables = ['events']\nphold = {{ lps = {lps}, start_events = {start_events}, \
         remote_ppm = {remote_ppm}, reach = {reach}, lookahead = {lookahead}, mean_delay = {mean_delay}, \
         end = {end} }}"
    ))
}

fn traffic(rng: &mut Rng, intersections: RangeInclusive<u64>) -> Subject {
    let (seed, intersections, trips) = (rng.word() >> 2, rng.within(intersections), rng.within(50..=300));
    let capacity = rng.pick(&[0.0, 0.2, 1.0]);
    Subject::of::<SyntheticTraffic>(&format!(
        "seed = {seed}\nstart = '07:00'\nend = '07:06'\noutput.bin = '2m'\nqueues.stuck = '30s'\n\
         city.intersections = {intersections}\n\
         demand = {{ trips = {trips}, mean_links = 4, profile = [['07:00', 1.0], ['07:04', 0.0]] }}\n\
         incident = [{{ from = '07:01', to = '07:03', x = 0.5, y = 0.5, radius = 0.3, capacity = {capacity:?} }}]"
    ))
}

/// With `squeezed` workers, the tiles claim a good part of their memory.
fn stress<const WORDS: usize>(rng: &mut Rng, squeezed: Option<u64>) -> Subject {
    let (seed, lps, tile_bits) =
        (rng.word() >> 2, rng.within(2..=if squeezed.is_some() { 12 } else { 48 }), rng.within(0..=3));
    let (start, longest_delay) = (rng.pick(&[0, 1000, 1 << 40]), rng.pick(&[1, 2, 5, 100, 1 << 33]));
    let span = (longest_delay + 1)
        * (rng.within(100..=if squeezed.is_some() { 250 } else { 800 }) / lps).clamp(3, 60);
    let end = start + span;
    let doom = if rng.one_in(12) { start + rng.within(0..=span) } else { end };
    let echo_rows = if squeezed.is_some() && rng.one_in(25) { 600 } else { rng.within(0..=2) };
    let tiles_each = |workers| lps.div_ceil(1 << tile_bits).div_ceil(workers);
    let tile_bytes =
        squeezed.map_or(0, |workers| TIGHT_MEMORY * rng.within(15..=65) / 100 / tiles_each(workers));
    let subject = Subject::of::<Stress<WORDS>>(&format!(
        "seed = {seed}\nlps = {lps}\ntile_bits = {tile_bits}\nstart = {start}\nend = {end}\n\
         longest_delay = {longest_delay}\necho_rows = {echo_rows}\ndoom = {doom}\ntile_bytes = {tile_bytes}"
    ));
    Subject { tile_bytes, ..subject }
}
