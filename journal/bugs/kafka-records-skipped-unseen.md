# A source could miss that its topic was made anew, or that its log was replaced

Found by a model that checked what the manual admits.

**Showed:** only by reading the code.

**Cause:** 0.7.0 asked a broker for the topic's id, and that broker could lag behind the consumer's. A log check that found none of the last records said nothing.

**Fix:** `TopicWatch` of 0.6.0 is back, and reads the ids that the consumer itself learns. A check without any witness leaves a note in `status`.

**Left:** brokers older than 3.1 fetch by name.

**Cost:** reflection on one more field. The note also appears when a quiet topic's records have simply expired.

**Tests:** `TopicWatchTest`, `LogCheckTest.aLogIsUnprovenOnlyIfItHasNoneOfTheLastRecords`.
