/** Makes the dead letters of records and updates that failed. */
package io.tidetable.engine.deadletter;
