# Pipelined reads of wide rows stall a port's other reads (open)

Found by a model testing the ports.

**Shows:** 100 HTTP connections each pipelined reads of a 500 kB row, and took no reply. For 15 s, reads of small rows through that port took up to 5 s, and one got 503. With rows of 10 kB the slowest took 0.8 s. Nothing was lost or wrong.

**Cause:** by reading, each connection starts 128 reads before the first answer shows how wide its rows are. That is 6.4 GB, and an account's other reads queue behind it on the port's connections to the owners.

**Fix:** not attempted. A window for each connection that starts small, and shrinks with wide answers, would shorten the stall. Ending it takes a lane of their own for wide rows, whose width only the owner knows.

**Test:** [bugs/gateway-wide-reads-stall-others](../../bugs/gateway-wide-reads-stall-others/run), which is expected to fail.
