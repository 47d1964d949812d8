# Caveats about files, backups and upgrades

A model compared these caveats with the stronger promises that a reader might expect.

| caveat | outcome |
| --- | --- |
| A part of a file, or a copy with another first line, is applied again. | [Now refused](bugs/files-part-of-file-applied-twice.md), but for small parts. |
| Standard input is applied again. | It stays. Input without a name cannot be told from new, equal events, and `--stream` names it. |
| `rewind` applies records again, and so does a producer that sends again what Kafka lost. | It stays. The first is the command's purpose, and the second makes new records at new offsets. |
| Importing a table and its derived tables counts rows twice without `--no-changes`. | It stays. One import cannot know that another will follow. |
| A backup reuses a damaged file. | [Fixed.](bugs/operator-backup-reuses-damaged-file.md) |
| Jobs are backed up at different epochs. | It stays, since jobs share no epochs. Followers are saved first, so that none is ahead of its upstream. |
| Edits and skipped lines above a file's last event are never applied. | It stays, since a fold cannot be undone. A run that could read the skipped lines now fails, and an edited file is refused until `--same-as`. |
| An old resend may get 422. | It stays. Nothing is applied twice, and a checksum of every post for ever would have no bound. The page on upgrading now says so. |
| A file's earlier batches stay applied after a late one. | It stays. Lateness depends on other senders, so no check before sending can know it. |
| A file is refused once its unended last line has grown. | It stays. Holding that line back would lose the last row of every CSV file without a final line end. `--stream` holds it back. |
| After an upgrade from 0.6.0, an unused key that carries an earlier time is refused. | It stays. 0.6.0 forgot its keys, so nothing shows that the key is unused. |

Eight promises had dropped out of the manual, although the code still keeps them. They are back. That was checked by reading the code and its tests.
