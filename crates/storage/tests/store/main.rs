//! Tests of the public interface against a simple model.

mod compatibility;
mod concurrency;
mod corruption;
mod crashes;
mod deletions;
mod histories;
mod maintenance;
mod model;
mod scan;
mod slices;
