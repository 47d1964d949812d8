# Where the time goes on the biggest night

## The questions

They were written before any cluster was started.

1. **Do 30 four-core servers keep 20 million events a second fresh, and where does an epoch's time go?** The load is viral, with 20,000 reads and 5,000 updates a second.
   One machine cannot tell: the job needs about 20 cores, the load 10 more, and all nodes would share one host's delays.
2. **What is full when more comes?**
