# The roofline for eight cores

## The problem

Five nodes took 6.5 of eight cores at 1x, and an epoch ran for 330 ms, so any hiccup made reads stale. Before changing anything we wanted to know what the work must cost.
All figures are from a virtual AMD EPYC Turin, on `403aa4e`.

## What the machine can do

| step | cost | from |
| --- | --- | --- |
| An event in a bare kernel of the job: scatter, probe, fold, digest, combine | 245 to 260 ns, and 435 on a crowded host | three machines, one run each |
| A small packet over loopback, sent and received, in the kernel | about 10 µs | the client loops' profile |
| A wake-up of a thread | 10 to 20 µs | time in `finish_task_switch`, over the count of wake-ups |
| A byte copied through a socket, or to disk | about 0.3 ns a copy | the bulk threads' profile |
| **The first touch of a gigabyte of memory** | **4.5 to 5.8 s on a fresh machine**, 0.8 to 1.4 s once the host has had it back, 0.5 s otherwise | a loop over fresh pages, six machines |

## What 1x must cost

| work | count a second | floor, cores | `403aa4e` | why it is more |
| --- | --- | --- | --- | --- |
| Folds and shuffle | 2,000,000 events | 0.5 | 1.6 | Records are decoded three times, a general job is called through its API, and the caches are shared with requests |
| Lineage and checkpoints, over three copies | 130 bytes an event, copied three times | 0.25 | 0.85 | 210 bytes, copied six times, in 49,000 pieces |
| Clients' packets | 400 connections, each gathered for 5 ms: 55,000 each way | 0.6 | 1.2 | Moderators send a packet each millisecond |
| Clients' requests | 250,000, at three overlapped cache misses | 0.15 | 0.85 | Objects for each request, and a dozen dependent misses |
| Rounds of the update log | 835: two appends, two answers, one sync and five wake-ups each | 0.2 | 1.0 | Four peers in place of two, and nearly two syncs a round |
| Updates | 50,000 | 0.05 | 0.3 | Maps, a queue for each partition, three encodings |
| Epochs' bookkeeping | 2 | 0.02 | 0.25 | Passes over partitions and pieces, in code that runs too seldom to be compiled |
| Compiler and collector | | 0 | 0.4 | Five JVMs compile the same code for two minutes |
| **All** | | **1.8** | **6.5** | |

About 0.8 cores of the floor are packets and rounds, which do not grow with the load. So 4x would need 4.8 cores at the floor itself, and 2x is the most that code at twice the floor can hold.
A standby folds each event once more, which adds 0.3 cores to the floor at 1x.

The profile is flat: no method outside the engine has over 2% of the whole. So no one change can reach the goal, and the work was split by thread.

## Why the first 80 seconds were bad

Three things are still growing when a 40-second warm-up ends, and all are paid for by the threads that requests wait for.

1. **The heap.** The collector let each node's heap grow to 3 GB before it reused any, and every page of that was a first touch. Five nodes touched 15 GB, which is 15 to 70 s of processor time.
2. **The compiler** takes 0.3 to 0.8 cores. Code that runs once a round reaches its threshold after half a minute, and code that runs once an epoch never does.
3. **The files.** Until the first checkpoints free some lineage, each file is new, and each of its syncs writes the file system's own blocks too.

## JVM options, in one mixed cluster at 0.75x

Each node had other options, under one load. Figures are milliseconds of processor time a second.

| options | client loop | protocol | collector | resident MB |
| --- | --- | --- | --- | --- |
| as released | 377 | 236 | 19 | 4,181 |
| a soft heap limit of 700 MB | 376 | 243 | 48 | 2,423 |
| generational Shenandoah on huge pages | 372 | 240 | 79 | |
| lower compile thresholds and huge pages for code, on the controller | 362 | 249 | 54 | |
| no tiered compilation | 380 | 275 | 61 | |

The guess that rarely run code was slow for want of compiling, or for misses of the address cache, was wrong: nothing but the heap's limit changed anything.

## The batch path at 2x

These figures are from a virtual Intel Emerald Rapids, on `a7419581`. Five nodes on eight cores took 4 million events a second in four epochs, with few reads and half the updates. One profile of 6 s gave the shares.

| step | cores | ns an event |
| --- | --- | --- |
| routing | 0.21 | 53 |
| owners: gather and decode, and merge partial results | 0.29 | 72 |
| owners: fetch rows | 0.22 | 56 |
| owners: folds and their loop, with old versions | 0.53 | 133 |
| owners: emit, combine and seal | 0.46 | 115 |
| owners: pack lineage | 0.10 | 26 |
| owners: updates, and each partition's upkeep | 0.19 | 47 |
| standbys: decode 0.11, fetch 0.24, folds 0.58, updates and upkeep 0.15 | 1.08 | 270 |
| **workers, with their other tasks** | **3.16** | **790** |
| links 0.31, lineage and checkpoint files 0.16 | 0.47 | 117 |

### Bounds

Each idea was first given an unfair trial, which shows the most that it could gain. Most ran in [paired engines](../experiments/paired-engines), where two copies of one build differ by 3%.

| idea | the trial | the engine's time, at best | so |
| --- | --- | --- | --- |
| A group of partitions runs as one unit | an eighth of the partitions | 0.93 and 0.97, in two runs | Not built. The estimate had been 0.5 cores, and this is 0.1 to 0.2. The protocol thread's share, about 0.2 more, was not in the trial. |
| Standbys keep no old versions | [six ways in one cluster](standbys-in-place.md) | 0.78 of a standby | Built |
| Only changed words are saved | the same | 0.94 of a standby, and 0.96 to 0.99 of an owner's folds | Not built |
| The job's functions and handles are constants | [a patch for one job](../experiments/constant-handles) | 0.97, and 0.94 with no checks at all | Not built. It needs an experimental option. |
| The processor fetches a row's other lines by itself | three of its five lines are loaded | 1.27 | A line that is not fetched ahead costs 100 ns. |
| The JVM copies old versions | `Memory.copy` | 1.01 | |
| Blocks and lineage stay in pooled buffers | the profile's time in zeroing and copying arrays | about 0.25 cores, and some copy would remain | Not built. Halving the blocks was simpler, and also spares the network. |

The fold's machine code is about a thousand instructions for an owner's event, and its time is spread evenly over them.

### What was built

| change | own gain |
| --- | --- |
| [Standbys fold in place](standbys-in-place.md) | 22% of a standby, or about 0.25 cores |
| [Models for routed records](models-for-routed-records.md) | By arithmetic 16 bytes an event between five servers, and 35 of heap. The engine's own time is the same. |
| The engine's steps for each record are inlined by force | The compiler's new limits had cost 4 to 6%. This gave 0.945 and 0.947 in two runs, and the compiler works 1 to 2 s longer. Those runs also had `MaxInlineLevel=8`, which has since gone. Only the helpers of `Memory`, `Varints` and the field loops gave 0.97 and 0.99. |
| A batch no longer looks for former names where there are none | 0.02 cores of the protocol thread, by the profiles |

The three changes of the engine together, against `a7419581` under the same limits of the compiler, in one run each:

| load | owner and standby | bytes of the shuffles |
| --- | --- | --- |
| `standard` | 0.94 | 41 to 21 |
| `viral` | 0.92 | 40 to 19 |
| `bot` | 0.95 | 41 to 21 |
| Tidewater with an output of every event | 0.95 | 100 to 80 |
| UUIDs and URLs as keys | 0.98 | 135 to 107 |
