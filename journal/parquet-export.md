# Export to Parquet

**Problem.** Analysts load tables into DuckDB or Spark, and JSON Lines loses the types.

| library | verdict |
| --- | --- |
| parquet-java's `ParquetWriter` | It encodes on one thread, and its compressors need Hadoop at run time. |
| DuckDB's JDBC driver | It would add native code for every platform to each node. It is the tests' reader instead. |
| **parquet-java's file writer and column stores, with zstd-jni** | Chosen. Each scan thread encodes its own row group. It adds 10 MB, and needs Hadoop's names only to compile. |

A million of Tidewater's viewers took 5.0 s and 121 MB, against 5.0 s and 180 MB as gzipped JSON Lines. That was one run of each on a busy machine, with the command's start.

**Text that is not UTF-8** fails the export, which names `--as-bytes`. Replacing such bytes would make two keys equal. Choosing a column's type by its data would change a file's schema from one day to the next.

**Import from CSV** is `ingest`'s reader, with the key's column as the import source's first field.
