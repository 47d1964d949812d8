# An account that may only update could test a row's integers

Found by a model testing the clients.

**Showed:** An add of 2^63 - 1 - N got 200 if the field was N, and 412 if it was N + 1.

**Cause:** An add near the limit is judged like a condition, and only conditions needed the `read` right.

**Fix:** An add of 2^48 or more needs the `read` right too. That is partial: some 33,000 smaller adds still bring a field to the limit, and the first refusal then tells of its value.

Rejected: hiding the verdict, which would acknowledge an update that was not applied. A much lower bound, which would refuse honest counts of bytes or nanoseconds.

No full fix exists while such an account may add. Whether an add applies depends on the value, and an update that is acknowledged must apply. Any other limit or a saturating add only moves the edge, or breaks that promise.
A budget for an account's adds would slow the approach, but not for a field that is near its limit already.

**Cost:** Such an account cannot add more than 281 trillion at once.

**Test:** `BlindUpdatesTest`.
