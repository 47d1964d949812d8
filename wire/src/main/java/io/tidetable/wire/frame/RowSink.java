package io.tidetable.wire.frame;

/** Takes the answers to some {@link AskedReads}, in their order, in the form in which they will be sent. */
public sealed interface RowSink permits RowFrames, RowList {
    /** Says what the next answers have in common. */
    void begin(long epoch, boolean stale, int catalogVersion);

    /** Adds an answer, whose last {@code rowBytes} the caller then fills with the row. Returns false if it is not taken. */
    boolean add(long id, boolean found, int rowBytes);

    byte[] bytes();

    /** Where the last answer ends. */
    int end();
}
