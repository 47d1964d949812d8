/** What the protocol needs in order to work with others: peers, traffic classes and the control log. */
package io.tidetable.core.spi.cluster;
