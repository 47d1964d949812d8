package io.tidetable.tools.input;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 of a file's unzipped content, and of some of its starts.
 *
 * @param starts by their length in bytes
 * @param withinLines the lengths of those starts that end in the middle of a line
 */
public record Fingerprint(long bytes, String whole, NavigableMap<Long, String> starts, Set<Long> withinLines) {
    /** Hashes what is read through it. */
    static final class Taker extends InputStream {
        private final InputStream content;
        private final @Nullable NavigableSet<Long> lengths;
        private final MessageDigest digest;
        private final NavigableMap<Long, String> starts = new TreeMap<>();
        private final Set<Long> withinLines = new HashSet<>();

        /** The starts that end in a line's text, and after which nothing has been read. */
        private final List<Long> unended = new ArrayList<>();

        private boolean inLine;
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
                take(into, offset + hashed, offset + end);
                if (inLine) unended.add(length);
                starts.put(length, hashSoFar());
                hashed = end;
            }
            take(into, offset + hashed, offset + count);
            bytes += count;
            return count;
        }

        /** A zero byte is taken for the other half of a character in UTF-16. */
        private void take(byte[] read, int from, int to) {
            digest.update(read, from, to - from);
            int first = from;
            while (first < to && read[first] == 0) first++;
            if (first == to) return;
            if (!endsLine(read[first])) withinLines.addAll(unended);
            unended.clear();
            int last = to - 1;
            while (read[last] == 0) last--;
            inLine = !endsLine(read[last]);
        }

        private static boolean endsLine(byte unit) {
            return unit == '\n' || unit == '\r';
        }

        /** Of all that has been read. */
        Fingerprint result() {
            return new Fingerprint(bytes, hashSoFar(), starts, withinLines);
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
