/** Connections between nodes, which deliver in order and exactly once. */
package io.tidetable.node.link;
