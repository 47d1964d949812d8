/** The control log, on embedded Apache Ratis. */
package io.tidetable.consensus;
