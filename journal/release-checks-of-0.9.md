# The release checks of 0.9.0

These ran on one machine with 32 virtual cores, beside [the independent check](final-check-of-0.9.md) and [the measurements](measuring-0.9.md). The product's code last changed in `f9a50bd88`.

## Timetables

A to D ran unchanged on `b8f86b2f7`, each on cores of its own, and every rule held. Four fixes of the protocol followed, so B ran again on `f9a50bd88`, where every rule held too. A, C and D were not repeated.

| timetable | faults | acknowledged events and updates | longest time without a commit |
| --- | --- | --- | --- |
| A | 55 | 267,441 and 53,835 | 50.9 s |
| B | 60 | 240,618 and 57,948 | 41.2 s |
| C | 12 | 349,493 and 59,431 | 77.4 s |
| D | 7 | 350,271 and 32,350 | 33.2 s |
| B again | 59 | 316,224 and 68,326 | 25.5 s |

## Seeds

**The plan was 50,000 new seeds on the final code, and 12,500 ran.** A seed takes about a second of processor time, and the other checks needed the cores.

| commit | seeds | failed |
| --- | --- | --- |
| `b8f86b2f7` | 4,000 from 2,000,000 | 4 |
| `76b54bacd` | over 6,000 from 3,000,000 | 4 |
| `8fcdf6c00`, with the fixes | 12,500 from 4,000,000 | 0 |

Seven of the eight failures came from four bugs of the product, and one from a check. Each has a page in [bugs](bugs):

- A checkpoint that was never recorded made a copy count as whole, which left one whole disk of three for 0.3 s.
- Accepting a differing replay could end a node.
- A partition that was never written stayed short of copies after a restart.
- A healthy node stayed fenced on a noisy network.

Three of the four came with this release's own changes, and CI's 300 seeds had passed all along. They showed once in 1,000 to 10,000 seeds, so some hundreds of seeds after a change to the protocol are too few. Run 10,000.

## Mutants

Of 121 mutants, 119 were caught as they stood. The slowest, `trust-an-old-disk`, took until seed 473, so `OldDiskTest` now scripts its case too.

- `vouch-past-a-lease` survived its script. The unsafe vouch matters only if the witness's lease ends within a narrow time before the asker's, and the script's one head start no longer fell into it. The script now tries twelve, and one of them catches the mutant.
- `vouch-for-ever` survived five minutes of seeds, probably because a witness now guards the same reads. `FormerOwnerTest` catches it, and the patch now names that script.

## The scripts of earlier bugs

Of 216 scripts, 210 gave the right result, on builds from `b8f86b2f7` to `f9a50bd88`. Where `bugs/replaced` has a copy, the copy ran. Most ran on crowded cores with only the quick compiler, and their controls did not run. One of the 210 had timed out in its first try.

| script | what happened |
| --- | --- |
| `gray-lossy-node-never-fenced`, `gray-slow-controller-keeps-lead` | **Both failed twice on four cores, and passed once on eight.** The sick node was fenced each time. In the second run on four cores, 4.8% and 22% of reads were still stale from 15 s on, probably because the repair filled those cores. The first run had the wrong JVM options. |
| `engine-replay-stack-overflow` | Its setup failed three times, since the long comments never all fitted the stack. So it shows nothing, and only `FailedReplayTest` covers that bug. |
| `stress-slow-readers-stop-input` | Its readers speak the protocol of a client that nodes now refuse, so it shows nothing. |
| `kafka-broker-restart-stops-source` | It passed its time limit on crowded cores. Its last line said that all 2,271,360 records were applied. |
| `control-zone-holds-majority` | It was ended after four minutes, before its verdict. In its last restarts no zone had a majority of the votes. |

## CI

`.ci/run` took 28 minutes, against an aim of 25. It kept about four fifths of the cores busy, so only less work can shorten it much. A cluster of five nodes takes 50 s of processor time to start, as in 0.8.0. The class cache saved a quarter of that in one trial, and the system tests do not use it.
