# Returning directory hides member from purge

**Found by** an independent model test of membership. Open.

**How it shows:** two nodes are down, a new node takes the address of one, and that one returns at the address of the other: purge-status is complete although the other disk has the erased id.

**Cause:** has_moved in AdmitMember::apply is false for an id that RetireMember has forgotten.

**Test.** `returning_directory_hides_member_from_purge` is expected to fail.
