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
| Sum such a resend in the producer (chosen) | It turns "cannot be compared" into success once the whole is proved. But it finds a difference only after the batches behind it have been applied, and released clients gain nothing. |
| Also sum consecutive batches on the node (chosen after review) | At first rejected, since a second sender on the same connection could get a true resend accused. That needs a wrong batch to end exactly where the true one starts, and the answer says that the batches before it may be the cause. A loud error there is better than success for events that were dropped. |
| Refuse all batches behind one that differs | A sender that goes on from `nextOffset()`, as the manual advises, would be refused for good. So only the next batch is turned back, once, as busy. A producer has stopped by then, those behind it leave a gap, and any other sender retries. |

Left open: a released Java client, and a call that repeats its own unanswered try, still get plain success where their batches cover no checksum, even together.
Failing those would fail true resends that the manual of the first release asks for. A difference that only another node's recent events show is found too late to turn back the batch behind it, but its sender is told.
