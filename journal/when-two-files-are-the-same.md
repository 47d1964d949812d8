# When two files are the same

Up to 0.8.0 the known issues had three rows about `ingest` and files. One was a bug, and is [fixed](bugs/files-skipped-last-lines-applied-twice.md). The other two, and reordered copies, have no right answer that a program could find. This page shows why, and what we refuse instead.

0.10.0 has reversed two of the decisions below. It refuses [a replacement with another inode](bugs/admitted-replaced-file-skips-new-events.md), and [a whole copy in another order](bugs/admitted-sorted-copy-counted-twice.md).

## The definition

Two files are the same if they have the same real path, and the later one begins with all the bytes that were read of the earlier one. Every other file is new input. [The manual](../docs/data.md#moved-edited-and-rotated-files) states this once.

`ingest` sees a command line, a file with its metadata, and the cluster. If two histories agree in all three and need different rows, every program gives wrong rows for one of them, or refuses both.

## A replacement that begins with the old bytes

`batch.jsonl` holds the line `ann`, and has been ingested. Now it holds `ann` and `joe`.

| history | right count of `ann` |
| --- | --- |
| A log has grown, and `cp` has put its newest state there. | 1 |
| The next batch happens to begin with `ann`, and `cp` has put it there. | 2 |

`cp` over a file keeps its inode and birth time, so both leave the same bytes and metadata. A new inode proves nothing either: `rsync` and most downloads deliver a grown file as a new one.

Refusing both is not open to us. The command's contract says that a grown file goes on without a flag.

One input does tell them apart: `--apply-whole`, by which the user says that all events are new. 0.8.0 skipped the first events even then. Now that run is refused, and names `--stream`. Applying the whole file was rejected, because a script that repeats the flag on a growing log would count every event again on each run.
The flag is still taken if the file's bytes are unchanged, so that a retry is safe. That run applies nothing twice, and says so.

## Links and pipes

The first version of this page took the path as the user typed it. That was wrong, because a link's target and a pipe's lack of a path are part of the input. See [the bug](bugs/files-other-file-behind-same-name.md).

## A part, or a reordered copy, under another path

`monday.csv` holds the lines `ann`, `bob` and `cat`, and has been ingested. `other.csv` holds `cat`, `bob` and `ann`, or only `bob`.

| history | right count of `bob` |
| --- | --- |
| Somebody has sorted or cut Monday's file. | 1 |
| The same people came on Tuesday in another order, or only `bob` came. | 2 |

A shell writes either file with the same calls. Events need no id and no time, so nothing in a line says which it is. The second history is ordinary: votes, attendance lists and plays without a time all repeat.

Refusing both means refusing each file that shares a line with any earlier file, since a part may be a single line. That needs a record of every line for ever, and would put a flag on nearly every file of such a source. A user who gives the flag on every run is protected by nothing.

That cost holds for parts only, as a model testing the clients pointed out. A whole copy in another order could be refused cheaply, by a sum of each file's line hashes. The two histories would still look alike, so this would be one more guard, and a sorted copy less one line would pass it. We have chosen to add no more guards. **A sorted copy under another path is applied again.**

So a new file is a new batch, as a new `POST` is. Exactly-once holds for running the same file again.

## What stays

The search for held files and long passages stays as it is, and gets nothing new. Without it, `tail` and `split` of an ingested file, which are refused today, would count twice in silence. It is a guard against mistakes, and no part of the definition. Each time that we widened it, it began to refuse some rightful files, and still missed the next kind of copy.

## The guards in full

The manual gives only the rule and the two flags, because each refusal says what to do. The first case that fits decides:

| the file | example | result |
| --- | --- | --- |
| is the same as the last file at its path | a file that has grown | Only the new lines are checked and sent. |
| has a known file's first event | a moved, edited or concatenated copy | Refused. |
| has a known path, and holds that stream's last event | a log whose old lines were cut off | Refused. |
| is any other | the next file of a rotated log | All its events are new. |

A file is also refused if its new lines repeat lines that were ingested before:

| the new lines | example | compared with |
| --- | --- | --- |
| hold a whole file | `cat b >> a` | every file whose events do not all have the same text |
| hold the first eight lines of a file, or all that its first run took | the same after `b` has grown, or `cat a a` | every file, this one included |
| begin inside a file, and hold its last eight lines, or a sixteenth of it and eight lines more | `tail`, `split` | this file, and the source's 100 newest |

The last two rows go only by lines that stand once in the earlier file and once among the new lines, so events that often repeat need no flag.
Events are compared by their text, apart from spaces, and in CSV from quotes and separators. Smaller parts and reordered copies pass as new input.

The real path is the one behind all symbolic links, so a link that you point at another file names another file. A pipe such as `<(zcat log.gz)` has no path. If it begins as an earlier input did, it is refused until you add one of the flags below, on each run.

`--same-as` refuses the file if it cannot find the last event for certain. An edited last event looks just like a new event in the place of a removed one. If it was edited, add `--assume-same` to continue after the line that the refusal names.

**Tests:** `EditedFilesTest.aFewRepeatedLinesAreNewInputAndAReorderedCopyIsRefused` and `aFileThatIsRewrittenInPlaceWithTheSameFirstBytesHasGrown`.
