/** The tidetable command. */
package io.tidetable.cli;
