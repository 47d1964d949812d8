# Account spoils another's stream

Found by a model testing the running system. It is open.

**Shows:** An account with `ingest` posts to another sender's stream. That sender's next events are refused.

**Cause (read):** a stream has no owner.

**Test:** `bugs/rights-account-spoils-anothers-stream`, which is expected to fail.
