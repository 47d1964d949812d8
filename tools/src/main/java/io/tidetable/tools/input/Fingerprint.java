package io.tidetable.tools.input;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 of a file's unzipped content, and of some of its starts.
 *
 * @param starts by their length in bytes
 */
public record Fingerprint(long bytes, String whole, NavigableMap<Long, String> starts) {
    /** Hashes what is read through it. */
    static final class Taker extends InputStream {
        private final InputStream content;
        private final @Nullable NavigableSet<Long> lengths;
        private final MessageDigest digest;
        private final NavigableMap<Long, String> starts = new TreeMap<>();
        private long bytes;

        /** @param lengths those of the starts to hash, or null to hash nothing at all */
        Taker(InputStream content, @Nullable NavigableSet<Long> lengths) {
            this.content = content;
            this.lengths = lengths;
            try {
                digest = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new AssertionError("every JDK has SHA-256", e);
            }
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int most) throws IOException {
            int count = content.read(into, offset, most);
            if (count <= 0 || lengths == null) return count;
            int hashed = 0;
            for (long length : lengths.subSet(bytes, false, bytes + count, true)) {
                int end = (int) (length - bytes);
                digest.update(into, offset + hashed, end - hashed);
                starts.put(length, hashSoFar());
                hashed = end;
            }
            digest.update(into, offset + hashed, count - hashed);
            bytes += count;
            return count;
        }

        /** Of all that has been read. */
        Fingerprint result() {
            return new Fingerprint(bytes, hashSoFar(), starts);
        }

        private String hashSoFar() {
            try {
                return HexFormat.of().formatHex(((MessageDigest) digest.clone()).digest());
            } catch (CloneNotSupportedException e) {
                throw new AssertionError("the JDK's SHA-256 can be cloned", e);
            }
        }

        @Override
        public void close() throws IOException {
            content.close();
        }
    }
}
