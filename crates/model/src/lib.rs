//! Events, schemas, queries and results: the vocabulary that every other crate shares.

mod batch;
mod column;
mod comparison;
mod critical_path;
mod dataset_status;
mod decimal;
mod deletion;
mod dictionary_builder;
mod duplicates;
mod error;
mod event;
mod flat_result;
pub mod formula;
mod generated_id;
mod hash_range;
mod hash_ranges;
mod id;
mod id_scheme;
mod identity;
mod identity_declaration;
mod measure;
mod namespace;
mod offsets;
mod operand_rounding;
mod panic_guard;
mod parse_settings;
mod period;
mod precision;
mod principal;
pub mod query;
mod renames;
mod result;
mod row_filter;
mod row_hashes;
mod schema;
mod selection;
mod sequence;
mod sparse_column;
mod split_map;
mod standalone;
mod table;
mod tiles;
mod time;
mod time_bound;
mod timetable;
mod value;
mod view_binding;
mod write_history;

pub use batch::EventBatch;
pub use column::{DictionaryColumn, NumberColumn, PropertyColumn, TextColumn};
pub use comparison::compare_results;
pub use critical_path::CriticalPath;
pub use dataset_status::{DatasetStatus, LiveDuplicates, RepeatedIds};
pub use decimal::{Amount, DECIMAL_SCALE, IdentityPrecision, StoredDecimal, parse_and_round, parse_fixed_point};
pub use deletion::{DeletionFilter, MAX_ERASED_USER_COUNT, MAX_ERASED_USER_ID_BYTES};
pub use dictionary_builder::DictionaryBuilder;
pub use duplicates::{
    ConflictPolicy, DuplicateCounts, EventPosition, LoadReport, Overlaps, TypeCounts, count_conflicts,
    create_identity_hasher, describe_conflict,
};
pub use error::{Error, ErrorCode, Result};
pub use event::Event;
pub use flat_result::{FlatLayout, check_flat_limit, has_own_limit};
pub use generated_id::{GENERATED_ID_COLUMN, GeneratedId, SourceId};
pub use hash_range::HashRange;
pub use hash_ranges::{coalesce_ranges, intersect_ranges, subtract_ranges};
pub use id::{Id, IdColumn, OwnedId};
pub use id_scheme::{IdScheme, LegacyIds};
pub use identity::{DeclaredKey, IdentityRules, KeyCollision};
pub use identity_declaration::{IdentityDeclaration, create_ambiguity_error, describe_ambiguity};
pub use measure::Measure;
pub use namespace::Namespace;
pub use offsets::{OffsetRange, OffsetUpdate};
pub use panic_guard::{catch_panic, is_panic_recoverable};
pub use parse_settings::{
    DateLabels, DateOrder, DecimalSeparator, FloatLabels, IdSpelling, ParseOptions, ParseSettings, Setting,
    TimestampRounding, ZeroPadding, fold_name, is_same_name,
};
pub use period::Period;
pub use precision::{PrecisionMap, RoundedRanges};
pub use principal::{Principal, Role};
pub use query::Query;
pub use renames::Rename;
pub use result::{
    AttributionRow, CountRow, Credit, DurationBucket, FlowLink, FlowNode, FlowNodeKind, Flows, FrequencyRow, FunnelRow,
    PathRow, QueryResponse, QueryResult, QueryStats, RetentionRow, TimeToConvert, TimelineRow, UserRow,
};
pub use row_filter::RowFilter;
pub use row_hashes::{fingerprint_rows, hash_row_values};
pub use schema::{
    DEFAULT_EVENT_ORDER, MAX_PROPERTY_COUNT, Property, PropertyType, RESERVED_COLUMNS, Schema, check_unreserved_name,
};
pub use selection::{EventSelection, build_range, describe_range, format_bounds};
pub use sequence::{AtomicSequence, Sequence};
pub use sparse_column::SparseColumn;
pub use split_map::split_map;
pub use standalone::{ROW_KEY, is_standalone_metadata, prepare_standalone_rows};
pub use table::{
    MAX_LOOKUP_KEY_COUNT, MEMBERSHIP_COLUMN, TABLE_ROW_ID, TABLE_ROW_TIMESTAMP, TABLE_ROW_TYPE, Table, TableVersion,
    USER_KEY, create_table_name_filter, validate_table_name,
};
pub use tiles::{Tile, TileChecksums};
pub use time::{
    MAX_TIMESTAMP, MICROS_PER_DAY, MICROS_PER_SECOND, MIN_TIMESTAMP, Timestamp, format_duration, format_timestamp,
    get_lag_seconds, parse_duration, parse_instant, parse_timestamp,
};
pub use time_bound::{BoundRounding, TimeBound};
pub use timetable::Timetable;
pub use value::Value;
pub use view_binding::{BoundRelation, ViewBinding};
pub use write_history::{
    AmbiguousRows, Coverage, FileDigest, FileDigests, IdKind, MAX_LATENESS, PartHistory, WriteHistory, hash_event_type,
};

/// Starts the idempotency key of a load that restores a backup. Such a load has a higher limit on event types.
pub const RESTORE_KEY_PREFIX: &str = "restore-";

/// The most parts of one load. Every node holds the parts of all loads in memory.
pub const MAX_LOAD_PART_COUNT: usize = 1_000_000;
/// Starts an idempotency key that a client draws only for its retries. It does not distinguish a batch from an equal one.
pub const RETRY_KEY_PREFIX: &str = "retry-";
