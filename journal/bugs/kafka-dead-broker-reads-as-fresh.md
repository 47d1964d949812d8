# Reads were unmarked for 750 ms too long after a broker's death

Found by a model running the rolling upgrade's check, in one of 14 kills of a broker.

**How it showed.** The broker died just after a transaction that no node had fetched. Reads 1.09 and 1.29 s later lacked it, and were not marked stale.

**Cause.** A consumer's lag of 0 counted as news of the present, for 750 ms after the broker's last answer. The manual named that delay, but it contradicted the promise beside it, and the tests allowed 2.5 s.

**Fix.** A lag of 0 counts as of the moment at which the partition's leader last answered that consumer. The consumer's own metric of responses tells when that was. The allowance for a broker that gathers a fetch is gone, since an answer has all that there was.

**Cost.** A Kafka source's lag is up to about 50 ms more.

**Test.** `KafkaFaultsTest` reads two intervals after the broker's death.
