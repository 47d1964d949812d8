# After a field was renamed, input with the old name counted as 0

Found by a model that tried the manual's jobs.

**How it showed.** A deploy renamed `watch_ms`. Posts and files with the old name were acknowledged, and each event added 0.

**Cause.** A source keeps every field that it has had, so the old name was no unknown one.

**Fix.** An event is refused if it names a dropped field and lacks a possible successor: a field that a deploy added later, or brought back. Each event is checked as it is packed.
A producer may pack by an old schema, so a batch also says which fields it names, and the node checks that. Resends of committed events are excused.
Refusing every event that has a dropped field and lacks any other was rejected, since that would stop senders who have always left out an optional field.

**Cost.** A flag for each field of each event that is packed, and a few bytes for each batch. If a deploy drops one field and adds an unrelated one, senders must leave out the first or name the second.

**Elsewhere.** A rollback over a rename had the same fault, and is covered.
Posts and files were also refused if a dropped field had a value that did not fit its old type. Such a value is now left out. One that fits is still packed, so that a resend has the same bytes.

**Later.** [Producers that outlive a rename](clients-old-producer-zeroes-renamed-field.md) and [events that are on their way](jobs-events-in-flight-at-rename-count-zero.md) needed more.

**Tests.** `ChangingAJobTest`, in the two cases about a field's former name.
