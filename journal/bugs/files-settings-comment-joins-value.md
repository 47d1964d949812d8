# A comment after a value became a part of the value

Found by a model testing the commands that read files.

**Shows:** data went to a folder named `data0  # the fast disk`, and a parameter matched no event. An empty `data =` meant the working folder.

**Cause:** only whole lines were comments, and any text is a valid path or parameter.

**Fix:** a word that starts with `#`, `;` or `//` is refused unless a backslash precedes it. So are a quoted value and an empty path. Dropping the comment was rejected: it would cut a password short, and would start an upgraded node on an empty folder beside its data. The cost: such a file must be edited before the upgrade.

**Test:** `SettingsTest.aCommentOrAQuoteDoesNotBecomePartOfAValue` and `anEmptyPathIsNotTheWorkingFolder`.
