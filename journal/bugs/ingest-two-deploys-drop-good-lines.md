# `--assume-same` dropped good lines after a deploy had tightened a rule

Found by a model testing the fixes of `ingest`.

**Showed:** a growing file was sent with `--skip-bad-lines`. A deploy raised a bound, a line was skipped under it, and another deploy added a key. The file was refused, and with the advised `--assume-same` three of five new lines were never applied.
One deploy was enough if the file had more than doubled since.

**Cause:** offsets count good lines, and which lines were good depends on rules that the cluster does not keep. `--assume-same` took the first reading that had enough events. That left out committed lines, so new ones took their offsets.

**Fix:** `--assume-same` vouches for lines, and cannot vouch for a count of them. If a line before the stream's offset breaks only a bound or a key, the readings are compared as they are without the option.
One that fits goes on at the right line. If none fits, nothing is applied. The first file above is [still refused](files-newer-rule-refuses-file.md).

**Test:** the two `vouching…` tests of `NewerRulesTest`, which failed before.

**Cost:** with that option, a file that has bad lines is read once more. A stream that is past comparing cannot go on from such a file.
