//! The seeded source of every random decision in a run.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};
use userseq_testkit::random::{self, create_random};

/// A shared random number generator. Clones draw from the same stream.
#[derive(Clone)]
pub struct Random(Arc<Mutex<random::Random>>);

impl Random {
    /// Creates the stream that `seed` determines.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(create_random(seed))))
    }

    /// Lends the generator to `generate`.
    pub fn with_generator<T>(&self, generate: impl FnOnce(&mut random::Random) -> T) -> T {
        generate(&mut self.0.lock())
    }

    /// Returns a uniformly distributed value of `range`.
    pub fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    /// Returns `true` with the given `probability`.
    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    /// Returns a duration of a uniformly distributed number of `milliseconds`.
    pub fn draw_duration(&self, milliseconds: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.draw(milliseconds))
    }

    /// Returns one of `values`, or `None` if there are none.
    pub fn choose<T: Clone>(&self, values: &[T]) -> Option<T> {
        (!values.is_empty()).then(|| values[self.draw(0..values.len())].clone())
    }

    /// Returns one of `values`, which must not be empty.
    pub fn pick<T: Clone, const N: usize>(&self, values: [T; N]) -> T {
        values[self.draw(0..N)].clone()
    }
}
