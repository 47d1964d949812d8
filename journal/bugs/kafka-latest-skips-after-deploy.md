# With `start=latest`, records from after the deploy were skipped

Found by a model testing the Kafka connectors.

**Showed:** 100 records that were produced as soon as `job deploy` or `rewind` had returned were never applied. In a paused job, the loss covered the whole pause.

**Cause:** the deploy stored only the word. A node asked for the offsets seconds later, or at the resume, and no command waited for that.

**Fix:** a node's answer about the running job lists the starts that have not committed. Deploys, rollbacks, rewinds and `dev` wait up to 15 s for that list to empty, and the commands print what is left. `status` has the same note, which `cluster start` prints. `PausedStart` fixes the start of a paused job.

**Rejected:** offsets in the parameters, which would carry over to other topics. Also the time of the deploy in place of `latest`, since producers choose their timestamps.

**Elsewhere:** a sink's `now` was resolved only when its brokers answered. The controller now replaces it by the next epoch as the deploy takes effect, which needs no broker. `latest` stopped at an open transaction; see [the start at a time](kafka-start-time-reads-older-records.md).

**Cost:** a deploy that adds a topic takes a few seconds longer, and any deploy takes 15 s longer while a start cannot be fixed. A Java client of 0.7.0 does not wait.

**Tests:** `KafkaRewindTest.latestIsFixedWhenTheCommandReturnsAlsoInAPausedJob`, `SinkHoldTest.theStartNowIsFixedByItsDeploy`.
