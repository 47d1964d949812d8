/** What a node measures outside the protocol, for the status and for traces. */
package io.tidetable.core.spi.meter;
