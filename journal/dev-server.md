# One process for development

## The problem

The least that served clients was five JVMs, 12 s and 1.45 GB. The target was 3 s and 400 MB.

## Options

Only the last was built.

| design | verdict |
| --- | --- |
| Five nodes in one JVM | It needs no change to the protocol. But it elects a leader over TLS, syncs three times on one disk, and folds twice. |
| The test kit's engine behind the ports | A second implementation of updates, retries and ingest, which would drift from the real one. |
| **The real node, with a replica set of one and a control log in one file** | Five places in the protocol counted to three, and now count to the size of the replica set. |

On four cores it served after 2.9 and 3.2 s on a new folder, and after 2.2 s on a used one, in 150 to 165 MB.

The number of copies is a property of the control log, and no setting. Only `SoleControlLog` says one, and a node refuses any folder that has the development server's mark.
The secret between peers is drawn anew in each process, so no node can join one either.
