# A file in another encoding got only "Input length = 1"

Found by a model testing the commands that read files.

**Shows:** settings, keys or credentials were saved in UTF-16 or Windows-1252. A byte-order mark became a part of the name of the account.

**Cause:** each reader decoded its own file, and passed on the text of the exception.

**Fix:** `TextFile` reads settings, keys, credentials, accounts, the cluster secret and cursors, and names the file and the cause. It costs nothing.

**Test:** `CredentialsTest`.
