# A backup left out expiries that were yet to be reported

Found by a model testing the operator's tools.

**Showed:** a restored cluster had no sessions, and counted tens of thousands as open for good.

**Cause:** a watched table keeps an expired row until it is reported, and the backup's scan skipped every row that was not live.

**Fix:** the scan with deadlines includes a watched table's expired rows. The restored cluster reports them once it starts.

**Tests:** `RestorePropertyTest`.
**Cost:** such a backup counts those rows.
