package io.tidetable.client.internal.update;

import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a session has seen and done (R10). Merging takes maxima and a union, so its order does not matter. It is not
 * signed: all that a forged one can do is make its own bearer's reads wait, and be refused.
 *
 * <pre>
 * Base64url of:  version (1) | cluster (8) | read (8) | stamp (8) | filter (34) | CRC32C (4)
 * </pre>
 *
 * <p>Two marks tell of syncs that are still owed. Both lie in the filter, so that every release can read the token.
 *
 * @param read the least epoch for every read
 * @param stamp the least epoch for a read of a key in the filter
 * @param filter a Bloom filter of the keys updated since {@code read}; never changed once made
 */
record Token(long read, long stamp, BitSet filter) {
    static final Token EMPTY = new Token(0, 0, new BitSet());

    private static final byte VERSION = 1;
    private static final int FILTER_BYTES = 34;
    private static final int PROBES = 3;
    private static final int BYTES = 1 + 3 * Long.BYTES + FILTER_BYTES + Integer.BYTES;
    private static final int CHARS = BYTES / 3 * 4;

    /** The filter's first bits stand for a sync as others do for a key, so a very full filter can claim one by chance. */
    private static final int SYNCED_BITS = 6;

    /** It counts only without a stamp, when the filter has no keys. */
    private static final int OWES_BIT = SYNCED_BITS;

    /** A token of that cluster, and its text. */
    private record Spelled(Token token, long cluster, String text) {}

    /** All sessions that only read have the same token during an epoch, and an HTTP port parses and prints one for each request. */
    private static volatile @Nullable Spelled lastPrinted;

    static Token ofUpdate(RowKey row, long stamp) {
        return new Token(0, stamp, bits(row));
    }

    /** @throws RefusedException if it is malformed */
    static long clusterOf(String text) {
        return checked(text).getLong();
    }

    /** Its bytes, from the cluster's id on. */
    private static ByteBuffer checked(String text) {
        if (text.length() != CHARS || !text.chars().allMatch(Token::isBase64Url))
            throw malformed("it is not " + CHARS + " characters of Base64url");
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.getInt(BYTES - Integer.BYTES) != checksum(bytes)) throw malformed("its checksum is wrong");
        if (in.get() != VERSION) throw malformed("it has version " + bytes[0] + ", not " + VERSION);
        return in;
    }

    /** @throws RefusedException if it is malformed, or from another cluster */
    static Token parse(String text, long cluster) {
        Spelled last = lastPrinted;
        if (last != null && last.cluster == cluster && last.text.equals(text)) return last.token;
        ByteBuffer in = checked(text);
        if (in.getLong() != cluster)
            throw new RefusedException(Refusal.OTHER_CLUSTER, "the session token belongs to another cluster");
        Token token = new Token(in.getLong(), in.getLong(), BitSet.valueOf(in.limit(BYTES - Integer.BYTES)));
        if (token.read < 0 || token.stamp < 0) throw malformed("it names a negative epoch");
        return token;
    }

    String print(long cluster) {
        Spelled last = lastPrinted;
        if (last != null && last.cluster == cluster && last.token.equals(this)) return last.text;
        String text = encode(cluster);
        if (stamp == 0) lastPrinted = new Spelled(this, cluster, text);
        return text;
    }

    private String encode(long cluster) {
        ByteBuffer out = ByteBuffer.allocate(BYTES)
                .put(VERSION)
                .putLong(cluster)
                .putLong(read)
                .putLong(stamp)
                .put(filter.toByteArray());
        return Base64.getUrlEncoder()
                .encodeToString(
                        out.putInt(BYTES - Integer.BYTES, checksum(out.array())).array());
    }

    Token merge(Token other) {
        BitSet union = filter;
        if (!other.filter.isEmpty()) {
            union = (BitSet) filter.clone();
            union.or(other.filter);
        }
        return new Token(Math.max(read, other.read), Math.max(stamp, other.stamp), union);
    }

    /** With that epoch read. Updates that it holds need no remembering any more. */
    Token afterReading(long epoch) {
        if (epoch <= read) return this;
        return new Token(epoch, stamp, epoch >= stamp ? EMPTY.filter : filter);
    }

    /** The same position, from which the next read in this token's job must first sync. */
    Token owingSync() {
        BitSet mark = new BitSet();
        mark.set(OWES_BIT);
        return new Token(Math.max(read, stamp), 0, mark);
    }

    boolean owesSync() {
        return stamp == 0 && filter.get(OWES_BIT);
    }

    /** Marks the token of main: its session has synced, and owes that to each job for which it has no token. */
    Token owingUnusedJobs() {
        BitSet marked = (BitSet) filter.clone();
        marked.set(0, SYNCED_BITS);
        return new Token(read, stamp, marked);
    }

    boolean owesUnusedJobs() {
        return filter.nextClearBit(0) >= SYNCED_BITS;
    }

    /** Beside a stamp the bits stay, since they may be those of keys too. */
    Token withoutMarks() {
        return stamp > 0 || filter.isEmpty() ? this : new Token(read, 0, EMPTY.filter);
    }

    long leastEpoch(RowKey row) {
        if (stamp <= read) return read;
        BitSet missing = bits(row);
        missing.andNot(filter);
        return missing.isEmpty() ? stamp : read;
    }

    private static BitSet bits(RowKey row) {
        long hash =
                Partitioning.hash(row.key(), 0, row.key().length) ^ (row.table().hashCode() * 0x9E3779B97F4A7C15L);
        BitSet bits = new BitSet(FILTER_BYTES * Byte.SIZE);
        for (int i = 0; i < PROBES; i++, hash >>>= 21) bits.set((int) (hash & 0x1FFFFF) % (FILTER_BYTES * Byte.SIZE));
        return bits;
    }

    private static boolean isBase64Url(int c) {
        return c < 0x80 && (Character.isLetterOrDigit(c) || c == '-' || c == '_');
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }

    private static RefusedException malformed(String why) {
        return RefusedException.invalid("malformed session token: " + why);
    }
}
