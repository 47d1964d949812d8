# Freezing a format

## The problem

Only 0.6.0's records had golden bytes. A rolling upgrade needs every message, stored record and hand-written layout of a release to stay as it was, and nothing failed if one changed.

## The options

| option | so |
| --- | --- |
| Generate a value of each record, and keep its bytes, as for 0.6.0. | Constructors refuse made-up values, so each needs care by hand. A new kind or constant that lacks `@Since` goes unnoticed. |
| Keep a digest of all that a simulated seed writes. | It covers everything, and fails at every change of behaviour too. |
| **Keep each record's shape, and sample bytes of the codec and of each hand-written layout.** | A shape and the codec decide the bytes. The types are found from the fields that hold codecs, so no list can be forgotten. |

The file of 0.8.0 was written by that release's own classes, for all that it stored or sent to clients. Five records were then taken out: the scans of older clients, which 0.8.0's client never sent, and `SinkLetters.LastRefused`, which has no reader any more.
Its first run found six records and five constants that 0.9.0 had added without `@Since`. A writer would not have refused them for a client of 0.8.0.

`Format.V8` is recorded at the release, by `cli/src/assembly/record-formats`.

## Stream states

A state is opaque to the cluster, so a node cannot refuse one for its first two bytes: a user's state may begin alike. The guard is in the writer instead.
`StoredCodec.encode` refuses a value that needs a format after `Format.OLDEST_PEER`, unless it is given the active format.

## What is not covered

- `PackedInput`, session tokens, the data files of backups, fingerprint shards, and the engine's layouts that the sample job does not reach: timers, outputs, joins and spilled rows. The data of released versions and `faults/upgrade` test only that these are still read.
- The engine's samples also change if it chooses otherwise among encodings that an older node can read. The test cannot tell that from a new layout.
- A rename fails the test until the name is changed in the file.
