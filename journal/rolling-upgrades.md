# Upgrades without a stop

## The problem

A trial as a new user named this as the first reason not to adopt Tidetable: an upgrade stopped the cluster, and only a backup led back. Handshakes demanded an equal protocol, static codecs wrote the newest format, and writing an older format dropped newer fields silently.

## The design

The control log holds the active format. `Decision.Finalize` raises it and the routing version together, so no epoch mixes formats, and a follower has marked its folder before it stores anything new.

| question | options | chosen |
| --- | --- | --- |
| How does a writer learn the format? | A static, or an argument. | An argument, since the simulator runs many nodes in one JVM. Seven calls needed it. Messages get it from `Context.send`. |
| How does a link learn it? | Negotiation, or a byte in each message. | The byte. A link then outlasts finalizing, and messages that wait in its queue stay valid. |
| What does a handshake state? | The active format, or the build's protocol. | The build's. The control log's sockets start before the state is known. The newer side refuses a peer that is too old. |
| What keeps an old node out afterwards? | The handshake, or a mark on its disk. | An empty file `format-N`, read before any file is changed. An old node on an empty disk is barred at its join, or stops at the decision. |
| How do new clients talk to old nodes? | Refuse and dial again, or be told. | Be told, by `Reply.OlderNode`. Nodes are each other's clients, so this is needed in any case. The receiving node refuses a request that the active format cannot hold. |
| How does a named job follow? | A lowest format among the jobs, or its own. | Its own. Its controller finalizes once `main` has, and a new job is founded in the format of `main`. |

`Codec.of(type)` now means a form that never changes, and refuses anything newer. So bytes that name no format are guarded by default.

## Tests

The simulator has no second release, so `Format.NEXT` stands for one. That shows the protocol, but no difference in bytes. `faults/upgrade --rolling` shows those, with a patch that puts a field first in every message and control record, and inverts the bits of lineage.

## What is not guarded

- Shuffle blocks, checkpoints and rows name no format. A change to one needs a new kind of section, or a flag in the catalog. [Golden files](golden-formats.md) notice such a change.
- Finalizing does not ask whether a standby's digest has differed.
