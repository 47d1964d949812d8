/** The commands that put a cluster under load. */
package io.tidetable.cli.bench;
