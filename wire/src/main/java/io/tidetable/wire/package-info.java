/**
 * What clients and nodes say to one another: messages, schemas, limits, and the packed form of events and rows. The
 * Java client's public calls take and return many of these types.
 */
package io.tidetable.wire;
