# `note>a,sum=100` deleted too many rows

Found by a model testing the running system.

**Cause:** a second test with `=`, or a bare `and`, passed as a part of the bound.

**Fix:** both are refused (`WhereTest`).
