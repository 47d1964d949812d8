# A sink's letter was written twice to another topic of the same name

Found by a model testing the clients.

**Showed:** a topic refused a record. The sink moved to other brokers, or the topic was made anew. The new topic got the record from the output, and again from `resend`.

**Cause:** a letter named the topic that refused it, but not that topic's id.

**Fix:** the letter's cause has the id, and a resend compares it. If the new topic refuses the record too, it gets a letter of its own. The letters of 0.7.0 have no id, so they still go by the name.

**Cost:** a question to the brokers for each refused record, and one for each resend.

**Test:** `SinkPumpTest.aLetterIsOnlyForTheTopicThatRefusedIt`, which failed before the fix.
