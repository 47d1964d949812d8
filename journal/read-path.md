# Reads without objects

## The problem

At 1x the client loops took 2 of the eight cores, and 3.3 to 4.1 µs a request outside the kernel. The aim was 1.5.
A read was decoded into a record, hashed three times, looked up twice (once to fetch its row ahead, once to read it), put into a reply record and encoded.

All runs are on a virtual AMD EPYC Turin whose other cores were overloaded, with the requests of 1x and 100,000 events a second. Each is a single run.
The same work took up to a fifth longer from one run to the next, so the kernel's time in the same threads, which these changes hardly touch, is the yardstick.

## The design

A turn's reads stay the bytes that arrived (`ReadFrames`). `PlainReads` picks those that the newest epoch satisfies, `BatchRead` finds their rows in loops whose misses overlap, and
each reply is written once, as it will be sent (`RowFrames`). Whatever needs a wait, a refusal, a standby or over 128 KB of room is decoded and handled alone, as before.
So the shortcut holds no policy: it can only decline.

Two ways to the same answer can drift apart, so three things tie them. `FramesTest` compares the frames with the codec, on damaged input too. The engine's tests read each row both ways.
And the simulator's clients go through the batch first, as the port does.

| | outside the kernel, cores | in it | ratio |
| --- | --- | --- | --- |
| before, two nodes under the profiler | 1.02 | 1.28 | 0.80 |
| after, the same | 0.84 | 1.25 | 0.67 |
| after, no profiler, half as many rows | 0.66 | 1.08 | 0.61 |

That is 2.6 to 3.4 µs a request: **a sixth less, where three fifths were wanted.** By the profiles, in hundredths of the kernel's time for sends:

| step | before | after |
| --- | --- | --- |
| Decoding, updates included | 9 | 7 |
| From the key to the packed row | 36 | 38 |
| A read's reply and its meter | 12 | 7 |
| Checks, queues and hand-overs | 22 | 11 |
| Netty, for each packet | 34 | 26 |
| Checking updates, and their replies | 14 | 14 |

## Wrong guesses

- **That objects were the cost.** They were part of it, but finding the row got no cheaper. Its cost is its misses: the partition, its index, the slot, the page's place and two or three lines of the row. The first three are on the heap, whose small pages miss the address cache too.
  Dropping three of the nine lines that a read touched changed little.
- **That a loop which only stores a reference misses nothing.** Storing into an array of an interface type checks the object's class. So the loop that hashed the keys also waited for each partition in turn, for 4.7% of the thread. It is two loops now. That was not measured apart.
- **That moderators' packets were a tenth of the loops.** They send 35,000 a second, though their updates wait for the node's round. [A client that sends once a round](../experiments/aligned-updates), 1.2 to 2.2 ms before it, was switched on and off
  every five seconds in one cluster. It saved 21,000 packets a second, and 0.06 of 1.77 cores (medians of 16 seconds each). On loopback the sender pays for a packet's whole way, so a real network would gain more.
  It was dropped: a client would have to learn each node's rhythm, and a packet that is a millisecond late would cost its updates a whole round. The run did not record their latency.

## What is left

Three fifths of a loop are the kernel, and two thirds of that are 57,000 sends a second at 14 µs each: one for each reader's gathering period and one for each moderator's round. Fewer would cost latency.
Of the rest, the rows' misses are a third and Netty's work for each packet a quarter. Its buffers (3.5% of the loop), a histogram that could count a batch at once (1.5%), and decoding updates in place (3%) are the next steps. All three together would not reach the aim.
