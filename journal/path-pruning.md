# Exact top paths without sending them all

## Problem

Most paths over URLs are unique. Listing them all is a shuffle, and cutting each node's list gives wrong counts.

## Options

1. **Thresholds on local counts.** A path with 100 users over 1,000 nodes has a local count of 0 or 1, so nothing is
   pruned. Not built.
2. **Prefix counts, one round per label.** Up to 17 rounds. Not built.
3. **Hashed counters.** Each node sends 131,072 counters, about 128 KB. A counter bounds every path in its bucket, so
   the next round lists only the highest buckets, and the result proves whether that was enough. Chosen. Nodes keep
   their paths between rounds, so only the first round scans.

`paths_before_purchase` on 300 million events takes two rounds.

## Where it fails

If the last of the top paths has about as few users as an average bucket, nearly every bucket must be listed. Paths of
nine pages, which are almost all unique, took three rounds and listed every path: 530 ms of CPU for 450,000 users, most
of it in merging text. The answer is exact, but the traffic then grows with the number of users.
