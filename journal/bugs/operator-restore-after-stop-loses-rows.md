# A backup of a cluster that had been stopped lost live rows in a restore

Found by a model testing the operator's tools.

**Showed:** 28 s into a lifetime of 60 s, the first cluster had all its rows and the restored one none.

**Cause:** deadlines are in batch time, which lags after a stop of all. The new cluster took the calendar's.

**Fix:** a backup records batch time and the calendar's. The first epoch of the restore takes the time that the first cluster would have reached. Shifting the deadlines would have missed timers and the times that a job stores.

**Tests:** `BatchClockTest`.
**Cost:** batch time can go back once, in a cluster that is empty. Older backups do not have the time.
