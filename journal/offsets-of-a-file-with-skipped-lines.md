# Offsets of a file with skipped lines

`ingest` names a file's stream by its content and counts events. A run with `--skip-bad-lines` that left out line 1 of two stood at offset 1.
A second run with `--ignore-unknown` took line 1 for committed and sent line 2 again. A deploy, or a release, that makes a bad line good has the same effect.

The first three options were weighed on paper. The last two were built.

| option | outcome |
| --- | --- |
| An offset for each line, with gaps | Nothing is doubled, but the second run says "all committed" of a line that was never applied. Ranges with gaps cannot be compared, and streams of earlier releases count events. |
| A dead letter in each skipped line's place | The same false "all committed". |
| The options in the stream's name | The second run is a new stream, and doubles everything. |
| A record of the skips: the offset of a second stream without events, moved on by a hash of each skip's place | It passed the same tests, and resumed without resending. But it was blind to streams of earlier releases, needed a special case for `--quotes`, and used a stream. Removed. |
| **Resend the committed part, have it compared, and only then send the rest** | Chosen. |

Comparing looked too weak at first: the cluster kept checksums of a few ranges, and a shift among lines that are alike shows in none of them.
A checksum of the whole stream made it exact, and the record needless. The rest must wait for the verdict, since a producer that runs ahead would
have the doubled line applied before the difference is found.

The costs: a resumed run sends its committed part again, and a deploy that adds a field changes every packed event, so the user must vouch with
`--assume-same`. A file that is run again without skipping, and has as many events as its stream, is not compared, since no line can have been left out.

## What later runs do

`--skip-bad-lines` needs a `--stream` name of at most 242 bytes.
If a later run can read such lines, as with the right `--encoding`, it sends the file's new lines and then fails, so that you learn of the gap. Once you have sent the skipped lines, run it with `--assume-same`.
If every line of a file was skipped, and you have sent none of them, `--apply-whole` reads them again.
If a file's last lines were skipped and you then edit it, `ingest` cannot tell them from new lines. Take out those that you have sent, and add `--assume-same`.
