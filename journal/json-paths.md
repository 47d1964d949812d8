# Reading and writing JSON

## The problem

Ingest, import, export, the Kafka source and HTTP turn JSON into packed records and back. With a Jackson parser for each record
and a generator for rows, that was most of what the commands did.

## Options

`experiments/json-cost` times one thread on Tidewater's events (100 bytes) and viewers' rows (400 bytes). These are nanoseconds a record, the median
of 400 passes in one run each, on a virtual AMD EPYC Turin.

| reading | event | row | so |
| --- | --- | --- | --- |
| A Jackson parser for each record | 638 | 2,637 | The second release. Still used for rare values, and for every error. |
| One parser for many lines | 412 | 2,173 | Leaves out the checks that a record keeps to its line, and is of no use for Kafka's records. |
| **A cursor over the bytes (`PlainJson`)** | 246 | 1,372 | Chosen. At a million events a second it saves 0.4 cores. |

| writing | row |
| --- | --- |
| Jackson's generator, with names quoted beforehand | 2,054 |
| **Straight from packed bytes (`JsonText`)** | 985 |

The price is a second reader. It names no errors: whatever it does not take goes to Jackson as a whole record. Jackson's own routines
still parse and print floats, and escape strings. `PlainJsonTest` compares outcomes and messages on good, odd and damaged records,
and `JsonTextTest` compares bytes with the generator's. A review found one difference, which the test now covers: a skipped value had its nesting counted from itself,
not from the record.

## What is left in a command

A stream's window of 64 MiB was less than two of a node's shares of an epoch, so epochs took 1.37 and 0.44 million events in turn. `ingest` now keeps 100 MiB under way.

On 400 MB, a third of a command's processor time is its compilers, and 1.2 s pass before it has connected. A class-data archive cut a `get` from 1.2 s to 0.8 to 1.0 (two runs).
It was left out: it can only be made against a running cluster, so the launcher would have to keep a cache, and the command that makes it took 2.8 s.
