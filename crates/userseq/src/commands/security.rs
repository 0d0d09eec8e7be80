//! `userseq secret` and `userseq token`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Subcommand;
use userseq_client::wire::Empty;
use userseq_model::{RowFilter, parse_duration};
use userseq_server::security::{ClusterSecret, Principal, Role, validate_token_name};

use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::render::escape_text;

#[derive(Subcommand)]
pub enum SecretCommand {
    /// Write a new random secret, readable only by its owner. Every node of a cluster needs the same file
    Create {
        /// The file to create
        file: PathBuf,
    },
    /// Print the certificate of the cluster's authority as PEM, for clients such as `curl --cacert`
    Certificate {
        /// The cluster's secret
        file: PathBuf,
    },
}

impl SecretCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { file } => Ok(ClusterSecret::create_file(&file).map(drop)?),
            Self::Certificate { file } => print_text(ClusterSecret::read_file(&file)?.get_authority_pem()),
        }
    }
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Print a token for USERSEQ_TOKEN. It needs no cluster
    Create {
        /// The cluster's secret
        #[arg(long, value_name = "FILE")]
        secret_file: PathBuf,
        /// Who uses the token, as the audit log and `token revoke` name it. Give each token its own name
        #[arg(long)]
        name: String,
        /// What the token allows
        #[arg(long, value_name = "read|write|admin", default_value = "read")]
        role: Role,
        /// Restrict the token to this dataset (repeatable) [default: all datasets]
        #[arg(long = "dataset", value_name = "NAME")]
        datasets: Vec<String>,
        /// Restrict the token to the events with this value (repeatable). Values of one property are alternatives, and
        /// all properties must match. It needs the role read
        #[arg(long = "where", value_name = "PROPERTY=VALUE")]
        filter_terms: Vec<String>,
        /// How long the token is valid, such as 90d [default: no limit]
        #[arg(long = "expires-in", value_name = "DURATION", value_parser = parse_duration)]
        lifetime_micros: Option<i64>,
    },
    /// Make every node refuse the tokens that have a name, permanently
    Revoke {
        /// The --name of the token
        name: String,
    },
    /// Print the names of the revoked tokens
    ListRevoked,
}

impl TokenCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Create { secret_file, name, role, datasets, filter_terms, lifetime_micros } => {
                validate_token_name(&name)?;
                let row_filter = RowFilter::parse(filter_terms.iter().map(String::as_str))?;
                ensure!(row_filter.is_empty() || role == Role::Read, "--where requires the role read, found {role}");
                let expires_at = lifetime_micros.map(|micros| jiff::Timestamp::now().as_microsecond() + micros);
                let claims = Principal { name, role, datasets, expires_at, row_filter };
                print_text(ClusterSecret::read_file(&secret_file)?.issue_token(&claims) + "\n")
            }
            Self::Revoke { name } => {
                arguments.create_writer()?.revoke_token(&name).await?;
                print_outcome(arguments.format, &Empty {}, &format!("Revoked every token named {name:?}."))
            }
            Self::ListRevoked => {
                let list = arguments.create_reader()?.list_revocations().await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&list),
                    OutputFormat::Table => list.names.iter().try_for_each(|name| print_text(escape_text(name) + "\n")),
                }
            }
        }
    }
}
