# Drained nodes got a share of a new job

Found by a model testing the operator's tools.

**How it showed.** Five of ten nodes were drained, and then a named job was deployed. Each drained node got a full share of it. When those machines were switched off, partitions were lost in 3 of 3 runs. `restore` started jobs in the same way.

**Cause.** Only `main` records a drain. A job's process joined as an ordinary member, and asked for its own drain 250 ms later. By then the first layout had used it.

**Fix.** The process of a drained machine joins as draining, and the record that admits it also marks it as drained. A new job does not count such members among the nodes that it waits for. The same holds for a drained node that was down during the deploy. No format changed, since a member always had this flag.

Starting no process on a drained machine was rejected. Clients reach a job through the node that they are connected to, and `drain --undo` would have needed a second way to start it.

**Cost.** None was seen.

**Test.** `DrainedBeforeTheJobTest`.
