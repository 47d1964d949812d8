# A look-up in event time saw the future

Found by a model that tried the product as a new user.

**How it showed.** An ordinary fold wrote plays to a table, and impressions looked the table up in event time. An impression at 10,000 saw a play from 12,000.

**Cause.** The impression waited for the watermark, and the play did not.

**Fix.** A deploy, and so the test kit, refuses such a look-up unless the job calls `allowingLaterWrites()`. Loading a deployed job does not check, so a job of 0.8.0 starts and replays.
A deploy also passes if the running job has the same look-up and the same writer. Otherwise that job could not be restored or given a parameter.
The first version of the fix refused those all the same, since each deploy is first tried in a process that knows no earlier catalog. That trial now leaves this check to the controller.

A rollback is not checked. A model testing the upgrade mended such a job, and could then not go back to the version that had just run.

Updates and imports are not judged. They carry no event time, and any table can get them, so the rule would refuse every look-up.

**Tests.** `LaterWritesTest` and `RunningLookUpTest`.
