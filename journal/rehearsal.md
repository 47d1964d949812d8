# A rehearsal for idle nodes

## The problem

Five [cold nodes](cold-nodes.md) on eight cores have about 60 s of compiling before them. If 1x comes first, the compilers and the slow code fill the cores, and reads are stale until the compilers are done.

## The choices

| question | chosen | the others |
| --- | --- | --- |
| Which job? | A built-in stand-in. | The user's job in its own class loader would have its folds compiled too. But a fold that hangs on a made-up record cannot be stopped, and one that prints or keeps a static cache would show the rehearsal. |
| What runs it? | Three real incarnations in the node's process, with sockets on loopback, unsynced files and a control log in memory. | The engine alone would leave the links, the update log and the client loops cold. |
| Does the node wait for it? | No. It begins once the node has been idle for ten seconds, and ends at real work. | Holding back `/readyz` would turn some seconds of stale reads into half a minute without any answer. |
| How hard does it push? | A step every 2 ms, unless all compiler threads are busy. | Without that pause, the made-up load took 1.8 of two cores, and left the optimising compiler 0.2. |

The first version had epochs of 75 ms and 3,200 steps. It took 65 s on five nodes, and a third of that time went to the scratch nodes' protocol threads. With epochs of 250 ms and 2,000 steps it takes 24 s.
