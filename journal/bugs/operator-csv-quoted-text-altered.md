# Quoted CSV cells lost their text

Found by a model testing the operator's tools.

**Showed:** with `--null NULL`, a quoted `"NULL"` became empty. Under the header `id, name`, the keys `"ann"` and `"ann "` became one. NUL bytes that a crash had left joined a key.

**Cause:** rows were handed on as plain strings, without whether each was quoted.

**Fix:** a cell says whether it was quoted. Quoted text is neither stripped nor taken for the marker, and a remark says so. In a field that cannot hold the marker as text, it still means no value. NUL in an unquoted cell is a bad line.

**Test:** `EventFileTest.aQuotedCellIsTakenAsItIs` and `whatACrashLeft…`.

**Cost:** a writer that quotes its marker too now gives that text in string fields.
