# Deploying a large jar over slow links stops all writes, and the deploy fails

Found by a model testing the running system. It is open.

**Shows:** A jar of 14 MiB is deployed over links of 50 Mbit/s. Updates stop for up to 30 s, and the deploy's outcome is unknown.

**Cause (read):** - `RatisSettings.java:18` and `:50` let one append carry 1 MB, so Ratis batches the 256 KB entries of `Fragments` again. No heartbeat goes while an append is under way.

**Test:** `bugs/history-large-jar-on-slow-links-stops-cluster`, which is expected to fail.
