# One greedy event broke a class for good

Found by a model testing jobs' jars. The heap's guard had brought this bug.

**How it showed.** A fold first used a class with a large static model just after a huge event had taken most of the heap. From then on, every good event on that node became a dead letter with `NoClassDefFoundError`.

**Cause.** The guard refused the model's allocation, inside the class's initialiser. The JVM never runs an initialiser twice.

**Fix.** An initialiser may use the reserve that a greedy record must leave, down to a thirty-second of the heap.

**What is left.** A class that needs over a fifth of the heap, and is first used just then, can still be refused. Its letters can be sent again after a restart or a deploy.

**Test.** `FatalCodeTest.aFoldThatLacksHeapCanStillTidyUpAndLoadClasses`, and `GreedyJobTest.aClassThatAGreedyEventFirstUsesStillLoads`.
