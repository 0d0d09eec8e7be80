//! Bounds the memory of matching a regular expression, which is the product of its compiled size and its groups.

use std::collections::HashSet;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, resources_err};
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, Operator};
use regex::RegexBuilder;

use super::ledger::check_cancellation;
use crate::error::Result;
use crate::functions::kernel::create_kernel;

const MAX_MATCHER_BYTES: usize = 40 << 20;
/// With so few groups, the library's own limit of 10 MiB on the compiled size suffices.
const MAX_UNCHECKED_GROUP_COUNT: usize = 4;

/// If `expression` matches a regular expression, checks that now or, unless it is a constant, before each use. Returns
/// whether that has changed `expression`.
pub(super) fn guard_pattern(expression: &mut Expr, schema: &DFSchema) -> Result<bool> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let pattern = match expression {
        Expr::BinaryExpr(binary) if matches!(binary.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch) => {
            &mut *binary.right
        }
        Expr::ScalarFunction(call) if call.name().starts_with("regexp_") && call.args.len() > 1 => &mut call.args[1],
        _ => return Ok(false),
    };
    if let Some(constant) = pattern.as_literal() {
        return check_patterns(&constant.to_array()?).map(|()| false);
    }
    let check_value =
        |arguments: &[ColumnarValue]| check_patterns(&arguments[0].to_array(1)?).map(|()| arguments[0].clone());
    let pattern_type = pattern.get_type(schema)?;
    *pattern = create_kernel("check_pattern", vec![pattern_type.clone()], pattern_type, check_value)
        .call(vec![std::mem::take(pattern)]);
    Ok(true)
}

fn check_patterns(patterns: &ArrayRef) -> Result<()> {
    let patterns = cast(patterns as &dyn Array, &DataType::Utf8View)?;
    for pattern in HashSet::<_>::from_iter(patterns.as_string_view().iter().flatten()) {
        let group_count = pattern.matches('(').count() - pattern.matches("(?:").count();
        if group_count <= MAX_UNCHECKED_GROUP_COUNT {
            continue;
        }
        check_cancellation()?;
        let regex = RegexBuilder::new(pattern).size_limit(MAX_MATCHER_BYTES / group_count).build();
        if matches!(regex, Err(regex::Error::CompiledTooBig(_))) {
            return resources_err!(
                "a regular expression is too large for its {group_count} groups; write (?:...) for a group"
            );
        }
    }
    Ok(())
}
