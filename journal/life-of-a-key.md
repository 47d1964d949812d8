# The life of an idempotency key

0.8.0 listed two ways in which a retry after `key-lifetime` was applied twice: its fingerprint had been dropped for lack of memory, or by an erasure. The second is fixed. The first is now [part of the definition](../docs/guarantees.md#the-life-of-a-key).

## Erasures

An erasure dropped the row's fingerprints, because each is a hash of the row's key and would confirm a guess of it.

| option | why not |
| --- | --- |
| Keep the fingerprints, without their rows' tags. | Keys such as `case-17` can be enumerated, so 64 bits confirm a guess of the row. That weakens the erasure. |
| Refuse every key without a time for a row that has been erased. | It is never wrong. But a viewer who signs up again could not be updated under a UUID of version 4, and nor could the rows that share the erased row's 16 bits. |
| Hash the idempotency key without the row. | The node never sees the key itself. All stored ids and all released clients use the hash with the row. |
| **Keep 16 bits of each fingerprint, beside the row's 16 bits.** | Chosen. |

A retry always matches its mark. A new key of that row matches by a chance of n in 65,536, if the row had n keys. Keys with a time are judged by that time and never by a mark, so a refused caller always has a key that works.
The exception is a row that lost keys of 0.7.0, which did not store their times. There a timed key is tested against the marks too.

Someone who enumerates keys finds a match for any row that has the row's mark, and learns little. Someone who has the exact old key learns that it probably was used for that row. No design avoids that, because the refusal of a retry says the same.

We had claimed that an erasure may keep nothing of a fingerprint. That took the choice for all 64 bits or none.

## Memory

**Claim.** No program with finite storage can both take new keys without a time for ever, and recognise every retry of one.

**Proof.** A retry and a first request under one key are the same bytes, so only the stored state can tell them apart. After n updates under random keys, of 122 bits each, there are more possible sets of used keys than a store of b bits has states, once n is above about b / 80. So two different sets leave the same state.
Take a key that is in one set and not in the other. In the first history it is a retry, and must not be applied. In the second it is new, and must be applied. The program does the same in both, and is wrong in one.

A program can choose only on which side to err, and when:

| option | what happens |
| --- | --- |
| Refuse all unknown keys without a time, once one has been forgotten. | Every caller with UUIDs of version 4 stops for good, on a day that depends on other callers' traffic. |
| Put forgotten keys into a Bloom filter. | The same, more slowly. At 50,000 updates a second, a filter with one false refusal in a million grows by 15 GB a day. |
| Keep fingerprints on disk. | 86 GB a day at that rate, three times over, and a disk read for each new key. It moves the day, and the proof still holds for the disk. |
| Demand keys with a time. | The manual of every release takes any text. Most languages' standard libraries make only version 4. |
| Forget each key at exactly `key-lifetime`. | The plainest rule, but it applies retries that are refused today. |
| **Promise `key-lifetime`, and refuse later retries for as long as there is room.** | Chosen. |

So the promise is a stated time, which every answer gives and which lack of memory never shortens. A caller that needs more uses a key with a time, whose retry is refused for ever.

A ULID that is dated after 2100 counts as having no time. Many random texts of 26 such characters read as one, and keeping each until its date would be keeping it for ever.

**What earlier releases dropped.** 0.7.0 and 0.8.0 erased fingerprints without a mark, and 0.7.0 stored no key's own date. The stored state is then the same whichever key was used, so the proof applies with n = 1. [Upgrading](../docs/upgrading.md#what-keeps-working) says so.

**Tests.** `LateRetriesTest.oneWithoutATimeHasItsWholeLifetime…` and `KeysFromFastClocksTest.aUlidThatIsDatedAfter2100…` test the definition.
