# asyncpg cannot pass a float beside a sum or in a product (open)

**Found by** an independent model test of the clients.

**How it shows.** `HAVING sum(quantity) > $1` with 19.99 fails with an error about `Decimal256(50, 48)`. A `Decimal` works.

**Cause.** asyncpg sends all 50 digits of the float as a `numeric`, and no decimal type holds them beside the other operand.

**Why it is open.** Rounding the parameter would turn this error into other rows than PostgreSQL's at a boundary. No exact fix was tried.

**Test.** `sql/test_float_parameter_of_asyncpg.py`.
