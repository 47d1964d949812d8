# An exception out of one read stranded the others of its batch

**Found by** a model reviewing the design. No input is known that throws there.

**How it showed.** In a test, the other connection's read got no answer.

**Cause.** `ReadBatch` let the exception out, and neither answered nor cleared its other reads.

**Fix.** If the batch throws, its replies are dropped and each read is handled alone. A read that then throws closes its own connection.

**Test.** `ClientPortTest.aReadThatThrowsEndsItsOwnConnectionAndHoldsUpNoOtherRead`.

**Cost.** None.
