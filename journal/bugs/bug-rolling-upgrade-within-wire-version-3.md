# A voter that was upgraded alone advised `override-quorum`

**Found by** an independent model test of the operator's tools.

**Cause.** Messages had changed without a new wire version. Once that was raised, a restarted voter still took a peer's refusal of
its version for silence.

**Fix.** It names the peer and both versions, and does not advise an override.

**Test.** The script, which now requires that of `/v1/ready`. It had also accepted any two builds whose `--version` differs.
