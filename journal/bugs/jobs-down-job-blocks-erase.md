# Down job blocks erase

Found by a model testing the running system. It is open.

**Shows:** Any job is down. `erase` fails for the tables of all jobs.

**Cause (read):** an erasure asks every job whether it holds the keys.

**Test:** `bugs/jobs-down-job-blocks-erase`, which is expected to fail.
