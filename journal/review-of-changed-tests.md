# Review of tests that were changed after they failed

A failing test can be made to pass by asking less. An independent review therefore read these changes to tests and checks,
and asked of each whether it was right, and whether the test is as strict as before.

| change | verdict | what followed |
| --- | --- | --- |
| `0d239ce`: bench allowed an event 50 ms to reach a node before an unmarked read counted as old | A weakening | Reverted. Nodes mark reads stale a twentieth of an interval earlier instead, and `P6Fresh` demands it. |
| `3bd7599`: a racy test of the budget for large replies became a test of one pipeline | Right, but partial: nothing tested the budget across connections, or HTTP 503 | `LimitsTest` fills the budget beforehand, and asks through both ports. |
| `768b26c`: beyond the promise, the seat simulation harmed no disk until machine 0 knew the cluster | Right, but narrower than it had to be | It harms a disk whenever any other seed knows the cluster. |
| `d894ab6`: `P7Majority` sees a link that was mended between two looks | Right, and as strict | |
| `64daf63`: the Kafka tests' own producer sends one batch at a time | Right, and as strict | |
| The seat simulation counts a retirement that [arrives late](control-log.md#the-simulation) as a loss | Right, and as strict | |
