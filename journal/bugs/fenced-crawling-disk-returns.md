# A fenced node returned although its disk still crawled

Found by `UnfitNodesTest.aCrawlingDiskCostsOneOutageAndReturnsOnceMended`, before any release had it.

**How it showed.** A node whose disk took seconds for each call was let back, and fenced again, three times.

**Cause.** A fenced node tries its disk for room every few seconds, and makes no trial sync meanwhile. That trial was not timed, so on such a disk the node looked well for most of the time.

**Fix.** The trial for room counts as a wait for the disk.
