/** Memory off the heap, and the primitives that read, write and hash it. */
package io.tidetable.engine.memory;
