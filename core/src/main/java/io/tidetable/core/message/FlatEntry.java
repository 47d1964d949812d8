package io.tidetable.core.message;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.Varint;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Reads and writes an encoded {@link LogEntry} of the current format in place, and is moved from one to the next.
 *
 * <pre>
 * partition:4 | position:8 | stamp:8 | high:8 | low:8 | expires:8 | length | account | length | body | kind of id:1
 * </pre>
 */
public final class FlatEntry {
    private static final List<LogEntry.IdKind> KINDS = List.of(LogEntry.IdKind.values());

    private static final int POSITION = Integer.BYTES;
    private static final int STAMP = POSITION + Long.BYTES;
    private static final int HIGH = STAMP + Long.BYTES;
    private static final int LOW = HIGH + Long.BYTES;
    private static final int EXPIRES = LOW + Long.BYTES;
    private static final int ACCOUNT = EXPIRES + Long.BYTES;

    private byte[] bytes = {};
    private int start;
    private int accountStart;
    private int accountEnd;
    private int bodyStart;
    private int bodyEnd;

    public static int size(int accountBytes, int bodyBytes) {
        return ACCOUNT + Varint.varintSize(accountBytes) + accountBytes + Varint.varintSize(bodyBytes) + bodyBytes + 1;
    }

    public FlatEntry open(byte[] entries, int at) {
        bytes = entries;
        start = at;
        var in = new PackedReader(entries, at + ACCOUNT, entries.length);
        accountStart = in.skip(in.length());
        accountEnd = in.position();
        bodyStart = in.skip(in.length());
        bodyEnd = in.skip(1);
        return this;
    }

    /** Starts a new entry there. {@link #setPlace} and {@link #setId} complete it. */
    public void create(byte[] entries, int at, byte[] account, byte[] source, int bodyFrom, int bodyLength) {
        bytes = entries;
        start = at;
        accountStart = Packed.putVarint(entries, at + ACCOUNT, account.length);
        accountEnd = accountStart + account.length;
        System.arraycopy(account, 0, entries, accountStart, account.length);
        bodyStart = Packed.putVarint(entries, accountEnd, bodyLength);
        bodyEnd = bodyStart + bodyLength;
        System.arraycopy(source, bodyFrom, entries, bodyStart, bodyLength);
    }

    public void setPlace(int partition, long position, long stamp) {
        BigEndian.INTS.set(bytes, start, partition);
        BigEndian.LONGS.set(bytes, start + POSITION, position);
        BigEndian.LONGS.set(bytes, start + STAMP, stamp);
    }

    public void setId(long high, long low, long life, LogEntry.IdKind kind) {
        BigEndian.LONGS.set(bytes, start + HIGH, high);
        BigEndian.LONGS.set(bytes, start + LOW, low);
        BigEndian.LONGS.set(bytes, start + EXPIRES, life);
        bytes[bodyEnd] = (byte) kind.ordinal();
    }

    public int length() {
        return end() - start;
    }

    /** Returns the offset after the copy. */
    public int copyTo(byte[] target, int offset) {
        System.arraycopy(bytes, start, target, offset, length());
        return offset + length();
    }

    public int end() {
        return bodyEnd + 1;
    }

    public int partition() {
        return (int) BigEndian.INTS.get(bytes, start);
    }

    public long position() {
        return longAt(POSITION);
    }

    public long stamp() {
        return longAt(STAMP);
    }

    public long requestHigh() {
        return longAt(HIGH);
    }

    public long requestLow() {
        return longAt(LOW);
    }

    public long expires() {
        return IdLife.expires(life(), stamp());
    }

    /** As an {@link IdLife}. */
    public long life() {
        return longAt(EXPIRES);
    }

    public LogEntry.IdKind idKind() {
        return KINDS.get(bytes[bodyEnd]);
    }

    /** Moves the reader to this entry's update. */
    public RowUpdateReader body(RowUpdateReader reader) {
        return reader.open(bytes, bodyStart, bodyEnd);
    }

    public int bodyLength() {
        return bodyEnd - bodyStart;
    }

    private byte[] copyOfBody() {
        return Arrays.copyOfRange(bytes, bodyStart, bodyEnd);
    }

    public boolean hasBody(byte[] other, int from, int to) {
        return Arrays.equals(bytes, bodyStart, bodyEnd, other, from, to);
    }

    public String account() {
        return new String(bytes, accountStart, accountEnd - accountStart, StandardCharsets.UTF_8);
    }

    public LogEntry decode() {
        return new LogEntry(
                partition(),
                position(),
                stamp(),
                requestHigh(),
                requestLow(),
                life(),
                account(),
                copyOfBody(),
                idKind());
    }

    private long longAt(int offset) {
        return (long) BigEndian.LONGS.get(bytes, start + offset);
    }
}
