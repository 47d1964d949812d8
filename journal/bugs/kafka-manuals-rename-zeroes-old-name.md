# After the manual's rename, Kafka records with the old name count as 0

Found by a model testing the fixes of 0.8.0. It is open.

**How it shows.** A job reads `cents` and `amount`, with both in `missing`, as the manual says. The next deploy drops `cents`. Records that still have that name count as 0, without a dead letter.

**Cause, by reading.** The parameter outlasts the deploy, and `Spellings` takes `amount` in it as the operator's word that the fields are unrelated.

**Tried.** `Spellings` refused the record if `missing` named both fields. The script still failed, so something else skips the check too.

**Test.** `bugs/kafka-manuals-rename-zeroes-old-name`, which is expected to fail.
