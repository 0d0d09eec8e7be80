# Links and schedules outlived the secret of their token

Found by an independent model test of the connectors. After a leak and a new secret, the old token got 401, but its link still answered and its schedule still wrote files.

**Cause.** Both store only the token's claims.

**Fix.** They also store an id of the secret. Those that 0.5.0 saved have none, and end only by expiry or revocation.

**Test.** `checks/regressions/access/test_replaced_secret_keeps_links.py`.
