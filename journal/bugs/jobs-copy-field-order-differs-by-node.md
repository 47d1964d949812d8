# A copy whose fields were declared over a `Set.of` halted its job at the first death

Found by a model testing jobs.

**How it showed.** A follower without any code of its own was called "not deterministic", and after a kill an epoch waited for good.

**Cause.** The stage that fills a copy wrote the fields in the order in which this JVM had declared them. A digest depends on the order of the writes.

**Fix.** Under the revised rules it writes them in the order of their names.

**Cost.** None.

**Test.** `WindowRulesTest.aCopyIsFilledAlikeInWhicheverOrderItsFieldsAreDeclared`.
