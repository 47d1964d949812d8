# A dropped output looked quiet to its readers

Found by a model that tried the product as a new user.

**How it showed.** After a deploy had renamed an output, its reader got empty, unmarked pages, and `follow --until-now` exited with 0.

**Cause.** The catalog keeps a dropped output. Only feeds and Kafka sinks asked whether the job still had it.

**Fix.** The pages of a dropped output are marked stale, and `follow` fails after its last record. Refusing the deploy was rejected again: the cluster does not know whether an output has readers, so every such deploy would need a flag.

**Cost.** A reader that asks only after a rollback has brought the output back is not told of the gap.

**Test.** `UnfilledTablesTest.aDroppedOutputIsMarked`.
