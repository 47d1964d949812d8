/** What a node is told at start, and the limits and timings of the protocol. */
package io.tidetable.core.config;
