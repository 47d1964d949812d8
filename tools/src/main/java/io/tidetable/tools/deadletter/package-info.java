/** Lists dead letters, and keeps track of sending them again. */
package io.tidetable.tools.deadletter;
