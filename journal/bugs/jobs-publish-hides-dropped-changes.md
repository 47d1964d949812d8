# A deploy dropped a published table's `changes()` without `--drop`

Found by a model testing the operator's tools.

**How it showed.** The deploy was taken, and the changes of that time never reached the job's output.

**Cause.** `publish` takes the table's changes too, so the new job seemed to keep the duty.

**Fix.** Only the job's own steps make the duty. 0.7.0 recorded it for every published table, so the running job is asked again whether it has it.

**Cost.** A deploy over such a job runs that job's `define` once more.

**Elsewhere.** Dropping a `copyOf` needed no flag either, and left a frozen table that read as fresh. It now needs `--drop writers:COPY`.

**Test.** The test kit's `DroppedDutiesTest`, for both.
