//! The options that declare how a dataset identifies its rows without an `event_id`.

use anyhow::Result;
use clap::Args;
use userseq_client::wire::IdentityChange;
use userseq_formats::Input;
use userseq_model::{DeclaredKey, Schema};

#[derive(Args)]
#[command(next_help_heading = "Rows without an event_id")]
pub struct DeclarationArguments {
    /// Declare the properties that, with user_id, timestamp and event_type, identify an event. They cannot change later
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    key: Option<Vec<String>>,
    /// Declare that a row without an id or key always differs from the rows of other files and batches
    #[arg(long, value_name = "BOOLEAN", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    append: Option<bool>,
}

impl DeclarationArguments {
    /// Returns the request of these options.
    pub fn to_change(&self) -> IdentityChange {
        IdentityChange { key: self.key.clone().map(DeclaredKey::new), append: self.append }
    }

    /// Like [`Self::to_change`], for a load that creates its dataset with `schema`. If all `inputs` are exports with the same
    /// declarations, those are the defaults.
    pub fn to_first_change(&self, inputs: &[Input], schema: &Schema) -> Result<IdentityChange> {
        let Some(identity) = inputs.first().map(Input::read_identity).transpose()?.flatten() else {
            return Ok(self.to_change());
        };
        for input in &inputs[1..] {
            if input.read_identity()?.as_ref() != Some(&identity) {
                return Ok(self.to_change());
            }
        }
        let (IdentityChange { key, append }, options) = (IdentityChange::from(&identity), self.to_change());
        let key = key.filter(|key| key.get_names().iter().all(|name| schema.find_property(name).is_some()));
        Ok(IdentityChange { key: options.key.or(key), append: options.append.or(append) })
    }
}
