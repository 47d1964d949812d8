package io.tidetable.wire.codec;

/** What the codec and the packed form share about numbers of seven bits a byte. */
public final class Varint {

    private Varint() {}

    public static int varintSize(long value) {
        return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }
}
