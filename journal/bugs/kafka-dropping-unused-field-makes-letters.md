# Dropping an unused field makes dead letters of sound Kafka records

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** All records have `agent`, and one in ten has `coupon`, which a deploy has added. A later deploy drops `agent`. Nine records in ten then become dead letters.

**Cause.** It came with the fix for records that a rename zeroed. `Rename.allIn` pairs a dropped field with every field that a deploy has added after it, since a rename in three steps looks just so. Records that carry both names would show that the two are unrelated, but nothing remembers those.

**Why that fix stays.** A dead letter can be resent, and a record that counted as 0 cannot.

**Test.** `bugs/kafka-dropping-unused-field-makes-letters`, which is expected to fail.
