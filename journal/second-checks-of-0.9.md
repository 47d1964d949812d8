# The second checks of 0.9.0

Two models that wrote none of the code tested the beat, witnesses, the judging of sick machines, wide deltas, windows, watches, files and renewals. They used real processes on three to six cores of a busy machine, so no latency here is a measurement of the product.

## Under faults

Eight recorded histories, up to `6859aa4c`, had five nodes with TLS and 16 partitions. Nodes were killed, stopped, paused, slowed and cut off, and restarted with old or empty disks. No answer was wrong, and nothing was lost or applied twice. The seven clean runs had 914,784 records.
The checker caught all 17 falsified answers, and a build without witnesses.

One run, on `3d4a6d43`, was not healthy again within 125 s, since nodes were fenced for stalled links again and again. The same seed recovered on a later commit. The likely cause is that a change had moved all TLS from BoringSSL to the JDK, which has been undone. That was not isolated.

Not tried: power cuts, more than five nodes, heavy load, the shipped JVM options, Kafka, and a rolling upgrade by hand.

## The features

Windows equalled an independent model through kills, a deploy, a rollback, a restore and an erasure. 26 watchers never went back, and 2,498 at once each got every change. 200,000 rows from CSV came out of Parquet unchanged, by DuckDB.

| find | outcome |
| --- | --- |
| [A row came back with one window's fields](bugs/windows-row-returns-half.md). | fixed |
| [A watch was marked stale late](bugs/watch-stale-mark-late.md). | fixed |
| [Two renewals locked clients or nodes out](bugs/renewal-locks-out.md). | fixed |
| A closed Redis connection kept its watch's share of the limit for up to 30 s. | fixed |
| [An idle clock that a deploy adds does not start](bugs/time-idle-clock-added-later.md). | open |

The testers' scripts pass on the fixes. No tester has tried the fixes further.

## Tests that had been eased

A review of every changed test found that `FencingTest` had lost an assertion and a limit, and that `SlowSyncsTest` had gone without a successor. Both are restored, and so are [the promise at SIGTERM and its check](planned-restarts.md#who-says-that-the-disk-returns). These remain:

- `ScaleTest` limits the packets of an epoch, and epochs now come twice as often.
- A disk whose syncs take a steady 21 to 28 ms was no longer fenced. [That has been mended](judging-by-harm.md#the-rule).

## Seen, and not followed up

- Three deploys amid kills and restarts had not returned after 45 s.
- `import --key s` is refused if `s` is also a field, and the message blames `--column`.
- A CSV key `4711.0` is accepted, although the manual seems to rule it out.
