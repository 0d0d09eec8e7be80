//! Runs the commands as a user does: as processes, on files, against clusters of real nodes.

mod backup;
mod bench;
mod cluster;
mod completeness;
#[cfg(feature = "kafka")]
mod consume;
mod deletion;
mod disk_faults;
mod documentation;
mod files;
mod identity;
mod incremental_backup;
mod ingest;
#[cfg(feature = "kafka-tls")]
mod kafka_gateway;
mod load;
mod object_faults;
mod objects;
mod offline;
mod operations;
mod parse_settings;
mod precision;
mod readings;
mod replaced_events;
mod reports;
mod restore;
mod samples;
mod scheduling;
mod schemas;
mod security;
mod shell;
mod tables;
mod upgrade;
mod warnings;
