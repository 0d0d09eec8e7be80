//! Compiles the regexes of a query within limits on all of them together.
//!
//! Compilation runs outside the query's memory budget. The library limits only the size of one finished program, and
//! it first expands every class of the pattern, at several kilobytes for each `\w`.

use std::cell::Cell;

use regex::{Regex, RegexBuilder};

const MAX_REGEX_COUNT: usize = 64;
const MAX_TOTAL_PATTERN_BYTES: usize = 4 << 10;
const MAX_COMPILED_REGEX_BYTES: usize = 1 << 20;

/// The regexes of a query so far.
#[derive(Clone, Copy, Default)]
pub(super) struct RegexUsage {
    regex_count: usize,
    pattern_bytes: usize,
}

/// Adds `pattern` to `usage` and compiles it.
pub(super) fn compile_regex(pattern: &str, usage: &Cell<RegexUsage>) -> Result<Regex, String> {
    let (regex_count, pattern_bytes) = (usage.get().regex_count + 1, usage.get().pattern_bytes + pattern.len());
    if regex_count > MAX_REGEX_COUNT || pattern_bytes > MAX_TOTAL_PATTERN_BYTES {
        return Err(format!(
            "a query may have {MAX_REGEX_COUNT} regexes with {MAX_TOTAL_PATTERN_BYTES} bytes in total, found \
             {regex_count} with {pattern_bytes} bytes; to match a list of values, use the operator in"
        ));
    }
    usage.set(RegexUsage { regex_count, pattern_bytes });
    RegexBuilder::new(pattern).size_limit(MAX_COMPILED_REGEX_BYTES).build().map_err(|error| match error {
        regex::Error::CompiledTooBig(limit) => format!(
            "regex {pattern:?} compiles to more than {limit} bytes; lower its repetition counts, or replace a Unicode \
             class such as \\w with [a-zA-Z0-9_]"
        ),
        error => format!("invalid regex {pattern:?}: {error}"),
    })
}
