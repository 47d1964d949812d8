# A newer name that 0.8.0 dropped is unprotected after the upgrade

**Open.** A job read `cents` and `amount` side by side, and a deploy under 0.8.0 dropped `amount`, the newer one. An event with only `amount` is applied with 0 cents, until a deploy says what has become of that name. Kafka records become dead letters instead. Deploys of this release cannot get into that state.

**Why it stays.** 0.8.0 left the same catalog for a job that added an unrelated field and dropped it again. Its senders may rightly go on sending that field, and leave out an optional one.

| option | verdict |
| --- | --- |
| Refuse each event that has an unanswered dropped field and lacks any other. | It ends the bug, but refuses those sound events from the moment of the upgrade. The answer can only be deployed afterwards, and a sender may discard what is refused. A Kafka record is kept as a letter, so the same rule is safe there. |
| Refuse only if the two fields have the same type. | That is a guess, and most fields are strings or integers. |

**Test.** `OutdatedBatchesTest.expectedToFailSoItIsIfAnEarlierReleaseDroppedTheNewerName`.
