/** Clusters on this machine, one process a node. */
package io.tidetable.tools.cluster;
