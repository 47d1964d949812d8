# Reading ordinary input

Numeric keys, quoted numbers, ISO times, nested objects and the CSV of Spark, pandas and Postgres were refused, while stray quotes were misread in silence.

- **One function reads text**, for CSV cells, JSON strings, the Redis port and `update --set`. CSV and JSON had each had rules of their own.
- **A nested path is a field name with dots.** A path beside the name would change the catalog, which released clients decode by position.
- **A time's unit comes from the field's name**, for the same reason. Taking an ISO time for any integer would turn a shifted column into a huge amount.
  A job that keeps seconds in a field called `ts` would get milliseconds; it must say `ts_s`.
- **Stray quotes.** Refusing every cell that spans lines would refuse ordinary notes, and reading tab-separated files without quotes would misread those of
  spreadsheets. Only a cell whose first and last lines are also whole rows is refused.
- **Skipping a misquoted row** needs the lines that the parser had read ahead, so they are kept until their row is done.

Checking 3 million rows took this much processor time, in two runs each on a busy machine:

| input | before, s | after, s |
| --- | --- | --- |
| CSV | 3.4, 3.2 | 4.9, 4.1 |
| JSON Lines | 3.9, 3.7 | 3.9, 4.0 |
| JSON Lines, gzipped, now with Commons Compress | 4.0, 3.7 | 4.4, 4.3 |

A first version, which matched a pattern against every key to find rows of totals and copied each line twice, cost whole CSV commands about 60% more than before.
