# Waiting only when waiting pays

## The problem

A read's median was 4.4 ms at half of Tidewater, and 0.45 ms with the client's gathering and the node's pace switched off. Both were on whenever requests came fast, whether or not the node had time to spare.
`Pacing` tried the other way for 40 ms each second, and the client kept decaying rates for each link, to guess whether more requests would come.

## The rule

A node knows how much of its cores is idle, and tells its clients (`Reply.Gather`). Requests wait only while under a third would be idle without waiting.

| option | why not |
| --- | --- |
| A wait that grows smoothly as free time falls | It settles wherever the cores are just short of full. 1x would then take over five cores, however cheap its work became. |
| Two thresholds, for beginning and for ending | Gathering saves from nothing to two cores, by the load. No fixed gap suits both ends. |
| End when the rate falls below the rate at which gathering began | A burst of compiling would start gathering for good. |
| **Count the packets that gathering saves as used time** | Chosen. The price of a packet is a constant, 15 µs, from a bare echo server. An error in it moves only the load at which gathering ends. |

These were compared by argument. Only the last was built.

A node's network threads sleep between turns only if batch work runs too. Otherwise a few callers that each wait for their answer would fill the cores, be slowed, free the cores, and so on each second.

The client's rates went too. A request is held if its link had another within two gathering periods. A node with a hot key is short of time by itself, so the rule for swamped links is needless.
