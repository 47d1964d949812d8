# Telling a resend from other events, with bounded state

## The problem

The control state kept a checksum for each of a stream's last 16 ranges, and a range merges all batches of one epoch. A resend that covered no whole
range was answered "committed", whatever it held. That hid the likeliest mistake: a producer that starts again under a used name, with small batches.

| option | why not |
| --- | --- |
| Refuse what cannot be checked | P2 lets a producer resend with any boundaries. |
| A checksum for each batch or event in the commit | The commit goes to every node, and its bytes are [what breaks first](scale.md). |
| The same in the blocks, which reach every owner anyway | At 300 nodes a block holds about ten events, and the checksums would be a large part of it. |
| The node that took the events in keeps them, and is asked | Chosen, with one more checksum for a stream's first event. |

Only the last was built. It costs up to 32 MiB of heap and no work until a resend needs it. A batch whose own attempt has committed is no longer checksummed
a second time. No record names the reader, so all members are asked. The evidence dies with the reader's incarnation, and the
[guarantees](../docs/guarantees.md#resends-that-differ) say so.

## Forgetting streams

A forgotten stream starts again at 0, so a late resend would be applied twice. No age makes that safe, and a tombstone for each name only moves the limit.
What can be remembered in bounded space is a prefix, and so made-up names now start with their date.

A closure is itself a stream, `PREFIX*`, that is committed up to the last offset. So it is ordered with all input by the epoch that takes it, needs no
new stored record, and travels in a backup as any offset does. The price is that `file-` and a hash has no date: closing it ends ingest by content for good.
