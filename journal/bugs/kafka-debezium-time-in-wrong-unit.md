# Debezium's times kept their own unit

Found by a model reading public bug reports. An Avro `long` with `connect.name` `io.debezium.time.MicroTimestamp` put microseconds into `paid_ms`, and `status` was healthy.

**Cause.** The Avro reader knew only the logical types that end in `timestamp-…`. The same gap let Avro's `date` and `time-micros` through as bare numbers, and JSON never looked at a schema.

**Fix.** `TimeType` is one table of the time types of Avro, Kafka Connect and Debezium, and one conversion into a field's unit. Each format only finds the type's name:

| format | where the name is |
| --- | --- |
| Avro | `logicalType`, or else `connect.name` |
| Protobuf | the message's type, or `connect.name` among the field's options |
| Connect's JSON | `name` in the member `schema` beside `payload` |
| JSON with a registered schema | `title` |

**Choices.**

- A date stays a count of days unless the field's name says that it is a time or names a unit. Milliseconds for all dates would have changed fields like `day`, which were right.
- JSON is rewritten before it is read, instead of teaching both of the client's JSON readers about types. The cost is one more pass over values that have a `payload`.
- A registered JSON schema is fetched only if the source names a registry. Demanding one would have stopped sources that have no time in their records.

**What no reader can know.** The version of Confluent's Protobuf converter that was read drops Debezium's type names, as does JSON without schemas. The number then has no unit, and the manual says so. The schemas in the tests are written by hand: no Debezium was run.

Tests: `RegistryFormatsTest`.
