# An import over an expired row lost its report

Found by a model testing the operator's tools.

**Showed:** derived tables never heard of those expiries.

**Cause:** an import replaced the row without looking at what had expired there.

**Fix:** it reports that expiry first. The import itself is still no change.

**Tests:** `RestoringTest`.
**Cost:** an import into a watched table copies the watched fields of each row that it replaces.
