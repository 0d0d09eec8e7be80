//! The 64-bit codes by which a scan handles the values of a numeric field.

use std::sync::Arc;

use indexmap::IndexSet;
use parking_lot::Mutex;
use userseq_model::{Amount, PropertyType, Value};
use userseq_storage::Run;

/// How the codes of a field stand for its values. Nodes may differ in it, so a code never leaves its scan.
#[derive(Clone)]
pub(crate) enum NumberCoding {
    Boolean,
    Integer,
    /// Decimals of up to six places, in millionths.
    Millionths,
    /// Any decimals. Rows are decoded one at a time.
    Extended(Arc<DecimalCodes>),
}

impl NumberCoding {
    /// Chooses the coding of the property `property_index` of `runs`.
    pub fn choose<'a>(
        property_index: usize,
        property_type: PropertyType,
        mut runs: impl Iterator<Item = &'a Run>,
    ) -> Self {
        match property_type {
            PropertyType::Boolean => Self::Boolean,
            PropertyType::Decimal if runs.any(|run| run.has_extensions(property_index)) => {
                Self::Extended(Arc::default())
            }
            PropertyType::Decimal => Self::Millionths,
            _ => Self::Integer,
        }
    }

    /// Returns the value that `code` stands for.
    pub fn decode(&self, code: i64) -> Value {
        match self {
            Self::Boolean => Value::Boolean(code != 0),
            Self::Integer => Value::Integer(code),
            Self::Millionths => Value::from_millionths(code),
            Self::Extended(codes) => Value::Decimal(codes.decode(code)),
        }
    }

    /// Returns the factor from a sum of addends to the unit that all nodes share: trillionths for a decimal.
    pub fn get_sum_factor(&self) -> i64 {
        if matches!(self, Self::Millionths) { Amount::from_millionths(1).0 as i64 } else { 1 }
    }
}

/// Codes for decimals: their trillionths if those are few enough, and otherwise numbers assigned on first use.
#[derive(Default)]
pub(crate) struct DecimalCodes {
    large_values: Mutex<IndexSet<Amount, foldhash::fast::RandomState>>,
}

impl DecimalCodes {
    const FIRST_LARGE_CODE: i64 = i64::MAX - (1 << 40);

    #[inline]
    pub fn encode(&self, amount: Amount) -> i64 {
        match i64::try_from(amount.0) {
            Ok(code @ ..Self::FIRST_LARGE_CODE) => code,
            _ => Self::FIRST_LARGE_CODE + self.large_values.lock().insert_full(amount).0 as i64,
        }
    }

    fn decode(&self, code: i64) -> Amount {
        match code {
            ..Self::FIRST_LARGE_CODE => Amount(code.into()),
            _ => self.large_values.lock()[(code - Self::FIRST_LARGE_CODE) as usize],
        }
    }
}
