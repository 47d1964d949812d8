# Running the first round in steps

**Not built.** This records why, and what would change the decision.

## The problem

An event waits up to 500 ms for its tick, and reads turn stale at 950. At 1x on eight cores an epoch commits 240 to 390 ms after its tick, against a target of 120. So a hiccup of 100 to 200 ms on any node makes reads stale.

## Where the time goes

By one profile at 1x without standbys, an epoch has about 0.63 s of workers' time after its tick. Requests, the protocol and the compilers leave them about 3.9 of the eight cores, so that is 160 ms. Gathering, the second round and the commit add about 60.
The time therefore follows the processors' speed, and not a fixed cost.

## Options

| option | gain | cost |
| --- | --- | --- |
| Cheaper epochs | It lowers both the time and the load on the cores. | The profile is flat. [Lineage in columns](lineage-in-columns.md) and a small heap were done. |
| Four steps an epoch | By arithmetic, 100 ms from tick to commit. | A manifest, blocks and lineage for each step, on cores that are already 80 to 90% busy. A stamp becomes (epoch, step), which changes the journal's format, every answer, and each outside model. |
| `interval = 250ms` | [121 ms from tick to commit](sizing-epochs.md#slack) at 0.5x in place of 225, with no new code. | The job sees shorter batches, and reads turn stale at 475 ms, since that limit follows the interval. |

Standbys fold during the part of the interval that steps would have used, and take 1.4 to 1.8 cores at 1x.

## Decision

We made epochs cheaper and left steps out. The runs that miss 1x use over seven of the eight cores, and their updates are slow too. Steps would move that work and add to it, so they would not have held those runs.

They would help a cluster with idle cores and long epochs, which is where the `pauses` scenario misses: a pause of 300 ms fits only beside an epoch of under 175. [A switch that commits twice an interval](committing-twice.md) and keeps the one-second mark is the cheaper way there.
