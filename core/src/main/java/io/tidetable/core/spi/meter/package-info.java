/** What a node measures outside the protocol, for the status. */
package io.tidetable.core.spi.meter;
