# Imported dead letters are resent with values in the wrong fields

Found by a model testing the operator's tools.

**Showed:** cluster A makes dead letters, and a deploy declares a new source field before the old ones. The letters are exported, imported into a cluster B that was started with the new jar, and resent there. Cents 250 and items 3 are folded as cents 3 and items 0, and the letters are removed.

**Cause:** a letter holds a packed record and only its source's name. That source's layout depends on the cluster's history of deploys, and `resend`, `list` and `erase` decode by the present cluster's. Waiting records are packed in the same way.

**Fix:** an export gives each such line the `fields` that its record is packed by. `import` packs a letter anew by the names of fields and choices, and finds a retry source whatever its number.
A letter that no source can hold gets the source `foreign:NAME`, since a later deploy could give the plain name other fields. Waiting records that would be misread are refused.
Leaving out a value whose field the cluster lacks was tried and dropped: the deploy that mends the job may bring that field after the import.

**Still open:** a line without `fields`, from an earlier release's export or a backup's file, says nothing of its layout, so no fix is possible. It is read as before, with a remark. A refusal would strand the usual case, in which the layouts agree.

**Tests:** `ImportedLettersTest`, `LayoutTest`. **Cost:** those lines are longer, and an earlier release cannot import them. Letters that are imported before their job is deployed must be imported again.

**Since 0.7.0:** Backups now give the layout, and `import` refuses a line without it. See [deploys and imports](../deploys-and-imports.md).
