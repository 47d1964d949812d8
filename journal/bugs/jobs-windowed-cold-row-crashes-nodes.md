# A table with a window and cold rows crashed all nodes

Found by a model testing jobs.

**How it showed.** With memory short, an epoch that made many large rows anew ended every node with "a row is missing from its index".

**Cause.** A new row gets its windows' values before its commit, which opens the row of panes. Opening a row may spill others, and that moved the old version of the row that was half written. Only a comment forbade it.

**Fix.** `WriterSpill.relieve` knows all of its thread's drafts, and puts itself off while one is half written. That covers folds, updates and imports, the second row of `DeletedHistories`, and any later use of two rows.

**Cost.** Two stores of a flag for each record. A spill may come one record later.

**Test.** `WindowRulesTest.rowsThatAreMadeAnewWhileMemoryIsShortAreSpilledBetweenRecords`.
