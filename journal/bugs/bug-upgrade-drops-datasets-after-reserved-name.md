# An upgrade dropped datasets if one had a property `_generated_id`

Found by an independent model test of the operator's tools. A cluster of 0.4.0 had loaded an export of 0.5.0. After its upgrade that dataset was missing,
and the later ones were empty or unavailable. None of its backups restored.

**Cause.** 0.5.0 reserved the name in `Schema::add_property`, which also runs while an old Raft log is replayed. The replay rejected a command that had
succeeded, so all later ids and sequences shifted.

**Fix.** The catalog refuses the name only after its migration has ended, and only for a new property. Files call such a property `_generated_id_property`, and so does a restore.

**Not fixed.** A cluster that 0.5.0 has already upgraded in that state is damaged, and needs its backup of 0.4.0. Because of the other name,
such a dataset loads its own export only with an alias, and its restored reports must be edited (`test_upgraded_inputs.py`).

**Tests.** `a_property_whose_name_became_reserved_is_kept` in `crates/userseq/tests/commands/upgrade.rs`, and `checks/regressions/upgrade/test_upgrade_reserved_property.py`.
