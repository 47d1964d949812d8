# An erasure left the key in request hashes, waiting records and outputs

An erasure now [stays pending](../erasures-that-wait.md) until all three have let go of the key. This page says why it cannot remove them.

The manual admitted all three. A model showed each on five processes.

## Request hashes

**Cause:** a partition remembers each update's id with a hash of its body, which held the row's key. Whoever guessed the key and the edit could confirm them from a checkpoint.

**Fix:** the hash covers only what follows the key. An id stands for one row, so a retry is told from a reuse as before. Hashes that earlier releases stored still match.

**Cost:** a program that misuses `withIdentity` for the same edits of another row in that partition gets the first answer, and no refusal.

**Nothing can remove** the id of an update under the caller's own key, which is a hash of both keys. A retry within `key-lifetime` must not be applied twice, and would make the erased row again. So the cluster must be able to tell that pair of keys from any other, and so can whoever has its files and guesses both.

## Records that wait for event time under another key

Alice's view waits under its video. When it is folded, it makes her row again. None of these ways was built:

| way | why not |
| --- | --- |
| Take her records out of the waiting row | The video's row loses an acknowledged event, and an erasure promises to leave other rows as they are. |
| The same, from the client, by a conditional update | It also cannot reach a `page:` row, which lies in another partition than its name says. Old and new bytes together can pass the 1 MiB of an update, and a hot row changes before each try. |
| Fold them at once | The video's records would be folded out of their order. |
| Wait until they are folded | The clock stands still while no input comes, so the rows' purge could be put off for good. A wait with a limit mends only jobs that allow seconds of lateness. |
| Drop what they emit for that key | That needs a list of the erased keys. |

## Outputs

Each record must reach every follower and Kafka once, and the cluster does not know who has yet to read it. The erasure's own delete may be such a record, by which other systems learn to erase. Removing or blanking one would break that promise.

**Tests:** `RequestLedgerTest.whatACheckpointKeeps…`. `PendingErasureTest` shows the wait.
