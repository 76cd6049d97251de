//! The scenario keys that mean the same on every network.

use tidewarp_model::{ScenarioError, Setting, Time, format_clock};

use crate::Edition;

const DAY_MS: Time = 24 * 3_600_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    pub seed: u64,
    pub start: Time,
    pub end: Time,
    /// The period of `link_stats`.
    pub bin_ms: Time,
    /// Where each table is among those written, if it is written at all.
    pub(crate) trips_table: Option<usize>,
    pub(crate) link_stats_table: Option<usize>,
    pub(crate) events_table: Option<usize>,
    /// Where the two [`crate::delay_tables`] begin, if they are written.
    pub(crate) delay_tables: Option<usize>,
    /// Where the [`crate::incident_waits_table`] is. It goes with those two, if there are incidents.
    pub(crate) incident_waits_table: Option<usize>,
    /// Where the waits at origins go: the second of those two, or else the [`crate::aside_waits_table`].
    pub(crate) origin_waits_table: Option<usize>,
    /// Where the [ledger](crate::LedgerEntry) is. It is the last, so only the whole model can tell.
    pub(crate) ledger_table: Option<usize>,
    /// Where the [`crate::aside_speeds_table`] is, likewise, and how many traversals each of its rows stands for.
    pub(crate) speeds_table: Option<(usize, u64)>,
    /// Whether either of those two is written.
    pub(crate) records_leaving: bool,
    /// Where the [`crate::aside_costs_table`] is, likewise.
    pub(crate) costs_table: Option<usize>,
    /// How long a full link may hold up a vehicle before that is forced into it.
    pub stuck_ms: u32,
    /// Whether a link that is less than half full returns its places several at a time.
    pub(crate) batch_credits: bool,
    pub edition: Edition,
}

impl Settings {
    /// Where the [`crate::choice_tables`] begin, or `diversions` is, in a run that has either.
    pub(crate) fn choice_tables(&self) -> usize {
        self.delay_tables.map_or(0, |first| first + 2)
    }

    pub fn read(root: &Setting) -> Result<Self, ScenarioError> {
        let seed = root.get("seed").integer(0..=u64::MAX)?;
        let (start, end) = (root.get("start").clock()?, root.get("end").clock()?);
        if end <= start {
            return Err(root
                .get("end")
                .error(format!("expected a time after start, {}", format_clock(start))));
        }

        let (output, queues) = (root.get("output"), root.get("queues"));
        let mut tables = [None; 3];
        for (position, name) in output.get("tables").or("[trips, link_stats]").list()?.iter().enumerate() {
            let table = name.choice(&[("trips", 0), ("link_stats", 1), ("events", 2)])?;
            if tables[table].replace(position).is_some() {
                return Err(name.error("named twice; expected each table once at most"));
            }
        }
        let [trips_table, link_stats_table, events_table] = tables;
        let chosen = tables.iter().flatten().count();
        let delay_tables = output.get("delays").or(false).flag()?.then_some(chosen);
        let aside_waits_table = output.get("aside_waits").or(false).flag()?.then_some(chosen);
        let has_incidents = !root.get("incident").list()?.is_empty();
        let edition = Edition::read(root)?;
        let has_incident_waits = has_incidents && edition >= Edition::IncidentWaits;
        let ledger_table = output.get("aside_ledger").or(false).flag()?.then_some(chosen);
        let weight = output.get("aside_speeds").or(0).integer(0..=1 << 20)?;
        Ok(Self {
            seed,
            start,
            end,
            bin_ms: output.get("bin").or("15m").duration(1000..=1000 * DAY_MS)?,
            trips_table,
            link_stats_table,
            events_table,
            delay_tables,
            incident_waits_table: delay_tables.filter(|_| has_incident_waits).map(|first| first + 2),
            origin_waits_table: delay_tables.map(|first| first + 1).or(aside_waits_table),
            ledger_table,
            speeds_table: (weight > 0).then_some((chosen, weight)),
            records_leaving: ledger_table.is_some() || weight > 0,
            costs_table: output.get("aside_costs").or(false).flag()?.then_some(chosen),
            stuck_ms: queues.get("stuck").or("2m").duration(1000..=10 * DAY_MS)? as u32,
            batch_credits: queues.get("batch_credits").or(true).flag()?,
            edition,
        })
    }
}
