# Flat results, links and audiences omitted the warning of a loss

Found by an independent model test of tables and access. After `abandon-data`, only the JSON answer said that the dataset
was incomplete.

**Cause.** A flat result dropped all warnings, and neither a saved audience nor an export over HTTP looked for losses.

**Fix.** A flat result of such a dataset has the column `has_lost_events`, since a spreadsheet that follows a link shows no
header. The reply to a save has `warning`. An export of the dataset, of a table that lost rows or of one of its audiences
has the header `Userseq-Warning`. Refusing these requests would end all reports until the dataset is replaced.

**Cost.** The columns of a report change once, at the loss.

**Test.** `abandon_data_resumes_queries_and_every_read_reports_the_loss` in `crates/userseq/tests/commands/cluster.rs`.
