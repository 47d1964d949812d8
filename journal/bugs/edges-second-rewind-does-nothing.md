# A second rewind reported success, and did nothing

Found by a model testing the edges between features.

**Showed:** two rewinds overlapped, and the source went on from the first one's place.

**Cause:** both named the same next reading, and a reading starts once.

**Fix:** a rewind is refused if the running job already names the next reading, or if another job has been deployed since the command read it.

**Tests:** `RewindTest`, `CurrentJobTest`.

**Cost:** a rewind that follows another within a second or two has to be run again.
