# A restore cannot end if its Kafka topic is gone

Found by a model testing the operator's tools.

**Shows:** every run failed at its last step, and all jobs stayed closed.

**Cause:** that step is a deploy, which asked the brokers. The first job that was refused also kept the others from ending.

**Fix:** the deploy that ends a restore asks no broker. The source then reports its trouble in `status` and marks reads stale, as it would have in the first cluster, and a deploy can mend it. Each job's last step is tried whatever becomes of the others. Refusing before the restore would leave the backup useless.

**Cost:** a deploy that gives a restore up is not checked against the brokers either.

**Test:** `RestoreWithoutTopicTest`.
