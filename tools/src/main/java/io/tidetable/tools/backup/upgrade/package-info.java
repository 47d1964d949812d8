/** Reads what only the backups of earlier releases hold. */
package io.tidetable.tools.backup.upgrade;
