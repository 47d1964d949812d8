package io.tidetable.storage.io;

import java.util.List;

/**
 * A checksummed record in a file. It starts on a multiple of 8, and its numbers are big-endian.
 *
 * <pre>
 * marker:8 | length:4 | sections:4 | size:4 head | (size:4 section)... | CRC32C of all before:4
 * </pre>
 *
 * The marker is a secret of the disk and the file sequence. So what an earlier use left in a recycled file is no
 * frame, users' bytes cannot pose as one, and after damage the next marker finds the next frame.
 *
 * @param length with the padding after it
 * @param payloadBytes the sizes of the sections, added up
 * @param sections empty if the frame was only verified
 */
public record Frame(long offset, int length, byte[] head, int payloadBytes, List<byte[]> sections) {
    public static final int ALIGNMENT = 8;
    public static final int FIXED_BYTES = 24;

    public static long roundUp(long bytes, int powerOfTwo) {
        return (bytes + powerOfTwo - 1) & -powerOfTwo;
    }
}
