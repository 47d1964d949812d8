# A producer whose connection had closed kept all reads stale for two minutes

Found by a model reviewing the outside check's new test of how soon reads are fresh again, on a record of timetable A.

**Showed:** a split of the nodes ended, and input committed on time. Every read stayed marked stale for 114 s more, also after the load generator had exited. An earlier run on separate machines had shown 125 s.

**Cause:** a silent producer that was behind counts for two minutes only while TCP shows that its machine is there. Netty asks the kernel by the number of the descriptor, also after it has closed it.
After a partition many connections are made anew, and one takes that number. The closed connection then looked healthy. That this caused those two runs is inferred: the nodes do not log whom they wait for.

**Fix:** `Transport.seesNoLoss` is false for a closed channel, so such a producer counts for five seconds.

**Tests:** `TransportTest`, and the outside check `fresh again`. **Cost:** none.
