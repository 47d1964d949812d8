/** The way that blocks of records take between owners, and where they wait for their stage. */
package io.tidetable.core.shuffle;
