# How long a node may be silent

[one-detector.md](one-detector.md) has replaced these rules.

## The problem

On 90 two-core servers the viral load made epochs late, and then 45 healthy nodes were expelled for 1.5 s of silence ([fleet.md](fleet.md)). Each expulsion made a dozen saturated
heirs load rows, which silenced more of them. Setting nodes aside had a limit on its rate from the start. Silence had none, since a dead node must go at once.

## Options

None was timed against another.

| option | so |
| --- | --- |
| A longer limit for all | Every silent death costs that much more. |
| Double the limit with each recent expulsion | It cannot tell overload from the loss of a rack, which would then wait 12 s. |
| **Follow the silences from which members have come back** | The dead never come back, so they never raise it. Overload shows in short silences before it makes a long one. |

The limit is three times the third longest silence of the last 30 s, each from another member, between one and eight times `suspect-after`. A process that is heard after its
expulsion counts too, so false expulsions raise it even if they come without warning. Heirs load ahead after a third of the same limit, and so also hold back.

The price: for 30 s after a partition or pause of three nodes, a silent death takes up to 12 s to notice. A process that dies on a live machine is still noticed at once.
