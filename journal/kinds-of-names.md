# Kinds of names

## The problem

The cluster's own tables, sources and streams are told from a job's by their names, such as `import:viewers` or `viewers:held:watch`. About fifty tests of prefixes lay in eight modules, and each knew a part of the rules.
Some knew that a job may call a table `output` or `replaced`, so that the table of its waiting records has a reserved prefix by chance. Others did not.

## Options

| option | why not |
| --- | --- |
| Store a kind beside each name in the catalog. | Dead letters, backups and stream positions hold bare names, and rule R4 orders by them. Every stored form would need a migration, and the names would still have to be parsed for old data. |
| One class of predicates, such as `isImport(name)`. | Callers would still cut the name to get the table or stage, and nothing would make a switch cover a new kind. |
| **Parse the name into a sealed kind that carries its parts.** | Chosen. `wire.kind` has `TableKind`, `SourceKind` and `StreamKind`. No stored byte changes. |

## What we learnt

- `wire` and `client` compile for Java 17, so they cannot switch on a sealed type. Only the modules above them get exhaustive switches. `StreamKind` has no parts, and is an enum.
- Two tests were wider than their comments. `ingest` counted a copy's feed among the sources that it might choose, and a restore took a stage named `timer` for a timer. Both now follow the kind.
- Names are still put together from public prefixes. `LayeringTest` forbids only taking them apart elsewhere.
