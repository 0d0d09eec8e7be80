# `cluster check` confuses a down member with the node that has its address

Found by an independent model test of the operator's commands.

**Result:** depending on the order of the members, the check called the running node down, or omitted the down member.

**Cause:** `compare_members` kept one member per address, which is not unique once a member is displaced.

**Fix:** a displaced member is a problem of its own, named by its id as in `status`. The address is compared with the other member.

**Test:** `checks/regressions/availability/cluster_check_confuses_displaced_member.py`.
