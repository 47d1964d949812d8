# The heap on huge pages

## The problem

A profile of pipelined Redis reads showed 56 ns for a look-up in a 16 KB array, and 18 µs to decode one small request. Misses of the address cache were the likeliest cause.
The same cluster under G1 on huge pages served 467,000 reads a second on one core, against 262,000 under ZGC (one run each, on a crowded machine).

ZGC's heap is shared memory, and by default Linux gives that no huge pages by itself. Earlier work concluded that this needs another collector or a setting of the system.
That was wrong from Linux 6.1 on: a process may ask for them with `MADV_COLLAPSE`, unless `shmem_enabled` is `deny`.

## Options

| option | so |
| --- | --- |
| G1 | Its pauses of 9 to 15 ms break the limit for reads. |
| Ask operators to set `shmem_enabled` | A container cannot, and the default would stay slow. |
| **Ask for each part of the heap once it is committed** (`HeapPages`) | One call, whenever the heap's size has changed. |

## The gain

Two of five nodes asked, in one cluster at 0.5x with Redis readers. Figures are cores over 25 s, in one run.

| threads | three nodes on small pages | two on huge pages |
| --- | --- | --- |
| workers | 0.245, 0.232, 0.234 | 0.216, 0.206 |
| protocol | 0.199, 0.189, 0.194 | 0.180, and 0.192 on the controller |
| client loops | 0.500, 0.489, 0.487 | 0.484, 0.474 |

That is about 0.25 cores for five nodes. The client loops gain least, since half of their time is the kernel's.

The kernel copies each part once. While five heaps grew quickly, that took 0.1 to 0.45 cores. It ends when a heap has its usual 2 GiB.
