//! Real road networks and their demand, for the traffic model.
//!
//! [`import`] reads GMNS, MATSim, TNTP or OpenStreetMap files, routes the trips that have no route, and compiles it all
//! into one file beside a scenario. [`ImportedTraffic`] runs such a scenario, and [`Labels`] gives back the
//! user's ids and coordinates for the numbers in its output. `docs/guide/importing.md` is the user's guide.

mod all_trips;
mod caveats;
mod checks;
mod clones;
mod command;
mod compiled;
mod crs;
mod demand;
mod editions;
mod formats;
mod free_modes;
mod gravity;
mod incidents;
mod labels;
mod layout;
mod link_names;
mod listed_trips;
mod money;
mod network;
mod notes;
mod od_table;
mod options;
mod other_demand;
mod outline;
mod problem;
mod profile;
mod progress;
mod provenance;
mod reach;
pub mod reading;
mod reweighting;
mod roads;
mod routing;
mod rules;
mod rushes;
mod spells;
mod stranded;
mod trial;
mod trip_counts;
mod units;
mod zoning;

pub use all_trips::AllTrips;
pub use caveats::{Caveats, Guess, Unit};
pub use command::{Summary, import};
pub use compiled::{FIRST_ADDED_TRIP, FIRST_SKIPPED_TRIP, Unrouted};
pub use demand::{Leg, Period, Reason};
pub use editions::earlier_rules;
pub use formats::modes::Modes;
pub use formats::table::{Column, Table, parse_span, parse_time_of_day, same_name, split_date};
pub use labels::{IntersectionLabel, Labels, LinkLabel, LinkRow, as_id, as_text, csv_table};
pub use link_names::{BadName, LinkNames, NamedLinks};
pub use listed_trips::ListedTrip;
pub use money::weigh_tolls;
pub use network::{Imported, ImportedTraffic, check_for_route_choice};
pub use options::Options;
pub use other_demand::{
    AddedTrips, DroppedTrip, OtherDemand, SavedTables, TripChanges, added_trip, serial_of_added,
};
pub use outline::Outline;
pub use problem::{Errors, InputError, Located, Place};
pub use provenance::Provenance;
pub use reweighting::{ImportedTrip, ImportedTrips};
pub use trip_counts::TripCounts;
pub use zoning::{TripZones, ZoneLabel, Zoning};
