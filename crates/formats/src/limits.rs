//! The sizes past which an input is refused.

/// The bytes of a `user_id`, an `event_id` or an `event_type`.
pub const MAX_KEY_BYTES: usize = 1024;
/// The bytes of a `string` property's value.
pub const MAX_STRING_BYTES: usize = 64 << 10;
/// The bytes of one CSV or NDJSON row.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// The columns of one input.
pub const MAX_COLUMN_COUNT: usize = 1024;
/// The lines that may precede a CSV header.
pub const MAX_TITLE_LINE_COUNT: usize = 100;
/// The bytes of a request body after decompression.
pub const MAX_BODY_BYTES: u64 = 256 << 20;
/// The rows times the columns of a request body.
pub const MAX_BODY_CELL_COUNT: u64 = 64 << 20;
