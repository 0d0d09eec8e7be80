//! A TOML file whose keys are the long options of a command.

use std::path::Path;

use anyhow::{Context, Result, bail};
use clap::Command;
use toml::{Table, Value};

/// Makes the values in the file at `path` the defaults of `command`. They are thus parsed exactly as options are, and
/// an option on the command line replaces its value from the file.
pub fn apply_config_file(command: Command, path: &Path) -> Result<Command> {
    let apply = || {
        let table: Table = std::fs::read_to_string(path)?.parse()?;
        table.iter().try_fold(command, |command, (key, value)| set_default(command, key, value))
    };
    apply().with_context(|| format!("cannot use configuration file {}", path.display()))
}

fn set_default(command: Command, key: &str, value: &Value) -> Result<Command> {
    let options = || command.get_arguments().filter(|argument| argument.get_id() != "config");
    let Some(option) = options().find(|option| option.get_long() == Some(key)) else {
        let keys: Vec<&str> = options().filter_map(clap::Arg::get_long).collect();
        bail!("unknown key {key:?}; expected one of {}", keys.join(", "));
    };
    let values = match value {
        Value::Array(values) if matches!(option.get_action(), clap::ArgAction::Append) => values.as_slice(),
        value => std::slice::from_ref(value),
    };
    let format_value = |value: &Value| match value {
        Value::String(text) => Ok(text.clone()),
        Value::Integer(number) => Ok(number.to_string()),
        _ => bail!("key {key:?} has a value of type {}; expected a string or an integer", value.type_str()),
    };
    let (id, texts) = (option.get_id().clone(), values.iter().map(format_value).collect::<Result<Vec<_>>>()?);
    Ok(command.mut_arg(id, |option| option.default_values(texts)))
}
