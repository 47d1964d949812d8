# Stages that were declared over `Set.of` got each other's records

Found by a model testing the engine.

**Showed:** a job declared one stage for each element of a `Set.of`. The deploy was accepted, and over 160 of 200 rows were wrong.

**Cause:** a stage's id was its place in this JVM's order of declaring, and the JDK shuffles that order in each JVM. The same held for the fields of a `job.schema` and of a table's changes, and for the numbers of event clocks.

**Fix:** a deploy records the order in the catalog (`DeclaredOrder`), and each node adopts it. A node whose job declares other stages, tables for them or fields does not load it.
Fields keep their places from deploy to deploy, so the same jar from another controller still fits its waiting records.

| other option | why not |
| --- | --- |
| Sort by name | Stored lineage has ids by declaration, so it needs a mark all the same, and a new field would move the others. |
| Refuse another order | One JVM in two passes by chance, and then fails after a restart. |
| A new field in `Catalog` | Released clients decode catalogs. A source that takes nothing passes through them, and through backups. |

A job that an earlier release deployed has no such record, and goes by its own order until its next deploy.

**Test:** `DeclaredOrderTest`. **Cost:** a few dozen bytes of catalog for each stage and field.
