//! Small networks of each format, imported and run on the sequential engine.

mod broken_input;
mod caveats;
mod checks;
mod compiled_file;
mod coordinates;
mod demand_tables;
mod gmns;
mod gmns_dialects;
mod gmns_rules;
mod gravity;
mod matsim;
mod matsim_configs;
mod numbering;
mod osm;
mod pbf;
mod repeated_ids;
mod reproducibility;
mod rig;
mod scenarios;
mod tables;
mod tntp;
mod trip_lists;
mod zones;
