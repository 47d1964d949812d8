/** The journal's records. An owner encodes each record once, and the copies save its bytes as they are. */
package io.tidetable.core.wal.format;
