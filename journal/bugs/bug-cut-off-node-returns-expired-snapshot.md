# A node that is cut off returns snapshots that have expired elsewhere (open)

**Found by** the project's review of snapshot retention, and reproduced by the script.

**No fix exists** within the other promises. The node cannot tell a partition from the loss of the quorum, in which it must go on
answering at its last snapshot. The others cannot tell it from a dead node, and must release that snapshot in bounded time, or no
erasure would be purged. They keep it five times longer while a node is down ([options](snapshot-retention.md)). The answer is exact and its
`lag_seconds` shows its age; only a follow-up on another node fails, with 410. A secured node stops answering after 15 s, so it is not affected.
