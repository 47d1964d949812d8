# A new derived table read as empty just after its deploy

Found by a model that checked clients' histories.

**How it showed.** For up to 0.37 s after `job deploy` had returned, HTTP gave 404 and `HGET` gave nil for a count of 1,000.

**Cause.** Only an epoch that had run a step of the walk had the mark. The new catalog was served at once, with the old job's last epoch.

**Fix.** The deploy itself adds the tables that its new walks reach to the marks of the epochs that are still readable (`Transitions.markUnfilled`). So no reader needs a second test. See [when a table is whole](../when-a-table-is-whole.md).

**Cost.** A deploy with a walk plans the job once more.

**Test.** `UnfilledTablesTest` in the simulator.
