//! Compiles the regexes of a query within limits on all of them together.
//!
//! A node charges a query by its text, before it compiles anything. The library limits only the size of one finished program, and
//! it first expands every class of the pattern, at several kilobytes for each `\w`.

use std::cell::Cell;

use regex::{Regex, RegexBuilder};

const MAX_REGEX_COUNT: usize = 64;
const MAX_TOTAL_PATTERN_BYTES: usize = 4 << 10;
const MAX_COMPILED_REGEX_BYTES: usize = 1 << 20;

/// The memory of a parsed list for each byte of its JSON, at the peak.
const PARSED_BYTES_PER_JSON_BYTE: usize = 24;

/// Returns about the most memory that parsing `query_json` takes, without parsing it.
pub fn estimate_parsed_bytes(query_json: &str) -> usize {
    // An escaped letter may be part of either name.
    let counts = [r#""regex""#, r#""extract""#, r"\u006", r"\u007"].map(|text| query_json.matches(text).count());
    query_json.len() * PARSED_BYTES_PER_JSON_BYTE
        + counts.iter().sum::<usize>().min(MAX_REGEX_COUNT) * MAX_COMPILED_REGEX_BYTES
}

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
