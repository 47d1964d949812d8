/** The control port, and calls to other nodes' control ports. */
package io.tidetable.consensus.net;
