# The refusal of another account's stream advised a name that doubles the file

Found by a model testing the commands that read and write files.

**Shows:** one account ingested a file, and another ran `ingest` after the file had grown. The refusal said to use another name, under which the whole file counts again.

**Cause:** the node's advice was written for a new producer whose name is taken.

**Fix:** it says who may add to the stream, and that another name would count the events twice.

**Test:** by hand, with two accounts on a development server.
