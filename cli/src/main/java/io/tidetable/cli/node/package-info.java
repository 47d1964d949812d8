/** The commands that start nodes and clusters. */
package io.tidetable.cli.node;
