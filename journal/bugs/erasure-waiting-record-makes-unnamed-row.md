# An erasure ended although a waiting record had made a row in another table

Read in the code by a model, and then shown on a cluster.

**How it showed.** A record that named the key waited in event time when `erase` began. It later made a row of that key in a table that the caller had not named. The caller had been told that no other table had the key, and the erasure ended as `gone`.

**Cause.** Only a job that joined an erasure late was searched once more after its waiting records had been folded.

**Fix.** Every job whose part has found waiting records gets that last search. A table that turns up there is `undecided`, until the caller erases or spares it.

**Cost.** Such an erasure may purge once more.

**Test.** `PendingErasureTest.itAsksAboutATableInWhichAWaitingRecordMakesARow`, which failed before.
