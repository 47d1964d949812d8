/** Messages and special events that are read and written in place, and the clock readings that they carry. */
package io.tidetable.wire.frame;
