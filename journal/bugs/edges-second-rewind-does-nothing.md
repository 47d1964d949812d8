# A second rewind reported success, and did nothing

Found by a model testing the edges between features.

**Showed:** two rewinds overlapped, and the source went on from the first one's place.

**Cause:** both named the same next reading, and a reading starts once.

**Fix:** a rewind is refused if the running job already names the next reading, or if another job has been deployed since the command read it.

**Tests:** `RewindTest`, `CurrentJobTest`.

**Cost:** a rewind that follows another within a second or two has to be run again.

**Script:** the first one waited for the rewind to upload the jar, which it no longer does, so it cannot be set up. `bugs/replaced/edges-second-rewind-does-nothing/run` holds the command at each of its messages in turn instead.
It shows the bug on 2a61588c, at the sixth. On 5a0222aa four held rewinds acted and four were refused, and all eight acted in the control.
