# A file's stream remembers the file

## The problem

`ingest` had to decide from a file alone whether the file had been sent before. A stream held only an offset, so the command kept numbers in the offsets of up to ten more streams,
and joined three similarity detectors with "or". Each bug report had added one. Scripts and tests still showed these cases:

| case | 0.6.0 |
| --- | --- |
| Another day's file equals an earlier one, or begins with all of it | exit 0, events lost |
| A file with over a quarter of its lines edited, or of one or two events | exit 0, events doubled |
| An older copy of under half the length, or a join with new lines between | exit 0, events doubled |
| A skipped line, and then a raised bound | refused for good |
| A misnamed column | exit 0, zeros, and the mended file refused |

The first case cannot be told from growth by content. No detector could have fixed it, so the rule had to take the path in, and refuse where it cannot know.

## The rule

[The manual](../docs/data.md#moved-edited-and-rotated-files) has it. Each batch commits a `FileState` with its events. Two indexes, by path and by first event, find the candidates by name, so that an account
which may only ingest needs no listing of streams.

## Options

These were weighed by reading the code. Only the chosen one of each was built.

| question | options | chosen, and why |
| --- | --- | --- |
| Where does a batch end in the file? | a byte position and a hash for each batch; or a line number, with one hash of all that the run read | The line number. The CSV reader sees decoded text, so a byte position would have to be carried back through the decoder. The cost: a file that is edited below the place where a run was cut short is refused, though it could have gone on. |
| What is an offset? | lines; or events | Events. With lines, two runs agree on every offset, but a batch with a blank line has more offsets than events, and the cluster neither trims nor compares such a batch. |
| What is hashed as "an event"? | the packed event; or the line's text | The text. Packing changes with a deploy, and hourly files that differ only in a column which the job ignores would all be refused. |
| Is the stream named by its first event? | yes, with one stream less; or by an index | An index. A file of 0.6.0 must go on in its old stream, and `--apply-whole` gives one first event several streams. |
| When is the file compared? | while it is packed; or in a pass of its own | A pass of its own, which hashes and does not pack. All decisions then come before the checks, so a line that the stream has is never judged by newer rules. That removed the guessing of rules for every stream with a state. |
| Which names does `export -o` refuse? | all but a few endings; or those of other formats | Those of other formats. `tmp.x7Kq` and `rows.2027-01-31` promise nothing. |

## What went wrong on the way

- A file of one row that was sent half written (`half,1`, later `half,12`) had neither the old first event nor the old last one, and passed as a rotated log. A test caught it. The same bytes at a known path are now refused too if their last line has grown.
- Setting a state without events took one offset at first. A run that overlaps could have had its first event trimmed against that offset, and the rest applied. I found this by reading `Overlap`. The state now takes more offsets than any run has events, so no batch can reach across.
- I first counted a JSON `null` as a value, so that a field which is always null is not taken for misnamed. That changed Kafka's count of fields, whose test failed. Files now have a count of their own.
- `edges-grown-file-applied-twice` passes without proving much, since its second file is now refused. `EditedFilesTest` has the case with `--apply-whole` and growth afterwards.

## A deploy during a run

Events are packed by the fields that the job has when the run starts, and a column that the job does not know is left out. If a deploy added that very field, the rest of the file got zeros.
Looking at the job between batches would not do, since 100 MB are under way. So the batches of an input with unknown names say how many fields they were packed for, and a node refuses them once the source has more.
The command then reads the rest again, from the stream's state. If the new field is none of the unknown names, it only sends the rest again.
One batch that is being applied in pieces at the moment of the deploy still goes to the new job as it was packed.

## Cost

Whole commands on 4 million JSON lines, with five nodes and the command on four cores of a busy machine. The versions ran in turn, so read the table as "no slower", and no more.

| file | 0.6.0, seconds | now, seconds |
| --- | --- | --- |
| new | 8.4, 6.4, 5.6 | 8.3, 5.9, 5.3 |
| grown by one line | 5.6, 6.0, 5.6 | 4.3, 3.3, 3.3 |

A new file is hashed once more than before, to look for a stream of an earlier release. A CSV file at a known path is parsed twice. Neither gzip nor CSV was timed.

## What is left

A part of an earlier file, at a new path and with another first event, is new events. So is a copy at a new path whose first event was edited, and a join that begins with new lines. A file to which another, sent earlier, is appended has simply grown. 0.6.0 caught some of those by chance.
The manual now states the rule in place of a probability.
