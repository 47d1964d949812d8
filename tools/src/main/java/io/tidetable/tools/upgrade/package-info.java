/** Reads what the commands of earlier releases left in a cluster. Nothing here writes in those forms. */
package io.tidetable.tools.upgrade;
