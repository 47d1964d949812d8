# Lineage in columns

## The problem

Each event cost 210 bytes of disk over its three copies, three quarters of it lineage. Those bytes are copied six times on their way, and the epoch waits for them.

## Options

| option | bytes an event | cost |
| --- | --- | --- |
| Record by record, as released | 38.9 | |
| A general compressor | by estimate 26 | Not built: at 500 MB/s it would add 80 ns an event, and as much again for the standby. |
| Each record as a difference from the one before | by estimate 19 | Not built: varints make a branch for each field, in both directions. |
| **Columns of 64 records: the least value and bit-packed excesses, and strings without their shared start** | **15.5** | None seen |

The fold has each batch of 64 records decoded in its cache anyway, so packing reads no new memory. The gathered input no longer needs a copy on the heap, which pays for the packing.
In `EngineBenchmark`, side by side on a busy machine, an event took 648 ns before and 636 after, and its replay 320 and 296.

The shared start is found afresh for each 64 records, so it needs no knowledge of the keys. Keys that share nothing, such as random ids, save only their length bytes.
Records of two stages that alternate in one input make runs of one or two, which take up to a fifth more than before.

## What it broke

The simulator's check of P1 looks for each write's token in the bytes that are synced. Tokens all began alike, so columns cut them in two. A token's text now starts with its own digits.

Inputs of over 4 KB go to the heirs while the epoch still runs. At 1x a partition's input fell from 9.5 KB to 3.8, so all lineage waited for the epoch's end again, and took 45 ms there at 0.5x.
The limit is now 1 KB.
