# A finished CSV file lost its last row under `--stream`

Found by a model testing the clients.

**How it showed.** The row had no line end. It was held back with a warning, and the next batch overwrote the file.

**Cause.** `--stream` meant both "name this batch" and "this may still grow".

**Fix.** A file is judged by its writers, with or without `--stream`. The new flag `--growing` has the second meaning. A pipe shows no writers, so under `--stream` its unended line is refused until `--finished` or `--growing` decides.

**Cost.** Whoever gave `--stream` for a file that another machine writes must add `--growing`.

**Test.** `EditedFilesTest.aNamedStreamTakesAFinishedFileWholeAndAsksAboutAPipe`.
