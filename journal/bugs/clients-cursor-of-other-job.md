# A listing's cursor could pass in another job

Found by a model reading the code.

**Cause:** A cursor has 53 bits, and had none for the job. The job's id was only mixed into the epoch's bits, so another job's cursor passed by a chance of 1 in 5,000, and rows were left out.

**Fix:** A cluster has at most 16 jobs, so four bits now name the job's slot. The mixing stays for the cursors of a removed job whose slot is used again.

**Cost:** The place has 34 bits in place of 38, so keys with nearly the same hash share a page more often.

**Test:** `CursorTest`.
