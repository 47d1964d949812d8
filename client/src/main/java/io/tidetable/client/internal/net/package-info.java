/** Connections to nodes, the map of the cluster, and calls that are tried again until their deadline. */
package io.tidetable.client.internal.net;
