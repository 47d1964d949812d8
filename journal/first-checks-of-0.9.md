# The first checks of 0.9.0

Three models that wrote none of the fixes tested them on real processes, from the brief and the manual. Each had four cores of a busy machine, so no latency here is a measurement of the product.

## What held

- **Three recorded histories** on `f0f545fb` had about 500,000 calls of Java, HTTP and Redis clients. Nodes were killed, stopped, paused and cut off, and two disks were emptied, beside deploys and rollbacks. No promise was broken. In one run half of the Java load used the client of 0.8.0. The checker caught all 17 answers that were falsified to test it. No run restarted all nodes.
- **HTTP reads without a token** showed their account's updates in all 20,596 cases.
- **A Kafka sink** wrote 848 of 850 records once and in order, through kills, a restore and a takeover. The other two had been skipped on purpose.
- **Renamed fields** kept their values on every way in, through chains of renames, a rollback, kills and a restore.

## What they found

The testers made 25 finds. So **a rule is not safe just for being a rule:** most finds lay where a new rule met a way in that its author had not listed.

| pattern | examples |
| --- | --- |
| The rule held in one job, and not across a feed. | A follower resent an old change. A follower gave a replaced field its default. An erasure missed a new copy. |
| The rule took one form of the input for all. | An empty CSV cell counted as an explicit null. A link or a pipe counted as the file at its path. Two empty session tokens counted as a token. |
| A test that had been harmless came to decide something. | The pattern that hid secret parameters took `max_passes` for one, and backups then left it out. |
| An exact comparison met real clocks. | Dates 3 ms after their Kafka timestamps were all dropped as future ones, and one wrong date was left to move the watermark. |

Twenty-two were fixed, one of them by a refusal. The manual was corrected for two: five nodes on three machines, and a message of the old command. A sorted copy of a file [is still applied again](when-two-files-are-the-same.md).
No tester has tried these later fixes.

## What the rules cost

| rule | cost |
| --- | --- |
| An HTTP read without a token shows its account's updates. | On `dev`, with another caller of the same account updating the row ten times a second, the median read went from 3 ms to 369 ms. Callers without credentials share one account. Read-only accounts and callers with a token do not wait. |
| A `where` that may not mean what it says is refused. | `Trinidad and Tobago` and `::1` need `literal(FIELD)`. |
| A dropped field must be explained. | Rolling back a deploy that only added a source's field needs `--drop field:`. |
| An unended last line waits until its file is still. | Ingesting a file that was just written without a last line end took 2.9 s, against 1.8 s. |
| A Redis client in cluster mode is told of one master. | One client no longer spreads its commands over the nodes. This was not measured. |

## Seen, and not followed up

- A trial restore beside the first cluster points at that cluster's sink topic, and its `status` does not say that the start which it offers stops the first cluster's sink.
- `ignores` misses CSV columns that are spelt differently from the name, and `formerly` is refused on a key or time field in event time.
- A CSV file with a key called `sum` or `total` is refused whole.
- Health took 97 s to return after two disks were emptied.
