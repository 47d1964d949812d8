# Imported dead letters are resent with values in the wrong fields (open)

Found by a model testing the operator's tools.

**Shows:** cluster A makes dead letters, and a deploy declares a new source field before the old ones. The letters are exported, imported into a cluster B that was started with the new jar, and resent there. Cents 250 and items 3 are folded as cents 3 and items 0, and the letters are removed.

**Cause, by reading:** a letter holds a packed record and only its source's name. That source's layout depends on the cluster's history of deploys, and `ResentLetters` decodes by the present cluster's. By reading, `dead-letters list`, `erase` and imported waiting records do the same.

**Fix:** none has been tried.

**Test:** `bugs/operator-imported-letters-misread`.
