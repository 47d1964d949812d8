# No critical alert fired when all nodes were down

Found by a model testing the operator's tools.

**Showed:** the loss of four nodes paged, and the loss of the fifth resolved that page.

**Cause:** the two rules tested the nodes' own figures, which are absent when no scrape succeeds.

**Fix:** both also fire when no target of the job is up.

**Test:** `deploy/alerts.test.yml`, "a cluster whose nodes are all down".

**Cost:** none.
