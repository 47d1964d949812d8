/** The promises, each as a class that watches a run. */
package io.tidetable.simulator.check;
