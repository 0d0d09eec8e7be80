//! Runs openraft's internal tasks and randomness on an [`Environment`].
//!
//! openraft calls its runtime through static functions, so the environment travels in a task-local variable.

use std::convert::Infallible;
use std::time::Duration;

use openraft::AsyncRuntime;
use openraft::impls::TokioRuntime;
use userseq_runtime::{Cancelled, Environment, Task};

tokio::task_local! {
    static ENVIRONMENT: Environment;
}

/// Runs `future`, and every task that openraft spawns from it, on `environment`.
pub(super) fn enter<F: Future>(environment: &Environment, future: F) -> impl Future<Output = F::Output> + use<F> {
    ENVIRONMENT.scope(environment.clone(), future)
}

#[derive(Debug)]
pub(crate) struct EnvironmentRuntime(TokioRuntime);

impl AsyncRuntime for EnvironmentRuntime {
    type JoinError = Cancelled;
    type JoinHandle<T: Send + 'static> = Task<T>;
    type Sleep = tokio::time::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = EnvironmentRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Task<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        let environment = ENVIRONMENT.get();
        environment.spawn(Box::pin(enter(&environment, future)))
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: Self::Instant, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(_: &Cancelled) -> bool {
        false
    }

    fn thread_rng() -> EnvironmentRng {
        EnvironmentRng(ENVIRONMENT.get())
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(enter(&Environment::from_system(), future))
    }
}

pub(crate) struct EnvironmentRng(Environment);

impl rand_core::TryRng for EnvironmentRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.0.generate_random() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.0.generate_random())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        destination.fill_with(|| self.0.generate_random() as u8);
        Ok(())
    }
}
