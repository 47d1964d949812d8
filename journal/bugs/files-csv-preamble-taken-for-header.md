# A CSV title line was taken for the header

Found by a model attacking the fixes to files.

**Showed:** a title line began with `User`, which names the source's key, and the whole file was refused. The fifth release applied it.

**Cause:** the header was the first line that named the required fields, unless a fuller header was the very next line. That came with [the fix for rows that were dropped as titles](edges-csv-rows-dropped-as-titles.md).

**Fix:** `HeaderSearch` takes a line that a fuller header follows for a title if no row of its width lies between them. So it does if the line is a label with its value: one of a list of such lines, or with a number or an address.
Where the lines could just as well be a short file that was joined to the next, they are bad lines, which `--skip-bad-lines` leaves out.

**Tests:** `EventFileTest.aTitleThatNamesAField…` and `whatMayBeTitles…`. **Cost:** none.
