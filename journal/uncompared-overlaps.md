# Overlaps that cannot be compared

A batch at taken offsets was compared with what the cluster still knew, and otherwise answered as committed. After a restart that was little:
another event at offset 2 of five got 200 and was dropped. A restore lost every checksum.

No bounded memory can compare every overlap, and refusing the rest would fail true resends: after a failover the node that had the events is gone.

| option | verdict |
| --- | --- |
| A checksum for every event, for good | Four bytes an event in the control state: 8 MB a second at the benchmark's rate. |
| Refuse what cannot be compared | Every failover could fail a producer, and released clients have no way to go on. |
| A third answer (chosen) | 208 over HTTP and `OverlapException` in Java. The events at free offsets are still applied. |
| Checksums of the last 16 events or batches of small ranges (chosen) | The usual case by hand or from a script gets a clear 200 or 409 after a restart. Large ranges and nodes with many streams get none, so that commits stay small. |
| One checksum of the whole stream (chosen) | The controller joins each range's CRC32C to it from the range's length alone. It proves a file or a log that is sent again from its start. |
| Sum such a resend on the node | Released clients would gain too, but a second sender on the same connection would get a true resend accused. The producer sums it instead. |

Left open: a released Java client, and a call that repeats its own unanswered try, still get plain success where nothing can be compared.
A difference that only the whole checksum shows is found when the resend reaches the stream's end, so events after that may have been applied.
