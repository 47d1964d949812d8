# Models for routed records

## The problem

Servers sent each other 79 bytes for each of Tidewater's events, and the aim is under 60. By arithmetic, 31 of those were routed events, 6 partial results, 26 lineage and updates, and 16 checkpoints.
A routed event took 36 bytes, though lineage holds the same event in 10.

## Options

| option | bytes of both shuffles, for each event | the engine's extra time |
| --- | --- | --- |
| Events as the producer packed them | 41 | |
| A general compressor | | Not built. By estimate 90 ns an event. |
| Lineage's columns, for each node | | Not built. A column of 64 records spans eight partitions, so the owner would have to decode it and pack it again. |
| Differences from a model, with varints for numbers | 24 | 21 ns to write, and 5 to read |
| The same, with the widths of numbers in the model | 25 | 14 ns to write, and none to read |
| **The same, and only the varying bits of a rest of up to eight bytes** | **21** | 5 to 14 ns to write. Owner and standby together were within 1% of before. |

Times are from [paired engines](../experiments/paired-engines), one run each.

A read task sends its first 32 records, and two more for each node, as they are. From those it makes a **model**: the start that each string shares, the bits that vary after it, and a range for each number.
It sends the model once to each node, and later records as differences. A record that does not fit goes as it is, so a wrong guess costs only bytes. No model is made if it would save under four bytes a record, as with random ids alone.

A partition's input comes from dozens of tasks. Ranges have round ends, so that their models are mostly equal, and the gatherer then copies only one.

Models are never stored. Lineage and digests are as before.

## Wrong guesses

- That smaller blocks would make the engine faster. What the sort and the gathering save, the writing costs. The gain is in the links, and on the heap.
- That varints would do. Each one's end must be known before the next field can be read, and that chain was most of the decoding.
- That a run of no bytes has an address. A field that an event leaves out has none, and comparing it with the model's start crashed the first build.
