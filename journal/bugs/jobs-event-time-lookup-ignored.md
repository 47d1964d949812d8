# A look-up ignored `inEventTime`

Found by a model testing jobs.

**Showed:** five plays reached it in the order of their arrival.

**Cause:** only `fold` looked at the order that had been asked for.

**Fix:** a look-up waits as a fold does, and shares its table's order. That adds a table and two stages, and so changes the ids in lineage. The catalog therefore marks a job that was deployed by the new plan, and one without the mark is planned as it was (`EventRounds`).

**Test:** `EventTimePropertyTest`, and `ReleasedTimedDataTest` for the old plan. **Cost:** a running job needs one more deploy. Its look-ups then answer later, by the lateness.
