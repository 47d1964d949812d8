/** Measures the process's memory, and holds it against its limits. */
package io.tidetable.node.memory;
