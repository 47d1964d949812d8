# A field that every record misnamed was 0, while `status` was healthy

Found by a model that checked what the manual admits. Models testing Kafka then found four faults in the first fix.

**Showed:** 2,000 records with `amount` in place of `n` summed to 0, on a topic that had been empty at the deploy.

**Cause:** only a deploy judged names. Later there was just a note.

**The first fix** held a partition at the first record that lacked a field and had a new name, until the field came again.

| fault | cause |
| --- | --- |
| kafka-other-kind-of-record-stops-reads | The first record of a new kind looks just like the first after a rename, so sound topics stopped. |
| kafka-rename-in-two-steps-is-zero-and-healthy | A name that had once come together with the field was trusted. |
| kafka-restart-forgets-renamed-field | The alarm for an optional field was kept only in memory. |
| kafka-rollback-refused-for-rare-field | A rollback got a deploy's sample of records, but cannot set `missing`. |

**Fix:** no record waits. `status` is unhealthy from a record that lacks a field and has an unread name, until the field comes again. That return shows the name to be harmless, in every partition. All of this commits with the partition's position. Another spelling of a field is always a dead letter. A rollback takes no sample.

**Rejected:** a dead letter for each suspect record, or a stop after 1,000 of them, since both break topics with several kinds of record. An alarm that lasts until `missing` is set, since such topics would never be healthy by default.

**Left:** the records after a rename are applied with the default, under an unhealthy `status`. While only some producers have renamed the field, the records equal those of a topic with two kinds, so no rule can tell them apart. The alarm then comes once the old name has stayed away for 1,000 records.

**Cost:** a look at each record's names, and up to 680 bytes in a partition's state. The first record of a new kind makes `status` unhealthy until the field next arrives. A field that stays away for 1,000 records needs `missing`.

**Elsewhere:** the note on fields listed a dropped field both as unread and as absent. It is now only unread.

**Tests:** `FieldWatchTest`, `FieldCensusTest`, and `KafkaSourceTest`'s cases on fields. With the alarm switched off, nine cases of `FieldWatchTest` failed. `FieldCensusTest` failed once dropped fields counted as absent. `KafkaSourceTest` was not run without the fix.

**In 0.9.0** the rejected option became the rule: each such record is a dead letter, and the job declares its optional fields. See [Declared field names](../declared-field-names.md). The alarm and its tests have gone, and their cases are in `NameRuleTest`.
