# Updates that fanned out left input with a tiny quota

**Found by** a model testing the cluster with a small `epoch-size`.

**How it showed.** Reads stayed stale for up to 109 s after bursts of updates that fanned out.

**Cause.** Every [overflow](engine-shuffle-outgrows-memory.md) of an epoch with input shrank the input's quota, whatever had caused it. Quotas grew back only with epochs of their own kind, and so not while the cluster was idle.

**Fix.** If the updates or timers then turn out to be too large by themselves, the input gets its quota back. A second overflow in a row counts against it all the same, or input that is too large as well would never get in.
All quotas grow with ordinary epochs and with idle ticks. An epoch with input never runs without a limit.

**Test.** `InputAllowanceTest`.
