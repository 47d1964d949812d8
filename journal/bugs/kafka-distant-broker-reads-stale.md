# With a distant Kafka broker, most reads were marked stale

Found by a model attacking the fixes to the Kafka connectors.

**Showed:** with a healthy broker at a round trip of 160 ms, 68 of 76 reads were stale. The fifth release marked none of 78.

**Cause:** it came with the fixes for [new partitions](kafka-new-partition-read-as-fresh.md) and [deposed brokers](kafka-deposed-leader-read-as-fresh.md). A feed surveyed the brokers, described the topic, asked for the ends and paused, one after another,
and the age of the description counts as lag from 750 ms. Answers that old also passed for a silence, after which a reader fetches its last record again. With a round trip of 450 ms it did little else.

**Fix:** a round takes one round trip. The survey's question to one broker describes the topic too, `EndsProbe` asks for the ends meanwhile, and the wait counts as part of the pause.
A silence is now a gap between answers of twice the usual length, and 750 ms at least.

**Tests:** `BrokerSurveyTest.oneQuestionToEachBrokerAlsoDescribesTheTopicUnlessAnyIsInDispute`, `ProgressTest.aDistantBrokerThatKeepsAnsweringIsNotSilent`.
Behind a delaying proxy, none of about 110 reads was stale at each of 20, 80, 150, 200 and 300 ms. The fifth release marked 24 of 97 at 300 ms.

**Cost:** none. From about 375 ms reads are stale, since no answer is then younger than 750 ms for long.
