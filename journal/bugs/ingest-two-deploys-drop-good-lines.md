# `--assume-same` can drop good lines after a deploy has tightened a rule (open)

Found by a model testing the fixes of `ingest`.

**Shows:** a growing file is sent with `--skip-bad-lines`. A deploy raises a bound, a line is skipped under it, and another deploy adds a key. The file is refused, and with the advised `--assume-same` three of five new lines are never applied.

**Cause:** offsets count good lines, and which lines were good depends on rules that the cluster does not keep. `--assume-same` takes the first reading that has enough events. It leaves out committed lines, so new ones take their offsets.

**Not tried yet:** refusing `--assume-same` where a line before the stream's offset is skipped only for a bound or a key.

**Test:** `bugs/ingest-two-deploys-drop-good-lines`.
