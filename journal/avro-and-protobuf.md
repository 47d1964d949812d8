# Avro and Protobuf through a schema registry

A job could decode these only in a `map`. There a registry's outage made dead letters, whose resend came out of order, and event time could not come from the value. So the source decodes them, and waits for the registry.

| choice | why |
| --- | --- |
| Each schema is fitted to the source once, as a tree of steps over the format's own decoder | `GenericRecord` and `DynamicMessage` make an object for every field, also for those that no job reads. Going through JSON would cost more again. Neither was built or timed. |
| Wire's parser reads `.proto` text | protobuf-java has no parser. A registry can give descriptors with `format=serialized`, but Redpanda's does only from 25.2. The parser lies in a package that Wire calls internal, so an upgrade of Wire may need changes in `ProtoTypes`. |
| Types are resolved only where the source needs them | Wire's linker wants every import, and a registry does not serve those that it has built in. |
| Only the registry's error 40403 makes a dead letter | A wrong path or a proxy gives 404 too, and would turn a whole topic into dead letters. But any bytes that start with a zero name some id, and must not stop a partition for ever. |

A Tidewater event takes 147 ns to decode from Avro and 223 from Protobuf, beside 183 from JSON. That is the decoder alone, in one run.

No real registry was tested, only a stub of its API.
