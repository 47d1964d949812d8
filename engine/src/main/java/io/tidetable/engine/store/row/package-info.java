/** How rows, their keys and their earlier versions lie in memory. */
package io.tidetable.engine.store.row;
