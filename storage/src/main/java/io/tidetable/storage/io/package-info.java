/** Files, checksummed frames, and the threads that read and write them. */
package io.tidetable.storage.io;
