# Visibility stalled for minutes after an overload

Found by an independent model review. After 30 s of overload on 60 nodes that share one core, the watermark stood still for minutes.

**Causes.** Two loops kept the core saturated after the feed had ended.

- A holder refused a read of the log that had waited 2.5 s for a thread. The reader asked the next holder, discarded the rest of its
  window if that refused too, and started again. Each waiting read also probed its holder up to four times a second. These messages run
  above the priority of the feed's jobs, which got an eighth of the core.
- The placement compared the sizes of partitions that had applied different parts of the log, and split and moved those that were ahead.
  Each new store replayed the whole log through the queue in which the lagging replicas waited. That kept the sizes apart.

**Fix.** A read waits for a thread for 15 s of its 20 s timeout, a relay keeps a shared read while it runs, and the probe interval grows
with the age of the call. Sizes are compared only while the events that some partitions have and others lack are at most 2% of all.

| single runs on a loaded machine | build | acknowledged events | recovery after the overload |
|---|---|---|---|
| Before | release | 1.4 million | none after 130 s |
| With the first fix | dev | 1.2 million | none after 86 s |
| With both | dev | 1.9 million | 15 s |

The wrong guess was that the first loop was the whole cause: its fix cut the read messages to about a fifth, and the stall stayed. A
trace of the reads then showed new stores that started at sequence 0. The second fix was not measured alone.

**Cost.** Splits and balancing wait while replicas are far apart; repair does not. A node that falls silent during a long call is noticed
later, after up to 10 s.

**Not changed.** After a first burst of seven times the capacity, every batch still gets 429 for some seconds, while the accepted ones commit.
On real processes that is rare. Of 17 runs of `first_burst_refuses_every_batch` and variants (3 to 30 nodes on one core of a loaded machine, 32 to
360 senders), two had only 429s for over 3 s: 4.9 s with its workload, and 6.5 s with 30 nodes. Taking cores away after the burst did not cause it.

**Tests.** `sizes_are_not_compared_while_some_partitions_lack_many_live_events`, `probes_back_off_while_reads_of_the_log_are_slow`, and the
script `overload_freezes_visibility`, which alone covers the longer wait for a thread and the relay's change.
