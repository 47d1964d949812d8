# How a benchmark run is checked

## The problem

A three-minute run at twice Tidewater sends 720 million events, about 28 GB. The model must see each of them in its epoch, and must not slow the load.

## Options

| option | cost | verdict |
| --- | --- | --- |
| Keep what was sent | 28 GB of memory or disk, next to the servers' own | not built |
| Run the model during the load | a core and over 2 GB of random access, and it must wait for every stamp of an epoch, which faults delay for seconds | not built |
| Make every event and update a pure function of the seed and its number, and replay afterwards | 27 ns to make an event again; 16 bytes kept for an update, and one mark for a stream and epoch | chosen |

The same choice lets several load machines share one check, since share 0 can make the others' events itself.

The first model took about 190 ns an event with 10 million viewers. It touched each batch's rows beforehand, but not the vectors. Touching those too gave about 115 ns, so 720 million events take under a minute and a half.
Huge pages made no clear difference. Zipf ranks come from a table of bands that fits the cache, built with `StrictMath`, so that all machines make the same events.

A quarter of the adds also change a field that the job writes. With only `strikes` and `label`, an update applied one epoch late would show in the final rows only if it was one of the rare bans.
Viewers are loaded with random vectors, because zeros would flatter any compression.

## The generator's heap

Measured against a mock server that answers at once, at twice Tidewater, with the generator on eight cores:

| collector | read p99 | generator's processors |
| --- | --- | --- |
| ZGC, heap left to grow | 6,300 ms | 68% |
| G1, 256 MB young generation, 1 GB touched beforehand | 7,600 ms | 93% |
| ZGC, 2 GB touched beforehand and held as a soft limit | 5.3 ms | 63% |

I had taken a concurrent collector to be enough. The stalls went away once the heap stopped growing, so the likely cause is the first touch of fresh pages, which is slow in a virtual machine.
The 5.3 ms is the floor under any figure at that rate: a tick of about 1.4 ms, and up to 2 ms in which the client gathers requests.

## Climbing to the full rate

A cold cluster that was given 1x at once fell seconds behind while it compiled, and with a tenth of its cores to spare it was still behind 50 s later. A warm-up of 40 s or more
now spends a quarter at a third of the rate, and a quarter at two thirds. The measured part is unchanged, but the figures say nothing about a cold start under full load.
