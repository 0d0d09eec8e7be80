//! Runs the commands as a user does: as processes, on files, against clusters of real nodes.

mod bench;
mod cluster;
mod ingest;
mod load;
mod offline;
mod shell;
