/** The commands that read and write data. */
package io.tidetable.cli.data;
