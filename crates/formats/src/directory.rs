//! Directories of parts: their files, the columns in their names, and the table formats that must not be read as such.

use std::collections::{BTreeSet, HashSet};
use std::path::{Component, Path, PathBuf};

use percent_encoding::percent_decode_str;
use walkdir::WalkDir;

use crate::{Error, Input, ReadOptions, Result};

/// The directory in which each table format records which of its data files are current.
pub const TABLE_LOGS: [(&str, &str); 3] = [("_delta_log", "Delta"), (".hoodie", "Hudi"), ("metadata", "Iceberg")];
/// How Hive and DuckDB name the partition of null.
const NULL_PARTITIONS: [&str; 3] = [HIVE_NULL_PARTITION, NULL_WORD, ""];
const NULL_WORD: &str = "NULL";
const HIVE_NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// Opens the files at and below `paths` as one load, so that a missing one is reported before any work is done.
/// Empty files are left out, unless there is no other. A path that occurs twice is opened once.
pub fn open_inputs(paths: &[PathBuf], options: &ReadOptions) -> Result<Vec<Input>> {
    let (mut files, mut resolved_paths, mut checked_directories) = (Vec::new(), HashSet::new(), HashSet::new());
    for path in paths {
        for file in list_files(path)?.into_iter().filter(|file| resolved_paths.insert(resolve_path(file))) {
            let absolute_path = std::path::absolute(&file).unwrap_or_default();
            let mut directories = absolute_path.ancestors().skip(1).filter(|_| file != Path::new("-"));
            let find_table = |directory: &Path| {
                checked_directories.insert(directory.to_owned()).then(|| find_table_format(directory))?
            };
            if let Some(message) = directories.find_map(find_table) {
                return Err(Error::from_input(&path.display().to_string(), message));
            }
            files.push(file);
        }
    }
    let null_text_partitions = Input::list_null_text_partitions(resolved_paths.iter().map(String::as_str));
    let options = ReadOptions { null_text_partitions, ..options.clone() };
    let mut inputs = files.iter().map(|file| Input::open_part(file, &options)).collect::<Result<Vec<_>>>()?;
    if let Some(first) = inputs.first().filter(|_| inputs.iter().all(|input| input.byte_count() == 0)) {
        return Err(Error::from_input(first.name(), "the file is empty"));
    }
    inputs.retain(|input| input.byte_count() > 0);
    let find_absent = |names, input: &Input| input.find_absent_columns(names);
    let absent_columns = inputs.iter().try_fold(options.list_named_columns(), find_absent)?;
    options
        .check_absent_columns(if let [input] = &inputs[..] { input.name() } else { "the files" }, &absent_columns)?;
    Input::join_load(&mut inputs);
    Ok(inputs)
}

impl Input {
    /// Returns the names whose directory `name=NULL` is text, since another of the `paths` of a load has Hive's marker.
    pub fn list_null_text_partitions<'a>(paths: impl Iterator<Item = &'a str>) -> Vec<String> {
        let partitions = BTreeSet::from_iter(paths.flat_map(parse_partitions));
        let has_marker = |name: &str| partitions.contains(&(name.to_owned(), HIVE_NULL_PARTITION));
        let texts = partitions.iter().filter(|(name, value)| *value == NULL_WORD && has_marker(name));
        texts.map(|(name, _)| name.clone()).collect()
    }

    /// Returns each name for which a local file is below `name=NULL` or Hive's marker, and whether `NULL` is then text.
    pub fn list_null_directories(&self) -> Vec<(String, bool)> {
        let path = resolve_path(Path::new(self.name()));
        let readings = parse_partitions(&path).into_iter().filter_map(|(name, spelling)| {
            let (_, value) = self.partition_values().iter().find(|(other, _)| *other == name)?;
            let is_text = spelling == HIVE_NULL_PARTITION || value.is_some();
            [NULL_WORD, HIVE_NULL_PARTITION].contains(&spelling).then_some((name, is_text))
        });
        readings.collect()
    }
}

/// Returns `path`, or the files below that directory in name order. Names that start with `.` or `_` are left out,
/// since Spark and Hadoop use those for markers, checksums and unfinished output.
fn list_files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let name = path.display().to_string();
    let entries = WalkDir::new(path).min_depth(1).follow_links(true).sort_by_file_name().into_iter();
    let entries = entries.filter_entry(|entry| !is_hidden_name(&entry.file_name().to_string_lossy()));
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry.map_err(|cause| Error::from_input(&name, format!("cannot list: {cause}")))?;
        files.extend((!entry.file_type().is_dir()).then(|| entry.into_path()));
    }
    if files.is_empty() { Err(Error::from_input(&name, "the directory has no files")) } else { Ok(files) }
}

/// Returns whether a file or directory of this name holds no data. A partition such as `_day=1` does.
pub fn is_hidden_name(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

fn find_table_format(directory: &Path) -> Option<String> {
    TABLE_LOGS.iter().find_map(|(log_name, _)| {
        let mut entries = std::fs::read_dir(directory.join(log_name)).ok()?;
        entries.find_map(|entry| describe_table_format(&entry.ok()?.path().to_string_lossy()))
    })
}

/// Returns why a table cannot be loaded, if `path` is that of a file in its log.
pub fn describe_table_format(path: &str) -> Option<String> {
    let (table, format) = TABLE_LOGS.iter().find_map(|(log_name, format)| {
        let (table, _) = path.rsplit_once(&format!("/{log_name}/"))?;
        (*format != "Iceberg" || path.contains(".metadata.json")).then_some((table, format))
    })?;
    Some(format!(
        "{table} is a table in the {format} format, whose files include replaced and deleted rows; \
         export its current rows to Parquet and load those"
    ))
}

/// Returns `path` as an absolute one without `..`. Links are not followed, since their names may be partitions.
pub(crate) fn resolve_path(path: &Path) -> String {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path).as_deref().unwrap_or(path).components() {
        match component {
            Component::ParentDir => _ = resolved.pop(),
            component => resolved.push(component),
        }
    }
    resolved.display().to_string()
}

/// Returns the `name=value` directories of `path`. `NULL` is text for the names in `null_text_names`.
pub(crate) fn parse_partition_values(path: &str, null_text_names: &[String]) -> Vec<(String, Option<String>)> {
    let values = parse_partitions(path).into_iter().map(|(name, value)| {
        let is_text = !NULL_PARTITIONS.contains(&value) || (value == NULL_WORD && null_text_names.contains(&name));
        (name, is_text.then(|| decode_segment(value)))
    });
    values.collect()
}

/// Returns each decoded name with its encoded value. Of two directories with one name, the inner one counts.
fn parse_partitions(path: &str) -> Vec<(String, &str)> {
    let mut values: Vec<(String, &str)> = Vec::new();
    for (name, value) in path.rsplit('/').skip(1).filter_map(|segment| segment.split_once('=')) {
        let name = decode_segment(name);
        if !name.is_empty() && values.iter().all(|(other, _)| *other != name) {
            values.insert(0, (name, value));
        }
    }
    values
}

fn decode_segment(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}
