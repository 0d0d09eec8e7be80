# An S3 load typed a property from each object alone

**Found by** an independent model test of connectors. Of two objects with the countries `NA` and `DE`, the first stored
null. With the postcodes 10115 and SW1A the load failed, and left the property an `integer`.

**Cause.** The command inferred nothing for an existing dataset, and a node sees one object.

**Fix.** If the dataset has an `unknown` property, the command infers its type from all objects before the load begins.

**Cost.** Such a load reads its text objects twice. The type stays even if the load then fails.

**Test.** `only_unknown_properties_take_the_type_of_all_objects`.
