"""`consume` prints no password of `--kafka-config`."""

import pytest

from support.kafka_broker import KafkaBroker, consume_until_end

PASSWORD = "dummy-password"
# Lines of a Java client's `client.properties`.
JAVA_PROPERTIES = {
    "sasl.jaas.config": f'PlainLoginModule required username="ads" password="{PASSWORD}";',
    "ssl.truststore.password": PASSWORD,
}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("name", JAVA_PROPERTIES)
def test_error_of_unsupported_property_omits_its_value(cluster, name, has_trigger):
    """Steps: pass a property that librdkafka refuses. Without the trigger, the line is refused for lacking a `=`."""
    cluster.run_checked_command("dataset", "put", "ads")
    line = f"{name}={JAVA_PROPERTIES[name]}" if has_trigger else f"{name} {PASSWORD}"
    with KafkaBroker({"events": 1}) as broker:
        result = consume_until_end(cluster, broker.address, "--kafka-config", cluster.write_file("kafka.conf", line))
    assert result.returncode == 1, result.stderr
    if PASSWORD in result.stderr:
        pytest.fail(f"expected no password in standard error, found {result.stderr!r}")
