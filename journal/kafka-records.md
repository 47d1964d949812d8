# Kafka records as companies write them

Four ordinary values became dead letters that could never be sent again: a schema registry's frame, Connect's envelope, an array, and `NaN`.
A job could not see a key or a header, a source had one topic, and the only way to read a topic again was to make it anew.

| question | chosen | instead of |
| --- | --- | --- |
| How does a job see a key? | A parameter binds it to a declared field. | `context.kafkaKey()` would have to travel through every shuffle and into lineage, and would tie the job to Kafka. |
| A registry's frame | Skipped by itself, since no JSON starts with a zero. | A setting. |
| An envelope | A setting, which the letter names. | Unwrapping `payload` by itself is wrong for Debezium, whose row is in `payload.after`. |
| An array | One `Bundle` event, which the read task opens. | An event for each element. A batch with as many events as offsets is trimmed by count when it is resent, and two elements beside a transaction's marker would look like that. |
| Decoding a letter again | The letter keeps the whole record, and the command decodes it. | Fetching it from Kafka again fails once the topic's retention has passed. |
| A letter that fails again | It is sent as a new letter. | Leaving it would put it behind the position of the resend's stream, where the next run would take it for sent. |
| Several topics | A feed for each. | One consumer for all saves threads, but each topic's id, start and loss are judged alone. Hence the limit of 32. |
| Rewinding | A new reading, as after a mirror, whose streams start afresh. | Moving a stream's offset back would break the rule that offsets only grow, on which every resend relies. |

A rewind first moves the old reading's streams on by one leader epoch. Otherwise batches that were still on their way could commit among the new reading's.
