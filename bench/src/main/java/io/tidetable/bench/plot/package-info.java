/** Draws a run's figures as SVG. */
package io.tidetable.bench.plot;
