# Watching rows

**Problem.** A service that caches bans had to poll, or needed a deploy that sends a table's changes to an output. An output has no filter by key.

| option | verdict |
| --- | --- |
| Owners keep subscriptions, and push at each commit. | Least work for quiet rows. But it is new state that must follow every failover, standby and move, in the part of the system with the most rules. Not built. |
| **The client reads the rows again after each epoch, and compares.** | Chosen. Sessions, rights, failovers, hot rows, cold rows and named jobs all apply unchanged. It costs one read for each row and epoch, so the rows of a node's ports are capped. |

- **One question for all watches.** A client has one `AwaitEpoch` under way for each job. `EpochSpread` asks the same, but it treats an epoch as revealed after two intervals even if that has not committed. Asking it ahead of time would have broken the Redis pools' promise, so watches have `EpochTicks`.
- **Watches wake in steps** of 64 rows a millisecond. Thousands in one turn would hold up the other requests of that thread.
- **The caller pulls.** The next read starts only once the socket has taken the last event, so a slow watcher holds one event and no queue.
- **Digests, not rows,** are kept between reads. A 64-bit hash was rejected, because users choose their rows' bytes, and a collision would hide a ban for good.
- **Redis gets a blocking command with a tag.** `SUBSCRIBE` cannot resume, and state on a connection goes wrong when a pool changes connections between calls.
- **Over HTTP, only the first read waits for the account's updates.** On a row that is updated all the time, each later one would lag by an epoch.

## What to do next

**Ten thousand watchers beside 1x have never been run.** `bench/watchers 10000 --scale 1 --warmup 50 --seconds 40` does it, and with 0 watchers it is the control.
The script has run once to its end, with 1,000 watchers beside 0.005x, on five cold nodes that shared three cores with the load. No answer was wrong, but all reads were stale, and there was no control. See first whether watchers' reads starve the workers, which yield to them.
