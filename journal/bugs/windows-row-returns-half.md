# A row came back with only one window's fields

Found by a model testing windows from the manual, before any release had them.

**How it showed.** A fold deleted a row of a table with two windows, or it expired. The short window's next step made the row again, and the long window's fields read 0 for up to an hour, although its panes had the events.

**Fix.** Whatever makes a row of such a table, the engine copies each window's values into it before the write commits. Dropping the panes at the delete was rejected, since an expiry has no moment at which code runs.

**Cost.** One look-up for each window when a row is made. Folds into such a table no longer run in streaks.

**Test.** `WindowMeetingsTest.aRowThatAFoldHasDeletedComesBackWithAllItsWindowsFieldsWhoeverMakesIt`.
