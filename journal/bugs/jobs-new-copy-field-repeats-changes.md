# A field that is added to a copy makes a change for each row

Found by a model testing the fixes to feeds. A follower began to copy `reason`, and named it in `after`. Its stage, which counted every change with `banned` set, counted each ban again.

This is left as it is, and is a known issue. The copy's field does go from its default to its value, and the job has asked for that field's changes. A job that keeps a total by adding `after` less `before` needs this change. Without it, the total would lack each row's first value for good, and the next change would subtract a value that was never added. A job that compares `before` with `after`, as the manual's example does, counts no ban twice.
