/** The files of a backup, and how they are read and restored. */
package io.tidetable.tools.backup;
