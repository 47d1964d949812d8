/** Netty's transports, addresses and the pacing of network threads, for a node's own ports and for its gateway. */
package io.tidetable.net.transport;
