/** A node's HTTP and Redis ports, which serve as clients of the cluster. */
package io.tidetable.gateway;
