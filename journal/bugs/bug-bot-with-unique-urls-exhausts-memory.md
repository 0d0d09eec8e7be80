# A bot with unique URLs exhausted every replica

**Found by** an independent model test of stress.

**Symptom.** Three nodes with `--memory-limit 500MB` took live batches of one user, each event with its own URL of 139 bytes.
After three to seven million events a merge took the replicas past 750 MB, and again after each restart.

**Cause.** A build kept its dictionaries within `max_dictionary_bytes` only by splitting the hash range, which cannot divide
a user. It also kept every page of a source's dictionary in memory until it had read the last.

**Fix.** The merge of a dictionary now measures its memory, and stops at twice the limit. The job is then divided at the
quantiles of a sample of its rows: by hash, and within one user into time slices, each of which becomes a run of the
layer. Readers already treat the runs of a snapshot as independent, so no format changes. Sources are read one
dictionary page at a time, so the oversized runs of earlier releases are divided too.

**Not chosen.** Merging only the layers that fit would leave purges and `compact` unbounded. A streaming merge into one
dictionary would still need four bytes per string and property to translate codes.

**Wrong guess.** Block summaries seemed enough to find a large user. They miss one that shares its blocks with others in
many layers, so each chunk's rows are now counted before they are decoded.

**Cost.** A bot with unique strings has one run file for each 1/12 of the memory limit of text. A merge reads the user
columns of its inputs once more, and repeats the dictionary pass of a job that it divides. Neither was timed.

**Test.** `crates/storage/tests/store/large_users.rs`. A quarter of the engine's random layouts now divide users among runs.
