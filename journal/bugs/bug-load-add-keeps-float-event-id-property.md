# `load-add` kept `101.0` in a property named `eventId`

**Found by** a model's reading of the code, and shown by `load_add_keeps_float_event_id_property`. `load` stored `101`, while `load-add`
and an HTTP batch stored `101.0`.

**Cause.** Those two opened their input before they adapted the options to the schema. The survey then observed the column as event ids,
and had no evidence about its labels.

**Fix.** Both adapt the options first, since the change that names new properties by the dataset's schema. The script fails before that
change and passes after it.
