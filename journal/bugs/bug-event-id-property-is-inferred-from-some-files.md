# The type of a new property `eventId` came from only some files

**Found by** an independent model test of input. It was a regression of 372a9e63.

**How it showed.** A first load of one file with `event_id` and `eventId`, and another with only `eventId`, failed with "expected a value of type integer".

**Cause.** Inference took the second file's column for the id, and the read took it for the property that the first file had created.

**Fix.** If the inferred schema of several files has such a property, inference runs again with options that are adapted to it.

**Cost.** Such a load reads its text files once more. The objects of an S3 load are inferred one by one, and need the property declared.

**Tests.** `an_event_id_property_is_inferred_from_every_file`, and `event_id_property_is_inferred_from_some_files`.
