# A repeated rollback returned to the faulty version

Found by a model reading the manual. It is fixed.

**How it showed.** An operator ran `job rollback` again, as after a timeout. The second run deployed the faulty version and reported success.

**Cause.** A rollback was an ordinary deploy of the previous version, so the faulty one became the previous version.

**Fix.** The decision says that it switches back, and the cluster's state marks the version that was left. A rollback to a marked version is refused, and `--undo` is accepted only for a marked one. So both commands are safe to repeat. Forgetting the faulty version would have been simpler, but its secret parameters may exist nowhere else.

A rollback that 0.8.0 made left no mark, so the first one after the upgrade still undoes it.

**Test.** `RepeatedRollbackTest`.
