/** What the protocol needs from a disk: the journal, the store of history chunks, and the scrub. */
package io.tidetable.core.spi.storage;
