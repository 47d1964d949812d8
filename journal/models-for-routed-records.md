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
| The same for partial results, and varints in the blocks' directories | 18 | Within 1% of the row above. It is not merged yet. |

Times are from [paired engines](../experiments/paired-engines), one run each.

A read task sends its first 32 records, and two more for each node, as they are. From those it makes a **model**: the start that each string shares, the bits that vary after it, and a range for each number.
It sends the model once to each node, and later records as differences. A record that does not fit goes as it is, so a wrong guess costs only bytes. No model is made if it would save under four bytes a record, as with random ids alone.

A partition's input comes from dozens of tasks. Ranges have round ends, so that their models are mostly equal, and the gatherer then copies only one.

Models are never stored. Lineage and digests are as before.

## The aim is missed

| five servers | bytes between servers, for each event |
| --- | --- |
| without models: 4 million viewers, at 2x with half the updates, about 45 s into the load | 79 |
| with them: the same rows at 2.5x, with hardly any updates | 57 |
| with the last row above too: 10 million viewers at 1.5x with all updates, from 90 to 140 s into the load | **73** |
| the same, from 60 to 65 s | 77 |

Each is one run, counted from the sockets on a busy machine. The last two are the ones that count, and have no run of the old build beside them.
By arithmetic they have 15 bytes of shuffles and 30 of lineage and updates, which leaves about 30 for checkpoints. Those are paced by the time that a replay would take, so a slower machine writes more of them.
Half as many checkpoints would about meet the aim, and double the lineage that a restart replays.

### Counted by kind

We later counted the messages of five servers, with 10 million viewers at 1.5x and all updates, in eight spans of 10 s. They took 75 to 83 bytes an event, without TLS and TCP.

| for each event | bytes | what could go, by arithmetic |
| --- | --- | --- |
| routed events | 14.1 | |
| partial results | 6.9 | 3, with models |
| the update log | 4.6 | |
| lineage's two copies, with the updates again | 30.8 | 5, if digits were stored as numbers and zeros left out. That needs a new stored form. |
| checkpoints' two copies | 19 to 26 | Nothing by encoding, since 128 of a row's 159 bytes are random floats. Half, with `replay-debt = 16s`. |

So no encoding reaches 60: all of these together leave about 70, and none was built. It takes fewer checkpoints too, and thus a longer restart of all.
Their share falls as the rows spread over more servers, since each may owe 8 s of replay. [Thirty servers](where-the-time-goes.md) sent 59 bytes an event.

## Wrong guesses

- That smaller blocks would make the engine faster. What the sort and the gathering save, the writing costs. The gain is in the links, and on the heap.
- That varints would do. Each one's end must be known before the next field can be read, and that chain was most of the decoding.
- That a run of no bytes has an address. A field that an event leaves out has none, and comparing it with the model's start crashed the first build.
