# `erase` said gone while another table's history kept the person's values

Found by a model testing the operator's tools.

**Showed:** A person's row in `carts` had been deleted. `erase customers KEY` reported no other table, and `history carts KEY` still showed the address.

**Cause:** The search for other tables skipped all derived tables, on the ground that they have a key only while their own table does. A history outlasts its row.

**Fix:** The search skips only indexes and fills. A history is reported under its table's name, which is the name that `erase` and `--spare` take. `kept_in` and `undecided` come from the same search.

**Cost:** One more read for each key and history.

**Test:** `HistoryAndIndexJobsTest.anErasureReportsATableWhoseHistoryOutlastsTheRow`.
