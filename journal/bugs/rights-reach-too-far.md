# Two limited rights reached too far, and nodes did not check lists

Found by a model reading the code.

| showed | cause | fix |
| --- | --- | --- |
| `read:table=plays_time` and its `update` held in every job, so an account could move another team's watermark. | Such a table's name is not unique in a cluster. | The name means the table of `main`, as it does in a read. A named job's needs a right on that job. |
| `read:job=main` gave a Java client the node's meters, which count all jobs' requests. | A job's process takes a right on that job for one without a limit. | Meters need `read` without a limit, as `/metrics` does. |
| A client of 0.6.0 could store any text in a capped list, and the row's events then failed. | Only clients checked lists. | Nodes check updates and imports. Conditions may name any text, and a restore takes any, so rows that are damaged already can be found and restored. |

**Elsewhere, only read:** Nodes already check the other rules of `PackedWriter` and `EventBatch`: types, sizes, choices, lower bounds and required keys.

**Test:** `RightsAcrossJobsTest`, `FieldChecksTest`.
