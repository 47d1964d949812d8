# Restoring the catalog

`restore` deployed the backup's job on top of whatever the new cluster ran. A catalog only grows, so the example job's fields appeared in tables of
the same name, a field of another type stopped the restore, and what only a rolled-back job had was refused or dropped.

A backup now holds its catalog, and one admin request installs it with the job. Older backups already had each table's fields, in its import source.

The first idea was to replace the catalog outright, since the cluster is empty. But the controller cannot know that: an update may be logged and not
yet applied, and any client may hold the old map. Both name tables by number, so a write would land in another table, or fail in every replay.
The cluster's own tables therefore keep their numbers under the names `replaced:…`, and the backup's are appended. A table with the same name and
fields stays where it is, which also makes the request safe to repeat. The cost is a few empty tables that a Java client can see in the catalog.
