# A `regclass` misses the tables of datasets

**Found by** a tester.

**How it shows.** `pg_attribute WHERE attrelid = 'crm'::regclass` has no rows, although `FROM crm` reads that table.

**Cause.** The library looks an unqualified name up only in `public`, and a table is listed in the schema of its dataset.

**Fix.** The lookup also accepts other schemas, unless `public` has the name.

**Cost.** One more join of the system catalog. An unknown name is still null, where PostgreSQL fails.

**Test.** `sql/test_regclass.py`.
