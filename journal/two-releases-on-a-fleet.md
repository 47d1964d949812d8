# Two releases on one fleet

## The questions

They were written before any cluster was started.

1. **Is 0.9.0 slower than 0.8.0 at 1x on 68 two-core servers?** An early 0.9.0 had [74% stale reads](where-the-time-goes.md#all-of-1x-on-68-two-core-servers-at-a6006ea54) there, and an early 0.7.0 had [3%](fleet-of-0.7.md) on other hosts. No release ran as a control.
   One machine cannot tell, since the load alone takes 32 cores, and all nodes would share one host's delays. Fewer servers cannot either: deputies start above 48, and an epoch waits for the slowest of all.
2. **Does the final build keep 20 million events a second fresh on 30 four-core servers, without and with faults?** The earlier runs were single, and the calm one was not checked. The job needs about 20 cores, and the load 10 more.
