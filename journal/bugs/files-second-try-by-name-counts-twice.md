# An interrupted run on standard input counted twice when the second try named the file

Found by a model testing the clients.

**How it showed.** `ingest - < big.jsonl` was killed, and `ingest big.jsonl` then applied the first part again.

**Cause.** Only large inputs on standard input looked at the list of unfinished runs.

**Fix.** Every input looks at that list before its first events are sent.

**Cost.** One more request for each new input.

**Test.** `LateInputTest.aFile`.
