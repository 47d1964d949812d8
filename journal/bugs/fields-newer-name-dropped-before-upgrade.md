# A newer name that 0.8.0 dropped was unprotected after the upgrade

A job read `cents` and `amount` side by side, and a deploy under 0.8.0 dropped `amount`, the newer one. An event with only `amount` was applied with 0 cents.

**Cause.** 0.8.0 left the same catalog for a job that added an unrelated field and dropped it again. Its senders may rightly go on sending that field, and leave out an optional one.

| option | verdict |
| --- | --- |
| Leave it, with an upgrade step. | That was the first choice, since the next option also refuses sound events. But it left a silent wrong answer. |
| **Refuse an event that has such a field and lacks any other, until a deploy says what became of the field.** | Chosen. The refusal names both answers, and senders can stop sending the field before the upgrade. |
| Refuse only if the two fields have the same type. | That is a guess, and most fields are strings or integers. |
| Do the same for two fields with which the source began. | Rejected. "`cents` and `amount`, with `amount` dropped" and "`cents` and `trace`, with `trace` dropped" leave the same catalog and the same events, and need opposite answers. A model that tried to refute this could not. Dropping an original field while senders go on sending it is the commonest change of all, and 0.8.0's manual allows it. No deploy ever suggested that those two were one field. Deploys of this release must say so either way. |

**Test.** `OutdatedBatchesTest.soItIsIfAnEarlierReleaseDroppedTheNewerName`.
