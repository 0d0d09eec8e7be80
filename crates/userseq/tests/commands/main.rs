//! Runs the commands as a user does: as processes, on files, against clusters of real nodes.

mod backup;
mod bench;
mod cluster;
mod deletion;
mod ingest;
mod load;
mod offline;
mod shell;
