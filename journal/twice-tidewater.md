# Twice Tidewater on eight cores

## The problem

The goal is 2x on eight cores. [speed.md](speed.md) had worked out that it would take 7.5 of them, and on the Turin of [slow-wake-ups.md](slow-wake-ups.md) 1x alone took 6.6.
Then the same build, `c1afa15`, met a Turin virtual machine with nothing else to do, and took **3.7 cores for 1x**. Nobody had tried more, so we did:

| at 2x, `c1afa15` | seconds | held | read p99 | update p99 | readable p99.9 | cores | epoch |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard | 180 | yes, with 0.02% of reads stale | 9.1 | 17.5 | 934 | 5.6 | 292 ms |
| bot | 60 | yes | 8.6 | 17.0 | 934 | 5.6 | 320 ms |
| viral | 60 | yes | 8.2 | 16.8 | 872 | 5.5 | 285 ms |

So most of the step from 1x to 2x came from the machine, and not from the code. We do not know how much was the host and how much the builds that had run beside the earlier trials.
But an epoch may take 420 ms, the bot's took up to 437, and 2.4 cores were idle. The limit had changed from free processor time to how it was shared out.

## Where an epoch's time went

With the bot, its owner's first round took 235 to 290 ms, and the other nodes' 130 to 240. That is 600,000 events on one thread in the idle class.
Linux takes a core that runs only such a thread for an empty one, and wakes other threads there as readily. So the one task that everything waited for had about half of a core.
The same held for all five steady workers, so together they had under three of the four and a half cores that requests left.

## Options

One running cluster changed its settings every five seconds, in turn. Each figure is the median of 32 to 48 epochs, from tick to commit, or of the one-second p99s.
Another cluster used the same disk and caused stalls of up to 3 s, so only medians are compared.

| bot load, 2x | epoch, ms | read p99 | update p99 |
| --- | --- | --- | --- |
| as before | 350 | 9.3 | 17.7 |
| **the dominant slice on a thread at nice 10** | 282 | 8.4 | 18.1 |
| that, with its input sent to the heirs before it runs | 265 | 8.4 | 16.1 |
| **that thread, and two steady workers a node** | 244 | 8.4 | 16.4 |
| the same, with spares after 400 ms in place of 250 | 238 | 8.5 | 16.9 |
| the same, with three steady workers | 244 | 8.4 | 16.9 |

| standard load, 2x | epoch, ms | read p99 | update p99 |
| --- | --- | --- | --- |
| one steady worker a node | 283 | 8.6 | 16.1 |
| one, with spares after 150 ms | 296 | 10.9 | 20.5 |
| **two** | 245 | 8.2 | 14.9 |
| two, with spares after 150 ms | 245 | 8.2 | 16.6 |

Sending the input first was left out: a record that throws changes the input, and a piece is immutable, so 17 ms would have needed a new format.
A second steady worker had twice been "no better", on machines with no core to spare. Their number is now rounded up among nodes that share a machine, and a node that has its own is as before.

On a Milan that ran nothing else, alternately, with the bot at 0.75x for three minutes. The host withheld its cores in the third pair, and only those two runs missed.

| | epoch's run, ms | update p99 | read p99 | cores |
| --- | --- | --- | --- | --- |
| before, `c1afa15` | 229, 222, 230 | 17.8, 19.2, 38.1 | 7.6, 7.4, stale | 5.1, 5.0, 5.3 |
| after, `7c011f9` | 182, 187, 197 | 16.4, 15.9, 24.6 | 7.8, 7.7, 15.4 | 5.3, 5.1, 5.3 |

## What stops it now

The disk. Five nodes write 700 MB/s to one device, over three quarters of it lineage. When anything else writes, the last step of an epoch goes from 10 ms to 300, and reads turn stale.
Compressing lineage would, by estimate, save a third of the bytes and add 50 ms to the first round. It was not built.

## It did not last

With both changes the bot load held 2x for three minutes. The next two runs, standard and viral, missed: they took 6.7 and 6.8 cores in place of 5.6. Half an hour later 1.5x missed, and then 1x, in 6.2 cores where it had taken 3.7.

The first suspect was our own change. But the load generator, whose code and cores were the same throughout, slowed down just as much: at 1x it used 27% of its cores early on, and 49% at the end.
The machine reported no stolen time, and a chase through memory took 200 to 320 ns a step. At last the first run was repeated with its own build, and took 5.8 cores in place of 3.7, and missed.
So it is the machine, probably the host's memory or caches, which we cannot see.

The wrong guess was that a quiet machine is a steady one. A figure per core from a shared host needs a yardstick beside it, and the benchmarks now give the generator's share as one.

On the Milan, two runs at 1x also stalled every 37 s, and here the runs at 2x that missed did so at about that period too. No timer of ours has it, and it did not change with the load, as a cycle of checkpoints would.
A host's write-back would fit. That has not been shown.

## Earlier figures

The second release, `58d7249` and the commits just before it, held 1x on an AMD EPYC Genoa in 4.6 to 5.2 cores: the standard load in two runs of three minutes, the viral in one, and the bot in one of five.
