//! The command line, with one module for each command.

mod bench;
mod cluster;
#[cfg(feature = "kafka")]
mod consume;
mod dashboards;
mod dataset;
mod deletion;
mod demo;
mod export;
mod generate;
mod hosts;
mod ingest;
mod load;
mod load_objects;
mod load_parts;
mod node;
mod parse_settings;
mod query;
mod reference;
mod replacement;
mod reports;
mod running_queries;
mod schedules;
mod scheduling;
mod security;
mod sql;
mod status;
mod tables;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use clap_complete::Shell;

use crate::config_file::apply_config_file;
use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_text};

const EXAMPLES: &str = r#"Examples:
  userseq demo
  userseq cluster start --nodes 3 --data-dir data --port 7700
  export USERSEQ_URL=http://127.0.0.1:7700
  userseq load ads events.csv --rename event=event_type
  userseq query ads '{"type": "funnel", "steps": [{"event": "click"}, {"event": "purchase"}]}'"#;

/// Exact funnels, retention, paths and attribution over per-user event sequences
#[derive(Parser)]
#[command(name = "userseq", version, max_term_width = 120, after_help = EXAMPLES)]
pub struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster, load generated data, feed live events and run the four analyses
    Demo(demo::DemoArguments),
    /// Start a local cluster, found a cluster or remove a node
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one node
    Node(node::NodeArguments),
    /// Show the nodes, replication and lag of the cluster
    Status,
    /// List, declare, compact or drop datasets, or set their time to live
    #[command(subcommand)]
    Dataset(dataset::DatasetCommand),
    /// Put, list, export or drop lookup tables and the attributes of users
    #[command(subcommand)]
    Table(tables::TableCommand),
    /// Save, import, list, export or drop sets of users
    #[command(subcommand)]
    Audience(tables::AudienceCommand),
    /// Load files in one atomic commit, creating the dataset if it is missing
    Load(load::LoadArguments),
    /// Begin a load that many machines add to
    LoadBegin(load_parts::BeginArguments),
    /// Add one numbered part to a load
    LoadAdd(load_parts::AddArguments),
    /// Commit all the parts of a load atomically
    LoadCommit(load_parts::CommitArguments),
    /// Discard an uncommitted load
    LoadAbort(load_parts::LoadName),
    /// Send a file or standard input as live batches
    Ingest(ingest::IngestArguments),
    /// Copy a Kafka topic into a dataset, exactly once
    #[cfg(feature = "kafka")]
    Consume(consume::ConsumeArguments),
    /// Copy a Kafka topic into a dataset (needs a build with --features kafka)
    #[cfg(not(feature = "kafka"))]
    Consume {
        #[arg(hide = true, allow_hyphen_values = true)]
        _arguments: Vec<String>,
    },
    /// Run a JSON query
    Query(query::QueryArguments),
    /// Run SQL
    Sql(sql::SqlArguments),
    /// Save, list, run, share or delete the named queries of a dataset
    #[command(subcommand)]
    Report(reports::ReportCommand),
    /// Save, list, run or delete named lists of reports
    #[command(subcommand)]
    Dashboard(dashboards::DashboardCommand),
    /// Refresh an audience, or write the result of a report to S3, at fixed times
    #[command(subcommand)]
    Schedule(schedules::ScheduleCommand),
    /// List or cancel the running queries of the nodes in --url
    #[command(subcommand)]
    Queries(running_queries::QueriesCommand),
    /// Set the weights and the limits of groups of tokens
    #[command(subcommand)]
    Group(scheduling::GroupCommand),
    /// Print what the queries of each token have used
    Usage(scheduling::UsageArguments),
    /// Run a JSON query on plain files with the single-machine reference engine
    Reference(reference::ReferenceArguments),
    /// Write one snapshot of a dataset as Parquet
    Export(export::ExportArguments),
    /// Write a restorable copy of one snapshot, or resume an interrupted one
    Backup(export::BackupArguments),
    /// Create a dataset from a backup, in one atomic commit
    Restore(export::RestoreArguments),
    /// Delete the events of listed users, or those that a time range and a matcher select
    Erase(deletion::EraseArguments),
    /// Show whether the bytes of deleted events have left every node's disk
    PurgeStatus(deletion::PurgeStatusArguments),
    /// Write seeded test data
    Generate(generate::GenerateArguments),
    /// Benchmark a cluster with generated data, and check its answers
    Bench(bench::BenchArguments),
    /// Check the answers that `bench --evidence` saved. It needs no cluster
    BenchVerify(bench::BenchVerifyArguments),
    /// Combine the figures of the drivers that shared a live feed, from the files of `bench --evidence`
    BenchReport(bench::BenchReportArguments),
    /// Create a cluster secret, or print its certificate
    #[command(subcommand)]
    Secret(security::SecretCommand),
    /// Create or revoke the bearer tokens of clients
    #[command(subcommand)]
    Token(security::TokenCommand),
    /// Print a shell completion script
    Completions {
        /// The shell that will source the script
        shell: Shell,
    },
}

impl CommandLine {
    /// Parses the arguments of the process, and the configuration file that they may name. Exits on a usage mistake.
    pub fn parse_with_config_file() -> Result<Self> {
        let command_line = Self::parse();
        let Command::Node(node::NodeArguments { config: Some(path), .. }) = &command_line.command else {
            return Ok(command_line);
        };
        let command = Self::command();
        let node_command = command.find_subcommand("node").expect("the subcommand was just parsed");
        let node_command = apply_config_file(node_command.clone(), path)?;
        Ok(Self::from_arg_matches(&command.mut_subcommand("node", |_| node_command).get_matches())?)
    }

    /// Returns the number of threads for network and protocol work, or `None` for one per core.
    pub fn get_network_thread_count(&self) -> Option<usize> {
        let Command::Node(arguments) = &self.command else { return None };
        // Two, so that decoding one large message never delays a heartbeat.
        arguments.threads.map(|thread_count| thread_count.get().max(2))
    }

    /// Returns the value of `--format`.
    pub fn get_output_format(&self) -> OutputFormat {
        self.client.format
    }

    /// Runs the command.
    pub async fn run(self) -> Result<()> {
        let client = &self.client;
        match self.command {
            Command::Demo(arguments) => arguments.run().await,
            Command::Cluster(command) => command.run(client).await,
            Command::Node(arguments) => arguments.run().await,
            Command::Status => status::print_status(&client.create_reader()?, client.format).await,
            Command::Dataset(command) => command.run(client).await,
            Command::Table(command) => command.run(client).await,
            Command::Audience(command) => command.run(client).await,
            Command::Load(arguments) => arguments.run(client).await,
            Command::LoadBegin(arguments) => arguments.run(client).await,
            Command::LoadAdd(arguments) => arguments.run(client).await,
            Command::LoadCommit(arguments) => arguments.run(client).await,
            Command::LoadAbort(name) => load_parts::abort_load(&name, client).await,
            Command::Ingest(arguments) => arguments.run(client).await,
            #[cfg(feature = "kafka")]
            Command::Consume(arguments) => arguments.run(client).await,
            #[cfg(not(feature = "kafka"))]
            Command::Consume { .. } => anyhow::bail!("`consume` needs a build with `--features kafka`"),
            Command::Sql(arguments) => arguments.run(client).await,
            Command::Query(arguments) => arguments.run(client).await,
            Command::Report(command) => command.run(client).await,
            Command::Dashboard(command) => command.run(client).await,
            Command::Schedule(command) => command.run(client).await,
            Command::Queries(command) => command.run(client).await,
            Command::Group(command) => command.run(client).await,
            Command::Usage(arguments) => arguments.run(client).await,
            Command::Reference(arguments) => arguments.run(client.format),
            Command::Export(arguments) => arguments.run(client).await,
            Command::Backup(arguments) => arguments.run(client).await,
            Command::Restore(arguments) => arguments.run(client).await,
            Command::Erase(arguments) => arguments.run(client).await,
            Command::PurgeStatus(arguments) => arguments.run(client).await,
            Command::Generate(arguments) => arguments.run(),
            Command::Bench(arguments) => arguments.run(client).await,
            Command::BenchVerify(arguments) => arguments.run(client),
            Command::BenchReport(arguments) => arguments.run(client),
            Command::Secret(command) => command.run(),
            Command::Token(command) => command.run(client).await,
            Command::Completions { shell } => print_completions(shell),
        }
    }
}

fn print_completions(shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "userseq", &mut script);
    print_text(String::from_utf8(script)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        CommandLine::command().debug_assert();
    }

    /// Splits `script` at each line break that is outside a quoted argument of `userseq`.
    fn split_shell_lines(script: &str) -> Vec<&str> {
        let (mut lines, mut start) = (Vec::new(), 0);
        for (end, _) in script.match_indices('\n') {
            let line = &script[start..end];
            if !line.starts_with("userseq ") || shlex::split(line).is_some() {
                lines.push(line);
                start = end + 1;
            }
        }
        assert_eq!(&script[start..], "", "a quote is not closed");
        lines
    }

    /// This includes the examples that no test can run, such as those that need other machines.
    #[test]
    fn every_command_of_the_documentation_parses() {
        let repository = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let paths = repository.join("docs").read_dir().unwrap().map(|entry| entry.unwrap().path());
        let mut command_count = 0;
        for path in paths.filter(|path| path.is_file()).chain([repository.join("README.md")]) {
            let text = std::fs::read_to_string(&path).unwrap().replace("\\\n", "");
            let blocks = text.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix("sh\n"));
            let commands = blocks.flat_map(split_shell_lines).flat_map(|line| line.split(" | "));
            for command in commands.filter(|command| command.starts_with("userseq ")) {
                let words = shlex::split(command).unwrap().into_iter();
                let words = words.take_while(|word| !word.starts_with(['<', '>', '&']));
                let words = words.map(|word| if word.contains('$') { "1".to_owned() } else { word });
                if let Err(error) = CommandLine::try_parse_from(words) {
                    panic!("{}: {command}: {error}", path.display());
                }
                command_count += 1;
            }
        }
        assert!(command_count > 30, "only {command_count} commands were found");
    }
}
