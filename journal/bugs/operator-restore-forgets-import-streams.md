# A backup left out the streams of import sources

Found by a model testing the operator's tools.

**Showed:** a service's resend after a restore replaced a row, and undid a ban.

**Cause:** all streams of `import:` sources were dropped, and not only those that a restore made up.

**Fix:** only a restore's own streams are left out.

**Tests:** `BackupCommandTest`.
**Cost:** each past `import` keeps its four streams through a restore.
