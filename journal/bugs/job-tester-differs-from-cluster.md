# `JobTester` differed from a cluster

Found by a model that tried the manual's jobs.

**How it showed.** The tester applied a repeated idempotency key twice, forgot parameters at a deploy, and let one event with a wrong time make the next ones late.

**Cause.** A cluster remembers keys and parameters outside the engine, and the tester has only the engine. It also read each event by itself, so no time could stand out from its batch.

**Fix.** The tester remembers keys, carries parameters over, and reads together the events that were sent to a source in a row. The last of those is read apart, so a test can still move the watermark with one late event.

**Cost.** A test that removed a parameter by leaving it out must now name the parameter.

**Later.** The tester also [fails a filter or an emit](testkit-passes-random-filters.md) that is not deterministic.

**Test.** `LikeAClusterTest`.
