# Reads of a wide row that was being updated ended its owner

**Found by** a model testing the cluster under stress.

**How it showed.** 5,000 pipelined `HGET`s of one integer in a row of 900 kB waited for a commit. The owner then ran out of heap, and so did the next node.

**Cause.** At the commit the protocol thread copied the row once for each waiting read, into a mailbox that counts no bytes.

**Fix.** The protocol thread only hands the read back to its connection (`Caller.whenRoom`). The connection's own thread copies the row, and only while the connection can send, as it does for reads that did not wait.
That holds for every read that waits: at a standby, behind a token, or of an output.

**Also considered.** A byte budget on the mailbox would have refused reads that can be answered, and still have held the protocol thread while it copied.

**Test.** `ClientPortTest.rowsForReadsThatWaitedAreCopiedOnlyAsTheClientTakesThem`.

**Cost.** None that is known. A read that waited is answered on another thread than before.
