/** Accepts connections, runs their requests side by side, and writes the answers in order. */
package io.tidetable.gateway.pipeline;
