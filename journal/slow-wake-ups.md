# A machine with slow wake-ups

## The problem

The second release held 1x in 4.8 cores on a Genoa. On a virtual AMD EPYC Turin the same build took 7.0 of the eight, its epochs ran 530 to 800 ms, and most reads were stale.
Half of that load still took 5.3 to 6. A chase through memory costs 175 to 250 ns a step there, or 440 on small pages, and a processor that goes idle is halted at once.

The profile at 1x was flat: client loops 29%, workers 29%, protocol 17%, bulk links 8%, the three disk threads 10%. The kernel had 29% of it all.
Timing an epoch's steps at 0.75x showed a first round of 165 ms for 90 ms of work on each node. So the epoch gets only what the requests leave, and what they take hardly depends on the load.

## Method

Builds and tests filled the machine's other cores, and two runs of one build differed by a fifth. Two ways of comparing got below that:

- **Mixed clusters.** The five nodes run different builds or options under one load, and each is charged its threads' time. Equal nodes differ by up to 7%.
- **Switching.** One running cluster changes a setting every four seconds, in turn. Each figure is a median of 24 to 48 epochs, or of the one-second p99s among them.

Loads are 0.75x or 0.85x. Nothing in this file is a checked run; [the benchmarks](earlier-benchmarks.md) have those.

## What was kept

| change | method | without | with |
| --- | --- | --- | --- |
| A turn's reads are fetched from memory together, in loops whose misses overlap | mixed | client loop 492 ms/s | 451 to 470 |
| The same for a round's updates. Passes over all partitions skip what has not changed, and the ledger looks at its last page only. | mixed | protocol 267 ms/s | 243 to 249 |
| The client counts empty steps, in place of timing them, to decide that a stream has ended; with the generator's tick, below | sockets' counters | 58,000 packets/s from readers | 44,000 |
| Checkpoints with little debt are sent between epochs | switching | epoch 444 ms | 415 |
| Spare workers run at nice 10, after 250 ms | switching | 15 of 48 epochs over 450 ms, longest 650 | 10 of 48, longest 552 |
| Busy streams are routed at 0.8 of the interval, in ranges of up to 2 MiB | two runs | 26 to 36 ms from tick to opening | 16 to 33; within the noise |
| A busy client loop takes one turn a millisecond | switching | epoch 334 ms, client loops 2.17 cores, read p99 12.8 | 287 ms, 2.04 cores, 12.0 |

The last had lost twice before ([threads-and-priority.md](threads-and-priority.md)), when it was judged by the loops' own time, which it hardly changes. Its gain is the workers': they are put
off their cores less often. A turn every 2 ms was better still (272 ms, 1.89 cores), but would use up the slack that reads have on a faster machine.
It shares the gateways' trial of whether callers wait for their answers, so those that do are not slowed.

With all of them, 1x ran epochs of 350 to 460 ms in 6.6 cores beside the same kind of noise.

**The generator changed too.** Its tick came at any point of the client's step, so a request waited up to a millisecond for each. It now comes just before the step.
That is the generator's delay and not the product's, but it lowers measured latencies by up to a millisecond against older commits.

## What lost

| option | result |
| --- | --- |
| G1 on huge pages | Protocol −13%, workers −8%, but its own threads took more than that saved. |
| Generational Shenandoah on huge pages | 3% less in all, 9% less in the threads that matter. One run, and not every JDK has it. |
| Huge pages for code and `malloc`, under ZGC | Nothing. ZGC's heap gets them only where the system allows them for shared memory. |
| A soft heap limit of 1 GB | 2 GB less memory a node, 10 ms/s more collecting, and no faster a warm-up. |
| No speculation on untaken branches (`PerMethodTrapLimit=0`), for the sake of failovers | The engine alone: 443 and 437 ns an event became 511 and 501. Workers in a mixed cluster: +22%. |
| A combiner of 1 MB, to fit the second-level cache | Nothing: 255 ms/s against 246 to 261. |
| Workers at nice 19, not in the idle class | Epochs 243 ms against 328, but update p99 44 against 29. |
| A second worker from the start; a nap between slices; a core for each worker; short slices for the network threads; lower bulk threads | No better, or worse. |
| Each client loop pinned to a core | Epochs 8% shorter. It needs to know the other nodes on the machine. |
| Pacing the protocol thread at 0.5 ms, or the bulk threads at 2 ms | Nothing. |
| Rounds of 8 ms, not 6 | Epochs 8% shorter, and on crowded cores no slower for updates. It would take 2 of the 3 to 5 ms that updates have to spare on a Genoa. |

## Wrong guesses

- Batched reads were to save 5% of everything, since a read took 3 µs of cache misses. They saved about 2%: a turn held 11 reads, and the kernel has three fifths of a loop.
- Read p99s of 15 to 20 ms were blamed on the nodes for an hour. The generator had five cores, and so three loops, each 80% busy. Its profile also showed that a third of its packets left unheld.
- The bot load's lapses a minute in were blamed on allocation stalls, since ZGC lets the heap reach 94% before it collects. Its log showed none.
