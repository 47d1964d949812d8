/** The trace from which {@code bench/epoch-times} shows where the time of epochs goes. */
package io.tidetable.node.trace;
