//! The charges for syntax trees and the results of functions. DataFusion passes them no context, so they belong to the thread.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::common::internal_datafusion_err;

use crate::error::Result;
use crate::execution::budget::{Budget, Charge};

thread_local! {
    static CURRENT_LEDGER: RefCell<Option<Ledger>> = const { RefCell::new(None) };
}

pub(crate) struct Ledger {
    pub budget: Arc<Budget>,
    /// The results that may still exist. An operator that keeps their buffers longer reserves them itself.
    arrays: Vec<(Weak<dyn Array>, Charge)>,
    /// The scalar results, whose end is unknown.
    pub scalars: Charge,
    /// The results of window aggregates that their operator has not returned yet.
    pub window_results: Charge,
    /// The syntax trees of this job, and the first plans that are built from them.
    pub trees: Charge,
}

/// Makes the functions of this thread charge a budget, until it is dropped.
pub(crate) struct LedgerGuard(Option<Ledger>);

impl LedgerGuard {
    pub fn new(budget: &Arc<Budget>) -> Self {
        let (scalars, window_results) = (Charge::new(budget), Charge::new(budget));
        Self(CURRENT_LEDGER.replace(Some(Ledger {
            budget: budget.clone(),
            arrays: Vec::new(),
            scalars,
            window_results,
            trees: Charge::new(budget),
        })))
    }

    /// Returns a guard under the current budget, with which the charges made meanwhile end.
    pub fn create_nested() -> Result<Self> {
        Ok(Self::new(&update_ledger(|ledger| Ok(ledger.budget.clone()))?))
    }
}

impl Drop for LedgerGuard {
    fn drop(&mut self) {
        CURRENT_LEDGER.set(self.0.take());
    }
}

pub(crate) fn update_ledger<T>(update: impl FnOnce(&mut Ledger) -> Result<T>) -> Result<T> {
    CURRENT_LEDGER.with_borrow_mut(|ledger| {
        update(ledger.as_mut().ok_or_else(|| internal_datafusion_err!("a function ran outside a budget"))?)
    })
}

/// Fails if the statement that this thread works for has failed or was cancelled.
pub(crate) fn check_cancellation() -> Result<()> {
    update_ledger(|ledger| ledger.budget.check())
}

impl Ledger {
    /// Also fails if the statement was cancelled.
    pub fn create_charge(&mut self, byte_count: usize) -> Result<Charge> {
        self.budget.check()?;
        self.arrays.retain(|(array, _)| array.strong_count() > 0);
        let mut charge = Charge::new(&self.budget);
        charge.resize(byte_count).map(|()| charge)
    }

    /// Keeps `charge` until `array` is dropped.
    pub fn add_array(&mut self, array: &ArrayRef, charge: Charge) {
        self.arrays.push((Arc::downgrade(array), charge));
    }
}
