/** Runs a load against a cluster, checks every answer, and reports the figures. */
package io.tidetable.bench;
