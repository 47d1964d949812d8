package io.tidetable.core.state;

/** Offsets of a stream, with the CRC32C of their packed events. The checksum is {@link #UNCHECKED} if offsets were skipped. */
public record Span(long from, long to, long checksum) {
    public static final long UNCHECKED = -1;
}
