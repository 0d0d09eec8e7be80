# `consume` printed the password of a property that librdkafka refuses

Found by an independent model test of the connectors, with `sasl.jaas.config`.

**Cause.** The library's error has the value.

**Fix.** The message has only the name and the reason.

**Test.** `checks/regressions/kafka/test_kafka_config_prints_password.py`.
