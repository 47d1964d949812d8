/** All that the Java clients of earlier releases need. Behind the client port, every client looks like a current one. */
package io.tidetable.node.port.released;
