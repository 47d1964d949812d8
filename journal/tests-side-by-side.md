# Tests side by side

## The problem

CI took 21 minutes on 32 cores at 0.6.0, and most cores were idle. Maven ran two modules at a time, and a module's tests held up the build of all that depend on it.
The tests that start real clusters came last, three at a time, and all Kafka tests were one class. Two fault runs and the open bugs' scripts then followed, one after another.

## What was tried

All figures are from single runs on four cores of a busy machine, so they rank the options and no more.

| option | result |
| --- | --- |
| More Maven threads and forks | Not built. A module's tests still hold up the modules above it, and Maven cannot keep the fault runs' cores free. |
| One `mvn surefire:test` for each module, after one build | Not built. Maven 3.8 finds a sibling module only if the same call builds it or it is installed, and several calls would then write the same `target` folders. |
| One build that writes each module's class path, and JUnit's console launcher for each job | Chosen. Every job is one process, so one small scheduler handles JUnit, the fault runs and the scripts. |
| Cores of its own for every job | Not built. A cluster's start needs many cores for seconds, and the test then mostly waits. So only the jobs that judge by the clock get their own. |
| The lint's compilers without the optimising JIT | Chosen. A whole build with the lint took 750 s of CPU. A second one took 232 s, with a few modules still up to date; those that were compiled again took about half the time each. |
| The system tests' nodes without the optimising JIT | Chosen. Three classes took 91, 67 and 158 s of CPU, where they had taken 116, 110 and 239 s. The fault runs keep a node's real options. |

## Wrong guesses

- We took the system tests to be mostly waiting. A class keeps about two cores busy, and 21 classes took 200 s of CPU each on average. So processor time limits CI, and not the order of the jobs.
- A memory test passed under Maven and failed under the launcher. It depended on running before a test that leaves 256 MB of garbage, and no longer does.
