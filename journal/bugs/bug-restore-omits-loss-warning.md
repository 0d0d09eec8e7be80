# A restored dataset did not say that it lacks abandoned events

**Found by** a model's reading of the restore, and then reproduced: the copy counted 933 of 1,000 events without a warning.

**Cause.** Only the `restore` command printed the manifest's warning. The cluster never learned of it.

**Fix.** The commit has `incomplete=true`, for which `InheritLoss` records a loss that names no commit. Every read then has the
warning, as does a backup of the copy. The status does not list it, since it has no hash range or sequence of this cluster.

**Test.** `abandon_data_resumes_queries_and_every_read_reports_the_loss` in `crates/userseq/tests/commands/cluster.rs`.
