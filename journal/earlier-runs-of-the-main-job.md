# Earlier runs of the main job

[Performance](../docs/performance.md#the-main-job) has the method and the newest runs.

## Shortly before 0.7.0

    bench/per-core --load standard --scale 1.5 --warmup 90 --seconds 180

Each row is one run, in the order of running, and times are in milliseconds. Every run checkpointed every partition, and had no wrong or failed answer. The runs at 1.25x took 200 s. The last six rows are from a second, slower machine.

| load | met | read p99, p99.9 | update p99 | readable p99.9 | stale reads | worst 10 s: read, update p99 | median from tick to commit | cores used |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| standard, 1.5x | yes | 7.4, 30.1 | 14.0 | 950 | 0.095% | stale, 21.8 | 245 | 6.4 |
| standard, 1.5x | **no** | **stale, stale** | **23.9** | **1,860** | 3.1% | stale, 78.8 | 249 | 6.8 |
| standard, 1.5x | yes | 7.2, 8.6 | 16.1 | 844 | 0 | 7.3, 159 | 248 | 6.3 |
| viral, 1.5x | yes | 7.2, 11.0 | 13.2 | 807 | 0 | 7.4, 16.1 | 227 | 6.0 |
| viral, 1.5x | yes | 7.2, 11.1 | 13.4 | 823 | 0 | 7.5, 15.9 | 220 | 6.1 |
| viral, 1.5x | yes | 7.2, 10.6 | 13.2 | 823 | 0 | 7.4, 14.5 | 229 | 6.0 |
| standard, 1.25x | yes | 7.4, 10.2 | 14.5 | 864 | 0 | 7.6, 17.2 | 250 | 6.6 |
| standard, 1.25x | **no** | 7.4, **stale** | 14.0 | 840 | 0.20% | stale, 16.1 | 243 | 6.5 |
| standard, 1.25x | yes | 7.3, 9.1 | 14.3 | 832 | 0 | 7.5, 17.4 | 254 | 6.5 |
| bot, 1.5x | **no** | 7.6, **stale** | 15.7 | **1,024** | 0.15% | stale, 20.5 | 280 | 6.8 |
| bot, 1.5x | yes | 7.5, 11.5 | 15.2 | 909 | 0.009% | 7.7, 19.1 | 270 | 6.8 |
| bot, 1.5x | yes | 7.5, 12.0 | 15.7 | 913 | 0.008% | 7.8, 18.3 | 278 | 6.8 |

## Twice the load

    bench/per-core --load standard --scale 2 --warmup 40 --seconds 60

These runs compare `993bf0c2`, an early 0.9.0, with `cfb39775`, in turn on an otherwise idle virtual AMD EPYC. No answer was wrong. **No run met the service levels.** The host was crowded during the runs with a star.

| build | events/s committed, of 4 million | seconds with stale reads, of 60 | update p99 | readable p99.9 | cores used |
| --- | --- | --- | --- | --- | --- |
| `cfb39775`* | **2.9 million** | **60** | **155** | **26,700** | 7.7 |
| `993bf0c2` | all | **5** | **25.5** | **1,065** | 7.7 |
| `cfb39775` | all | **25** | **33.8** | **6,550** | 7.2 |
| `993bf0c2`* | **3.8 million** | **53** | **71.2** | **5,700** | 7.9 |
| `cfb39775`* | **20,000** | **60** | **451** | **67,100** | 7.2 |
| `993bf0c2` | all | **18** | **38.9** | **1,712** | 7.6 |
