# Overlapping epochs on a fleet

## The questions

They were written before any cluster was started.

1. **Does the early tick, by itself, keep more reads fresh at 1x on 68 two-core servers?** It acts only when an epoch outlasts the beat, and it spends processor time and packets, which those servers lack. The simulator leaves out reads, and one machine cannot tell, since the load alone takes 32 cores. Fewer servers cannot either: deputies start above 48, and an epoch waits for the slowest of all.
2. **Do 30 four-core servers keep 20 million events a second under 1% stale, while one is slowed and one is killed,** and does one fault still lead to more fences? The job needs about 20 cores, and the load 10 more.
3. **How does the merged build compare with 0.9.0** on the same machines?
