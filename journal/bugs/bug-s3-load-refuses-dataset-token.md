# An S3 load refused a token with `--dataset`

Found by an independent model test of connectors.

**How it showed.** `load ads s3://...` failed with 403 although the token could write `ads`.

**Cause.** The command listed the nodes to spread the objects, which such a token may not do.

**Fix.** It then spreads them over the nodes in `--url`.

**Cost.** With such a token, only those nodes read objects.

**Test.** `checks/regressions/clients/s3_load_refuses_dataset_token.py`, on real processes.
