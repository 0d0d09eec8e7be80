//! Restores the properties, parse settings, identity and renames of a dataset.

use userseq_client::Client;
use userseq_client::wire::{Dataset, DatasetDefinition, IdentityChange, RenameRequest};
use userseq_model::{IdentityDeclaration, ParseSettings, Rename, Schema, split_map};

use crate::{BackupError, Result};

/// An alias takes up to 8 kB of JSON, and a request may have 1 MiB.
const MAX_REQUEST_ENTRY_COUNT: usize = 128;

/// Gives `dataset`, which is missing or has no events, `schema` and `identity`.
pub(crate) async fn restore_definition(
    client: &Client,
    dataset: &str,
    schema: &Schema,
    identity: &IdentityDeclaration,
) -> Result<()> {
    let event_order = Some(schema.event_order.clone());
    let target = client.put_dataset(dataset, &DatasetDefinition { event_order, ..Default::default() }).await?;
    if let Some(seconds) = target.time_to_live_seconds {
        return Err(BackupError::Refused(format!(
            "dataset {dataset:?} has a time to live of {seconds}s, which may delete events of the backup; turn it off, \
             or restore into a new dataset"
        )));
    }
    if !target.identity.key.is_empty() && target.identity.key != identity.key {
        return Err(BackupError::Refused(format!(
            "dataset {dataset:?} has the key {:?}, which may merge events of the backup; restore into a new dataset, \
             and then declare the key",
            target.identity.key.get_names()
        )));
    }
    let mut definition = DatasetDefinition::from_schema(schema);
    let aliases = std::mem::take(&mut definition.parsing.aliases);
    for definition in split_definition(definition) {
        client.put_dataset(dataset, &definition).await?;
    }
    let identity = IdentityChange { append: Some(identity.append), ..identity.into() };
    let target = client.put_dataset(dataset, &DatasetDefinition { identity, ..Default::default() }).await?;
    restore_renames(client, target, schema).await?;
    // After the renames, each of which needs room for one more alias.
    for aliases in split_map(aliases, MAX_REQUEST_ENTRY_COUNT) {
        let parsing = ParseSettings { aliases, ..ParseSettings::default() };
        client.put_dataset(dataset, &DatasetDefinition { parsing, ..Default::default() }).await?;
    }
    Ok(())
}

/// Changes the stored name of a property that a new dataset cannot have, as the files of a backup do. Returns that change too.
pub(crate) fn escape_reserved_name(mut schema: Schema) -> (Schema, Option<Rename>) {
    let mut renames = std::mem::take(&mut schema.renames);
    let escaping_rename = schema.find_escaping_rename();
    if let Some(rename) = &escaping_rename {
        schema = Schema { renames: vec![rename.clone()], ..schema }.apply_renames();
        for later in renames.iter_mut().filter(|later| later.stored_name == rename.stored_name) {
            later.stored_name = rename.name.clone();
        }
    }
    (Schema { renames, ..schema }, escaping_rename)
}

/// Returns the properties and then the parse settings of `definition`, in pieces that each fit into a request.
fn split_definition(DatasetDefinition { properties, mut parsing, .. }: DatasetDefinition) -> Vec<DatasetDefinition> {
    let mut pieces = Vec::new();
    macro_rules! split_fields {
        ($($field:ident),*) => {$(
            let maps = split_map(std::mem::take(&mut parsing.$field), MAX_REQUEST_ENTRY_COUNT);
            pieces.extend(maps.map(|$field| ParseSettings { $field, ..ParseSettings::default() }));
        )*};
    }
    split_fields!(float_labels, id_spelling, date_labels, zero_padding);
    pieces.push(parsing);
    split_map(properties, MAX_REQUEST_ENTRY_COUNT)
        .map(|properties| DatasetDefinition { properties, ..Default::default() })
        .chain(pieces.into_iter().map(|parsing| DatasetDefinition { parsing, ..Default::default() }))
        .collect()
}

/// Repeats the renames of `schema` that `target` lacks. The views of the backup have the last names.
async fn restore_renames(client: &Client, mut target: Dataset, schema: &Schema) -> Result<()> {
    if !schema.renames.starts_with(&target.renames) {
        return Err(BackupError::Refused(format!(
            "dataset {:?} has renames that the backup lacks; drop the dataset, or restore into a new one",
            target.name
        )));
    }
    let restored_count = target.renames.len();
    for (index, Rename { stored_name, name }) in schema.renames.iter().enumerate() {
        if index >= restored_count {
            let from = target.to_schema().get_current_name(stored_name).to_owned();
            let request = RenameRequest { from, to: name.clone(), ignore_views: true };
            target = client.rename_property(&target.name, &request).await?;
        }
        // A rename adds an alias, which may have been removed since.
        if !schema.parsing.aliases.contains_key(name) && target.parsing.aliases.remove(name).is_some() {
            client.patch_parse_settings(&target.name, &serde_json::json!({"aliases": {name: null}}), true).await?;
        }
    }
    Ok(())
}
