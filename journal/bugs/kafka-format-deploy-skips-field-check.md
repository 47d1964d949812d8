# The deploy that mended `format` did not look for misnamed fields

Found by a model testing the Kafka connectors.

**Showed:** a first deploy without `format=avro` could decode nothing, and the second was not checked. 100 orders had the price 0.

**Cause:** the running job's fields counted as checked whenever the topic and the envelope stayed the same.

**Fix:** they count as checked only if the format, the registry, the brokers and all credentials stay the same too. A field that the job had dropped is checked when it comes back, and its name counts as unknown while it is dropped.

**Elsewhere:** a registry that refused the password counted as silent, and sinks were never probed. Both now refuse the deploy (`Objections`).

**Cost:** a rare field may need `missing` when one of those settings changes.

**Tests:** `FieldSampleTest.allFieldsAreLookedForAgain…`, `SchemaRegistryTest.theDeployThatMendsTheFormat…`, `SinkOutageTest.aSinkWhoseTopicIsMissingIsRefused`.
