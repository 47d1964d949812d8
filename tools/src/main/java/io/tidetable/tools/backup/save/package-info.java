/** Takes a backup, and deletes the backups and files that a place no longer needs. */
package io.tidetable.tools.backup.save;
