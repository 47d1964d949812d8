/** Runs a job in a unit test, on the real engine and with no cluster. */
package io.tidetable.testkit;
