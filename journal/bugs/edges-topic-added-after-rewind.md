# A topic that was added after a rewind was not read

Found by a model testing edge cases.

**Showed:** the deploy succeeded, the new topic waited for a start, and all reads were stale.

**Cause:** the rewind left `start=WHERE@ID`, and that carried over to a topic with another id.

**Fix:** a start that names an id which this source has read says nothing about a topic whose name is new. That topic starts at its earliest. This covers a replaced topic and a mirror's start too. An id that the source has never read still waits, since it may be mistyped.

**Tests:** `KafkaSourceTest.aTopicThatIsAddedAfterARewindIsReadWhole`.

**Cost:** none.
