# A running `import --no-changes` misses the copies of its table

Found by a model testing the running system.

**Cause:** the import goes on after a deploy has published the table.

**Open.** `PublishedTableTest` has a case that is expected to fail.
