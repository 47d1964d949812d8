# Updates of one row, side by side

## The problem

Each way of updating was timed through the gateway, with `valkey-benchmark` and `wrk`, on five nodes that shared crowded cores. All updates had idempotency keys.

| | updates a second |
| --- | --- |
| Redis, 50 connections, pipelined by 32, many rows | 32,000 |
| HTTP, 500 connections | 13,000 to 18,000 |
| Redis, 50 connections, not pipelined | 4,600 |
| the same pipelines, conditional; each waits for its epoch, and 1,600 were under way | 3,200 |
| **Redis, one connection, pipelined by 32, one row** | **550** |

A connection kept a row's updates in order by sending each only after the answer to the last, and all later commands waited too. Clients such as Lettuce and ioredis send a whole service's commands over one connection. So one hot row limited that service to one update for each commit group.

## Options

| option | why not, or why |
| --- | --- |
| Send them at once, and rely on the connection's order | A refusal or a failover sends one again, behind its successors. |
| Merge them into one update | Each has its own key, answer and verdict. |
| Each names the request id of the one before | In the pipeline Z, A, Z again, C, the owner has logged Z, so C would overtake an A that was refused as busy. |
| **Each names a chain and its number in the chain** | Chosen. The owner logs a number only behind the one before, in the same term. |

An owner may forget a chain at any time. It then answers that the update is out of turn. Once the oldest update of a chain waits for that reason, the client sends all that wait again, in order.
The first plan sent only the oldest. Under a steady pipeline, the chain would then have stayed at one update a round trip for good.

## Result

The table's last row became 3,900 a second, which is one pipeline of 32 for each commit group of 8 ms.

One connection kept 400 updates of 20 rows under way, while four nodes were paused in turn for 1.5 s and one was killed. None of 169,797 answers had a position out of order, and each row ended with the right count and last value.
It ran at about 10,000 a second in the calm seconds at the end, from a Python script on crowded cores. Each update request is 17 bytes longer.

HTTP still runs a connection's updates one at a time, since its clients do not pipeline.
