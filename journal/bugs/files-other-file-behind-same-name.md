# Another file behind the same link or pipe lost its first events

Found by a model testing the clients.

**How it showed.** Monday's file was ingested through `latest.csv`, or as `<(cat FILE)`. Tuesday's began with the same lines, and counted as Monday's file, grown.

**Cause.** A file's identity was its path as typed, which for a link or `/dev/fd/63` says nothing of the file.

**Fix.** The identity is the real path. A stream is also listed under its link, so the checks for edited copies stay as they were. A pipe without a path is known by its length and checksum. It cannot grow, and the same bytes are refused until `--same-as` or `--stream` decides. A named pipe has a path, and counts as a file.

**Cost.** Streams of earlier releases remember only the link. They go on with the file that the link leads to at the next run, since nothing else is known, and remember the real path from then on. Refusing that run would have stopped every script whose folder is reached through a link.

**Test.** `EditedFilesTest`: `aLinkStandsForTheFileThatItLeadsTo`, `aFileThatIsKnownByWhatIsNowALink…` and `aPipesNameSaysNothingOfItsFile`.
