# A sink's letter of 0.7.0 is written twice to a topic that was made anew

Found by reading the code. It was shown only in a unit test.

**How it shows.** A sink of 0.7.0 makes dead letters. The topic is then made anew under the same name, with a higher limit, and the sink writes the output's records to it from the start. `dead-letters resend --stage '(sink)'` writes the records of those letters a second time.

**Cause.** A letter is only for the topic that refused its record. The letters of 0.7.0 name that topic but not its id, so every topic of that name counts as theirs.

**Rejected.** Keeping all such letters would leave 0.7.0's refused records with no way into their own topic. Passing over each record that equals such a letter's would lose one of two equal records, since those letters name no place in the output.

**Fix.** `resend` keeps such letters after all, and [`--topic-lacks-them`](../a-sink-waits-at-a-refused-record.md) is their way into the topic.

**Tests.** `LetterCauseTest.onlyALetterOfThisCluster…` and `SinkOutageTest.aStoredLetterIsResentOnlyIf…`.
