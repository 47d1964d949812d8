/** Fires timers, and folds waiting records once the watermark has reached them. */
package io.tidetable.engine.time;
