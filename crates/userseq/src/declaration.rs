//! The options that declare how a dataset identifies its rows without an `event_id`.

use clap::Args;
use userseq_client::wire::IdentityChange;
use userseq_model::DeclaredKey;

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
}
