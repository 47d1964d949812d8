# `erase --keys` left the rows of a file with two columns

Found by a model testing the running system.

**Cause:** only padding at the ends of a line was considered.

**Fix:** a file whose first cell names a row is refused (`RowCommandsTest`).
