# A producer spelled a `Decimal` otherwise than a load

**Found by** a tester of the clients.

**How it showed.** In a `string` key, a producer stored `Decimal("1.50")` as `1.50` and a load as `1.5`, so the event counted twice.

**Cause.** A node keeps the spelling of a JSON number, and drops the trailing zeros of an Arrow decimal.

**Fix.** The producer writes neither trailing zeros nor an exponent. Values that earlier producers have stored keep their spelling.

**Test.** `test_producer_decimals.py`.
