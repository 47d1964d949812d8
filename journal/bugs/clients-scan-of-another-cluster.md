# A client that outlived its cluster scanned the next one as empty

Found by a model testing the clients.

**Showed:** a new cluster took the addresses of a lost one, and a service's scan and listing ended with no rows and no error.

**Cause:** only reads, updates and events named their cluster.

**Fix:** each connection names its cluster once (`MeantFor`), and another cluster refuses all that follows, admin calls too.
A released client names none. It is refused where its table's number has been replaced or an owner differs. With the same job and owners it reads the restored rows, and if the new cluster has more partitions nothing tells a node that it will miss some.

**Tests:** `CurrentJobTest`, `OldMapTest`.

**Cost:** none to speak of.
