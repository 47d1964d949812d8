# The final seeds, mutants and full runs of 0.7.0

## Seeds

Seeds 0 to 49,999 ran on `c2bc68c2`, and six failed. The whole range was not run again after the fixes.

| seeds | check | cause | state |
| --- | --- | --- | --- |
| 13876, 20404 | P4: a sync lacked an acknowledged update | A tick whose epoch had no room to run ended like a tick with nothing to do, so the closed timestamp advanced. 0.6.0 has the same code. | Fixed. Both seeds fail without the fix, and are in `SeedsTest`. |
| 41935, 44530 | P6: an old read was not marked | `MissingSenders` did not wait for two kinds of sender after a loss. | Fixed, each with a script. |
| 20448 | P6 | Not traced. | Passes since the fix above, which may only have changed its course. |
| 9447 | Two scrubs had not ended a pass | Not traced. That seed's scrub reads only 2.5 KB/s. | Open. |

## Mutants

On `c52a7ee6`, 71 of the 72 mutants were caught. `replay-one-section-of-a-round` applied but did not compile, and has been made again.

## Full runs

The first six runs in [the list](earlier-runs-of-the-main-job.md) used the code of `c6d796e2`, and the last six that of `c52a7ee6`. The fixes above came later.
Four of the six standard runs had their first slow or stale second at second 0, and a fifth at second 1. So the end of the warm-up is a suspect, and was not traced.

Before those, `910fe9ae` ran at 1.5x with `--warmup 90 --seconds 180`, in turn with 0.6.0 at 0.75x with `--warmup 40 --seconds 15`. The short warm-up is hard on 0.6.0, whose compilers still took 0.4 cores.

| load | 0.6.0 at 0.75x: met, cores | `910fe9ae` at 1.5x: met, cores |
| --- | --- | --- |
| standard | no, 6.2 | no (0.104% stale), 6.2 |
| viral | no, 6.1 | yes, 5.8 |
| bot | yes, 6.1 | yes, 5.8 |

## The suspected regression at 1.5x

These runs of the standard load were made in turn, with `--warmup 90 --seconds 25`. None met the service levels. They show no regression, but the host was too uneven to rule out a small one.

| commit | seconds that cores waited for the host | cores | stale reads | update p99, ms |
| --- | --- | --- | --- | --- |
| `1c6006eb` | 0.5 | 6.5 | 0 | 20.1 |
| `910fe9ae` | 948 | 6.1 | all | 303 |
| `1c6006eb` | 1,447 | 5.3 | all | 285 |
| `910fe9ae` | 201 | 6.9 | 2.3% | 24.4 |
| `1c6006eb` | 77 | 7.7 | 29% | 26.6 |
| `910fe9ae` | 30 | 7.2 | 0.2% | 15.4 |
