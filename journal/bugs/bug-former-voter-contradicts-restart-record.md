# A former voter contradicted a valid restart record

**Found by** an independent model test of restarted voters. Release 0.3.0 has it too.

**How it showed.** A paused voter was replaced and kept running. Another voter's machine rebooted. When that voter's process later restarted
beside a dead voter, commits stopped.

**Cause.** The former voter kept the lineages that it knew but learned no later one. Asked as a seed, it named an outdated lineage, which
`is_lineage_confirmed` took for that of a copy.

**Fix.** `delete_log` clears the lineages. A record still needs the confirmation of a majority of the voters.

**Test.** `former_voter_contradicts_restart_record`.
