# Where the time goes before the speed work of 0.10.0

This is one run of `standard` at 2x on `4ed97a610`, measured for 45 s after a warm-up of 45 s. Five nodes shared eight cores of a virtual AMD EPYC, and the load had eight others. The nodes were traced, and no answer was wrong. A build and some seeds of the simulator ran on other cores during the start and the warm-up.

    TIDETABLE_JAVA_OPTS=-Dtidetable.trace=FOLDER bench/per-core --load standard --scale 2 --warmup 45 --seconds 45
    bench/epoch-times FOLDER --last 45

No read was stale. Read p99 was 8.3 ms. **Update p99 was 21.0 ms, where the level is 20,** and 33.5 ms in the worst ten seconds. The run was too short for a checkpoint of every partition.

## The limit

A bare kernel of the job took 236 ns an event here, against 298 to 350 on [the machine of the earlier table](where-the-time-goes-on-eight-cores.md). So this machine is about a quarter quicker, and its figures cannot be compared with that table's.

An epoch held 1.05 million events. At 236 ns on all eight cores they need 31 ms, and the two syncs about 15 ms more. **The epoch took 228 ms in the mean, five times that limit.** Requests and standbys need the same cores, so the count of cores is the fairer measure:

| work | least cores | measured |
| --- | --- | --- |
| owners, routing and standbys | 1.5, by the kernel's whole time and its probe and fold | 3.0 |
| client loops | 0.9, from the earlier table | 1.8, of which 1.1 in the kernel |
| protocol and journal | 0.3, the same | 1.3 |
| links, lineage and checkpoints | 0.3, the same | 0.6 |
| collector, compilers, mover and the rest | 0 | 0.7 |
| **all** | **3.0** | **7.4** |

## An epoch

With five nodes, the last is also the ninth decile.

| mean ms from the tick until a node | half | last | why the last was last |
| --- | --- | --- | --- |
| has routed its input | 16 | 23 | other threads 80% |
| has the opening | 27 | 28 | |
| has run stage 1 | 129 | 163 | other threads 71%, slower cores 21% |
| has run stage 2 | 196 | 211 | other threads 65%, slower cores 16%, the host 15% |
| has its lineage on three disks | 204 | 218 | began late 95% |
| knows of the commit | 229 | 230 | |
| has level standbys | 397 | 436 | |

Until all were prepared, an owner computed or waited for a core for 67% of the time, sent for 5%, was on its disk for 2%, and waited for another node for 25%.
The typical read took 4.2 ms, and the typical update 8.8 ms.

## What we chose by it

- On eight cores the nodes are busy, so they need less to do, in the workers and in the request path alike.
- [On a fleet](two-releases-on-a-fleet.md#where-an-epochs-time-goes) they wait, and the protocol has not changed since that table. So epochs should overlap, and a failover should keep its routed input.
