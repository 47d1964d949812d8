# A trial of the manual of 0.9.0

A model that had seen neither the code nor the manual used a snapshot of 0.9.0 from the README, CONTRIBUTING.md and docs/ alone. It read the code only afterwards, to check its answers.
It compiled its job with `javac`, so the Maven steps were read but not run. All nodes ran on one busy machine with a handful of rows, so this trial says nothing about speed.

## What it did

| task | result |
| --- | --- |
| Write a job that tracks parcels, with a fold, a timer, two window fields and an output. | It compiled and ran at the first try. |
| On `dev`, send events by the command and HTTP. Read and update rows by the command, HTTP and redis-cli. Watch a row, follow the output, and deploy a new field. | Every answer was the expected one. |
| Start five nodes, deploy the job as a named job, restart one node by SIGUSR1, and take a backup. | It worked. But `status` gave two opposite lines about restarting. |
| Restore that backup in `dev`. | **It was refused,** although the manual offered a backup as the way into `dev`. A named job needs five nodes. |
| Extract a table from that backup, and import it into `dev`. | It worked only with `extract --job`, which the manual did not mention. |
| Restore the backup in a new cluster. | The three rows of `parcels` and the output's record were the same as before. |

## Three changes, planned from CONTRIBUTING.md

None of the changes was made. The plans were compared with the code.

| change | what the guide gave | what it lacked |
| --- | --- | --- |
| a setting for a rate limit | the right classes and tests | How the value reaches the node, and that each named job's process gets the whole value. |
| a field in the heartbeat | the right interface, and the rule for `@Since` on the page about formats | The record's name, and who fills it in. The example's format is right only until 0.9.0 is released. |
| a Redis command | `Dispatcher`, `Plan` and `Footprint` | The list in `ServerFacts`, and that reads by key take another path. |

## The promises

The seven promises were clear at the first reading, apart from the last point of P7, which seemed to allow and refuse the same reads. The page was still in the model's view, so this was no test of memory.
Three sentences of the reference needed a second reading: "The answer states its life", "These lives count only committed epochs", and "The same holds for a stream that is held back". All four places were reworded, and the pages in docs/ were mended. Additions to CONTRIBUTING.md were proposed.
The points on how a `Producer`'s batches are compared are also hard to follow, and were left as they are.

## Seen in the product, and not fixed in this trial

- In a healthy cluster, `status` says `the next node may be restarted` under `main`, and `wait before you restart a node` under each named job. The first line covers all jobs, and the second never changes.
- `COMMAND` does not list `TT.HISTORY` or `TT.ASOF`.
- `restore` of a named job into `dev` says that a new job needs five nodes, but not what to do instead. `extract --table` says that the backup has no such table, even if a named job in the backup has it.
