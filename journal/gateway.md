# HTTP and the Redis protocol: order, sessions and cost

Both protocols are thin layers on the Java client, with one client for each account and network thread. The gateway holds no
secret of its own: it shows the cluster the caller's credentials, so the update log names the caller.

## Pipelined commands

Running a connection's commands one at a time is simplest, but Lettuce and ioredis put a whole service on one connection, which
would then get one read for each round trip to an owner. Running them side by side breaks two things:

- A read could overtake an update of its row. So a command waits for earlier ones that share a row, if either writes.
- Two reads go to different owners, and the later one can return the earlier epoch. Each is right alone, but in reply order
  the epochs go backward. The pipeline checks this when it writes, and runs the outdated reads again.

## A new Redis connection

It cannot say what its client saw before, so it starts with the client's `sync`. On an idle cluster a one-shot `redis-cli` read
took 0.25 to 0.49 s for that. The wait starts at connect time, so a pool pays it while it is idle.

An account that cannot update needs only the newest epoch, not the wait. No single node can give that without a clock: a deposed
controller, or an expelled member, does not know that it is behind. But whoever served the last read is a member, so the highest
answer of all members will do, if each confirms the asker's generation and number of members. That is a packet to every node for each
connection, so clusters of over 16 nodes sync instead, as does any poll that a node refuses or misses.

## Refusing without closing

The first decoder closed the connection after an oversized command. A client that is still sending may then miss the error, and
one that resends after a lost connection would do so for ever. Now the command is refused at once and its bytes are dropped.
For the same kind of reason `MULTI` succeeds and `EXEC` aborts: refusing `MULTI` would let the commands behind it run.

## Where the time goes

All figures here are single runs of five nodes on a shared, heavily loaded 32-core virtual machine, so only large differences count.

At first all connections of one name shared one session on one thread's client. That thread had 151 of the gateway's 167 profile
samples, and reads on the other thread paid two wake-ups. `Session.through` now shares the state and not the thread.

A Redis read of a whole row then cost about 22 µs in the gateway and 9 µs at the owner, 40% of it in the kernel. The guess was
that fewer, fuller packets would remove much of that. Two ways were tried:

| 100,000 Redis reads/s beside a quarter of Tidewater, eight cores | cores in the gateway | cores in the nodes' client ports |
| --- | --- | --- |
| two threads a node | 2.16 | 1.18 |
| one thread | 2.26 | 1.45 |
| one thread, calls to owners held for 1 ms | 2.18 | 1.38 |

| a busy thread rests between rounds ([a patch](../experiments/gateway-rounds) against `00944c4`), no other load | no rest | 0.5 ms | 1 ms |
| --- | --- | --- | --- |
| gateway cores for 100,000 Redis reads/s | 2.48, 2.14 | 2.14 | 2.02 |
| gateway cores for 50,000 HTTP reads/s | 2.51, 2.41 | 2.41 | 2.27 |
| reads/s from `wrk` with 16 connections to one node | 26,500 | 12,400 | 14,400 |
| the same with 64 | 39,200 | 24,500 | 18,800 |

The guess was wrong for this machine, probably because threads that wait for a core already find several requests each time they
run. Resting saves little more than the noise, and halves the rate of callers that wait for each answer. Neither is in the product in that form.

## Rounds

Plain resting had two faults. A read needed two rests, one before its request was seen and one before its owner's answer was, so a rest
had to be short, and a short one gathers little. And it slowed callers that wait for each answer. A round now has one long rest and
looks for the owners' answers in short steps, and `Pacing` tries both ways and compares the rates. Telling such callers by their
behaviour was considered and dropped: fifty threads that share one Lettuce connection look just like an open loop.

One gateway got a fifth of the target, with five nodes and the generator on four cores, and the machine's load average at 55 to 80.
That makes every figure of time too large, and lets threads that wait for a core gather by accident. The counts are the firmer result.

| | cores in the gateway | cores in the owners' client loops | times a second that those threads ran | p50 |
| --- | --- | --- | --- | --- |
| 20,000 Redis reads/s on 13 connections, before | 0.33 | 0.28 | 9,700 | 2.2 ms |
| with rounds and direct reads, two runs | 0.27, 0.27 | 0.21, 0.17 | 2,800, 3,100 | 5.7, 4.6 ms |
| 10,000 HTTP reads/s on 51 connections, before | 0.36 | 0.23 | 9,700 | 1.6 ms |
| with rounds and direct reads, two runs | 0.39, 0.27 | 0.12, 0.11 | 3,500, 3,000 | 6.3, 4.4 ms |

`redis-benchmark`, which waits for each answer, was not put into rounds: p50 0.1 ms with one connection, and 37,000 reads/s with 50.
What is left is 41% (Redis) and 51% (HTTP) kernel, nearly all of it the packets to and from callers, and the rest is flat. An HTTP caller
has one request in flight on a connection, so no round can save its packets.

Overload showed two costs that grew with it. A refused stale read cost more than a row, for the stack trace of a future's wrapper. And the client's
open-addressed map of pending requests held consecutive ids in one run, which every removal walked.

## At the full rate

Five nodes had eight cores of a virtual AMD EPYC Turin, whose other cores were so busy that the same work took up to twice as long from one run to the next.
A Redis read cost the gateway 16 to 22 µs, 43% of it in the kernel. No other part was over a tenth. An HTTP read cost 36 to 50 µs.

| tried | beside | p99, ms | so |
| --- | --- | --- | --- |
| Rounds of 3, 2, 1.5 and 0 ms in turn, on one cluster; windows of 5 s, stale reads left out | 0.25x | 12 to 17, 15 to 22, 9 to 21, 22 to 37 | Rounds help. Their length is within the noise. |
| Rounds of 1.5 ms against 3, the same way | 0.1x | 21 to 62 against 17 to 47 | 3 ms stays. |
| Slices of 0.5 ms for the gateway's and the client port's threads, in that run | 0.1x | 15 to 45 against 17 to 47 | No gain. |
| Rounds of 2 ms, one whole run each | 500,000 events/s | Redis 11.8, against 10.9; HTTP 18.0, with 0.9% stale | The median fell by 1.2 ms, and the tail did not. |
| Flush a connection at once when it has no other answer to come | 20,000 events/s | HTTP 16.5, against 8.0 | In `20c58b7`, and taken out again. One pair, and the machine was slower in the first. |
| Repeat an outdated read at once, not in the next round | | not measured apart | Kept, since such a read holds up all behind it. |

The wrong guess was that a lighter load would leave room. At 0.1x the cluster was as busy as at 0.5x (6.3 cores against 6.0): a thin stream of updates runs twice the rounds, and the
protocol thread and the journal took 1.85 cores for 5,000 updates a second, against 1.2 for 25,000. Since those runs, a node that takes 2,000 a second gets whole rounds.

## Less work for each read

One gateway thread served a fifth of the target from rows at home, in one process with its load, so these figures leave out the way to the owners.
The builds ran side by side on a crowded machine, once each.

| a read | in all, µs | outside the kernel | bytes of heap |
| --- | --- | --- | --- |
| Redis, before | 11.9 | 7.2 | 4,200 |
| Rows formatted from their packed form, one buffer for a connection's replies, and no futures for steps that are done | 10.8 | 5.8 | 2,600 |
| Rounds do all the flushing, with no task for each connection | 10.5 | 5.7 | 2,600 |
| HTTP, before | 29.1 | 15.7 | 5,400 |
| The same flushing, and the answer written as one buffer, without Netty's encoder | 25.6 | 12.5 | 4,800 |

A round also skipped its first look for the owners' answers, since four owners that each take a turn a millisecond have seldom all answered after 0.6 ms. That was not measured apart.

On five nodes, with 20,000 events/s and no updates, 50,000 HTTP reads/s then took 1.8 cores in the gateways, half of it in the kernel, at p50 4.9 and p99 10.2 ms. The Java client's reads had a p99 of 3.3 in that run.
So the rounds themselves are most of an HTTP read's latency, and they save it only the packets to the owners. What is left outside the kernel is flat: no step has over a twentieth of the thread.

Reading a Redis connection cost more than writing to it. The kernel acknowledges at once when it hands over two small packets that it has not yet answered, and on loopback that costs what a send does.

## Short turns in place of rounds

A round held calls for up to 3 ms, looked for the owners' answers in steps, and held all replies for the slowest. The rival is the client port's way: a busy loop takes a whole turn at a fixed pace, and holds nothing.
That is the plain resting that lost at first, but `Pacing` now spares the callers that it slowed.

One cluster on eight cores changed its way every three seconds ([the patch](../experiments/gateway-rounds/short-turns.patch), against `a28485af`), beside 1,000,000 events and 50,000 updates a second. The machine's other cores were overloaded.
Each figure is from 12 s, and leaves out stale reads, of which HTTP had 107 and Redis 2%.

| | p50, ms | p90 | p99 | cores in the gateways | in the client loops |
| --- | --- | --- | --- | --- | --- |
| 50,000 HTTP reads/s, rounds of 3 ms | 5.9 | 9.1 | 16.5 | 1.84 | 1.04 |
| turns of 1.5 ms | 4.7 | 8.7 | 19.3 | 1.71 | 1.03 |
| **turns of 1 ms** | 3.7 | 6.7 | 14.3 | 1.91 | 1.12 |
| 100,000 Redis reads/s, rounds of 3 ms | 6.7 | 25 | 80 | 1.66 | 1.17 |
| turns of 1.5 ms | 5.1 | 10 | 43 | 1.63 | 1.21 |
| **turns of 1 ms** | 4.9 | 17 | 56 | 1.75 | 1.21 |

Turns of 1 ms take 2 ms off the median for about 0.15 cores, and need no queue of held calls, no looks and no special case for repeated reads. The Redis tails follow the run's stalls, and rank nothing.
The wrong guess was that three times the packets to the owners would cost half a core. The looks had already cost the wake-ups and the reads of the callers' sockets.

The target is still missed, at half of 1x's events. In the product a call also starts as it is read, and not after the turn's last; that form has served the full Redis rate with no wrong answer, but only on cores too crowded to time it.

## A silent owner and Redis reads

A Redis pool has no token, so a node shows an epoch only once every owner has it. A reader that came every 1.2 s waited 1.26 s in both of two pauses of three seconds, and one that came every 10 ms did not.
Its client still had the map from before the owner was passed over, and asked that owner about each new epoch. A wait now looks at the map again. The client also goes on asking for 20 epochs after the last read, because an owner that has fallen silent cannot say what it had.

One case is left: an owner falls silent after it has prepared an epoch, and before it has confirmed the commit.

| option | so |
| --- | --- |
| Wait a few milliseconds only, and have a node that wakes catch up first | An owner that is cut off, and not paused, would show the older epoch unmarked to the same pool. |
| Show the epoch before, meanwhile | Another node may have had the owner's word, and shown the new one. |
| A prepared owner holds its reads until it hears the outcome | Every epoch would stall reads for as long as the slowest owner takes. |
| Agree in a second round on when to show an epoch | It shrinks the window to a round trip, for a round more in every epoch. The epoch before turns stale a quarter of a second later anyway. |
| **Wait until the owner is passed over** | About 0.7 s, with no promise lost. |

## The finer rules in 0.9.0

- `GatewayLimits` also has the limits past which a node only slows a connection down, and refuses nothing.
- A row is *wide* if the declared sizes of the fields that you read add up to over 16 KiB. Many such rows turn out to be small. For each of those that a connection has just read, it may read one wide row outside the limit.
- Among requests in flight and waiting replies, a read of many keys counts as several requests, and as 2,048 at most. Each row counts by its declared size, from an eighth of a request for 512 bytes or less to a whole request for 4 KiB or more.
- An idle Redis connection is probed by TCP after two minutes, so that load balancers keep it.
- While the cluster lags, a Java `sync()` waits four intervals and then for two more commits. It fails if one of those commits takes over six times the client's timeout.
