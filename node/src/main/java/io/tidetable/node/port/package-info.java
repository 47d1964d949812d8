/** The client port: its connections, their limits, and the decoding of requests. */
package io.tidetable.node.port;
