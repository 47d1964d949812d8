# The status did not mention a pause

Found by a model testing the status.

**How it showed.** A paused `main` refused all events, and `status` said only that it was healthy.

**Cause.** Only a job with timers had a note for it.

**Fix.** Every paused job has a note, and the metric `job_paused`. It is no fault, since an operator asked for it.

**Test.** `PausedStatusTest`.
