# A client that stopped reading kept query memory

**Found by** an independent model test of stress.

**Symptom.** Two stalled CSV downloads got other queries refused with 429 on all nodes, for as long as they stayed connected.

**Cause.** A response, flat or JSON, held its reservation until its last byte was written. A scan that met a full pool did not
move to another replica.

**Fix.** The memory pool calls *evictors* before it refuses a reservation. One aborts a response whose client has taken nothing
for 30 s. Without such a need, a stalled response stays. A scan that is refused moves to another replica, and the query gets 429
if none has room.

**Cost.** Each response is copied once more, in chunks of 256 KiB. A client that reads slowly but steadily keeps its memory.

**Test.** `checks/regressions/availability/stalled_download_holds_query_memory.py`;
`only_a_stalled_result_is_evicted_and_only_for_another_reservation`.
