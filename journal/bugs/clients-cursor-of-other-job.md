# A listing's cursor could pass in another job

Found by a model reading the code.

**Cause:** A cursor has 53 bits, and had none for the job. The job's id was only mixed into the epoch's bits, so another job's cursor passed by a chance of 1 in 5,000, and rows were left out.

**Fix:** A cluster has at most 16 jobs, so four bits now name the job's slot. The mixing stays for the cursors of a removed job whose slot is used again.

**Cost:** The place has 34 bits in place of 38, so keys with nearly the same hash share a page more often.

**Later:** A model testing the clients gave one table's cursor to another, and got the end of that table as if it were a whole listing. No bits are left, so the table's number is mixed into the epoch's highest bits.
The wrong table then asks for an epoch far from the true one, which passes only if another listing holds just that epoch. The filter was left out at first, since a caller may work out a threshold anew for each page, and [is now mixed in too](admitted-cursor-forgets-filter.md).

**Test:** `CursorTest`.
