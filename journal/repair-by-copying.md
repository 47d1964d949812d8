# Repair by copying

## The problem

A repair wrote a new base of each partition to all three nodes, though only one lacked it. That sent each lost byte twice, and wrote it three times.

## Options

| option | so |
| --- | --- |
| The newcomer fetches, as a returning node does, and a new term finds its copy whole | The owner must guess when to give up and write a base. Each new term holds up its partition's updates. Not built. |
| **The owner sends the chunks that the newcomer lacks** | One node chooses between a copy and a base, at the pace that repairs already had. It needs one new decision, `Copied`. |

The owner writes no checkpoint of the partition while it copies, so no chunk of the chain is dropped. Later lineage reaches the newcomer anyway. The decision is void if the term has ended.

The base remains for an owner whose own copy is not whole, for lineage from before an accepted replay, and for a history that is over twice the size of its rows.
A copy does not pay the replay debt, as the base did, and the next standby replays that lineage.
