# With slow transactions, a refused record cost good ones that came long after it

Found by a model attacking the [fix to refused records](kafka-sink-refused-record-loses-others.md).

**Showed:** with a broker 200 ms away, 76 of 529 good records were missed.

**Cause:** the sink held a small page for each epoch of its wait, and gave each a transaction. That took longer than the output kept the records behind them.

**Fix:** `SinkQueue` joins held pages up to the size of a transaction.

**Tests:** `SinkPumpTest.whatWasHeldDuringARefusalIsWrittenInFewTransactions`.

**Cost:** none.
