/** The files of a backup, and how they are restored. */
package io.tidetable.tools.backup;
