/** Snapshots, listings and the reading of outputs. */
package io.tidetable.client.internal.scan;
