# Offsets of a file with skipped lines

`ingest` names a file's stream by its content and counts events. A run with `--skip-bad-lines` that left out line 1 of two stood at offset 1.
A second run with `--ignore-unknown` took line 1 for committed and sent line 2 again. A deploy that makes a bad line good has the same effect.

These were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| An offset for each line, with gaps | Nothing is doubled, but the second run says "all committed" of a line that was never applied. Ranges with gaps cannot be compared, and streams of earlier releases count events. |
| A dead letter in each skipped line's place | The same false "all committed", and a skip would write to the cluster. |
| The options in the stream's name | The second run is a new stream, and doubles everything. |
| Always resend, and let the cluster compare | It keeps checksums of a few ranges. A shift among lines that are alike shows in none of them. |
| **A record of the skips in the cluster** | Chosen. |

The record is the offset of a stream without events, so it needs no new request or stored format, a backup keeps it, and closing a prefix closes it.
Each skip adds a 32-bit hash of its place. A grown file matches if one of its running sums equals the record. A run without skips costs one more
position query and no stream. The record is written before the events, so an interrupted run is covered too.

Skips after the last event are not recorded, since they shift nothing. Otherwise a file whose every line has an unknown field could never be
sent after one try with `--skip-bad-lines`.

Earlier releases kept no record. If a run skips lines among committed events and finds none, it resends everything for the cluster to compare.
