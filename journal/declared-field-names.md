# Declared field names

**Problem.** An event that lacks a field gets the field's default. After a rename that default is a wrong answer, and nothing in the event says that there was a rename. Release 0.8.0 guessed in four ways: by spelling, by the order of deploys, by a sample at the deploy, and by runs of records in each Kafka partition. One parameter, `missing`, both named optional fields and denied guessed renames. Five known issues came from this: three gave defaults in silence, and two held sound events back. Each fix had added a guess, and the next bug was a sequence of deploys that the guess had not foreseen.

**Why no guess can work.** A record that lacks `coupon` and has a new `locale` has the same shape as one whose `coupon` is now called `voucher`. A job that drops `agent` and adds `coupon` has the same catalogs as one that renames the first to the second. Only the user knows.

**Decision.** The user declares, in the job's code or by a flag, and two rules ask for the declaration when it is needed.

- A deploy or rollback that drops a source's field is refused until it says that the field is renamed, replaced or ignored.
- A Kafka record that lacks a field and has an unknown name is a dead letter, unless the field is optional. A letter can be resent, and an applied default cannot be taken back.

## Where a former name's value moves

| option | verdict |
| --- | --- |
| Refuse every event that has the old name. | This was the first plan. It is safe, but a user who has declared a former name expects it to work, as an alias does in Avro. It remains as `replaces`, for another type or meaning. |
| Rename the field in place, so that the packed form stays the same. | The least work at run time. But a job that has read both names already has two places, and clients look fields up by name. |
| Move the value in each packer. | There are six ways in, and old clients, letters and waiting records are packed already. A post that is resent after the deploy would also get another checksum. |
| **Keep a place for each name, and move the value as the engine decodes the event.** | Chosen. It is one more turn in the generated loop, only for sources that have a former name. Every way in passes there. |

The move empties the old place. Otherwise a merge that sets the field to 0 would bring the old value back when the record is packed and decoded again. The old place is checked before the move, because an event's own bytes may be passed on into a buffer that is sized by the declared fields.

A packed event does not say which fields were given. So with both names, the first value that is not the default counts. That also suits proto3, where a producer that sets only the old field sends the new one as 0. Refusing events whose two values differ was rejected for that reason.

## Other choices

- **Three answers, not two.** With only "renamed" and "dropped", a change from cents to dollars would have had no safe answer, and 0.8.0 refused such events.
- **A rollback is asked too.** One that goes back from a job which read both names loses the newer one. Letting it through, and refusing each event that has the dropped name and lacks any field, was rejected: it would refuse sound events just after an emergency. Declared renames and replacements are turned round without a question.
- **`status` looks at the letters themselves.** A mark in the partition's state would not know of a resend or a delete. Each node searches the letters when it starts reading and after it has made one, and then watches the one that it found.
- **The flags travel as duties,** like those of `--drop`, so no message has changed. They are written into the previous catalog before the job is described, so the engine treats flags and code alike.

- **A null does not excuse a replaced value.** At first it did, as in 0.8.0, where it was the only way to say that two fields are unrelated. But [exports and schemas with both fields](bugs/fields-replaced-value-beside-null.md) write that null by themselves. It still excuses a pair that was only inferred.
- **A replaced name that no job has declared gets no place.** Its type is unknown, and a place with a guessed type would bar a later job that declares the name. The readers report such a name instead.

## Clusters and clients of 0.8.0

- A field that 0.8.0 dropped has no answer, so it keeps 0.8.0's protection until a deploy gives one: it counts as replaced by each field that was added later, [or earlier if a deploy added it](bugs/fields-newer-name-dropped-before-upgrade.md), and `missing` still denies those pairs and no others. The first design stored the pairs, and asked about such fields whenever a source gained a field. That also hit every cluster whose default job had been exchanged before any input, and left that job's fields without protection meanwhile.
- A partition's history is frozen. It excuses a field only beside the very names that the field had outlasted there. Counting the whole field as optional would have left it without protection, and without the alarm that it had.
- A client of 0.8.0 checks only the pairs that it guesses, so the node trusts it only for a field that was added after the dropped one. A newer client lists the pairs that it has checked.

## What the definitions leave

- An optional field gets its default if producers rename it unannounced. The user has declared that default, and `ignores` is the narrower choice.
- A letter with a value in a replaced field and the default in its successor stays. It has the same bytes whether or not its sender gave that default.
- An output's records in a backup of 0.7.0 show a dropped field's default. That release packed the default, and stored neither that the field was dropped nor when. A record from before the drop whose value really was the default has the same bytes, in a backup with the same catalog.
