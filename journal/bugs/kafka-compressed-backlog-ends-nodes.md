# A backlog of large, compressed Kafka records ended one node after another

Found by a model testing the Kafka connectors.

**Showed:** a topic had 4,000 records of 900 KB, which took under 1 MB with zstd. Three of five nodes ran out of heap, and no record was applied.

**Cause:** a poll inflated up to 4,000 records at once, since Kafka's limits count compressed bytes. Uncommitted input and fetches were also bounded only for each topic.

**Fix:** the deserializer ends a poll after 4 MiB (`PollBudget`). A node's topics share 128 MiB of uncommitted input, and a fetch takes at most half of its topic's share.

**Left:** Kafka's client inflates a single record whole, whatever its size, and shows no deserializer the headers of a record that has neither key nor value.

**Tests:** `PollBudgetTest`, `KafkaSourceTest.largeCompressedRecordsAreEachReadOnce`.

**Cost:** with more than four topics, each has less than 32 MiB under way. Not measured.
