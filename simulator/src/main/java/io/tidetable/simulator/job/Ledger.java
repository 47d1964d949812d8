package io.tidetable.simulator.job;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** What a client knows of {@link LedgerJob}: its numbers, and the packed form of its events and rows. */
public final class Ledger {
    public static final int DEAD_LETTERS = 0;
    public static final int ACCOUNTS = 1;
    public static final int TARGETS = 2;
    public static final int RECEIPTS = 3;
    public static final int LATELY = 4;

    /** Fields of accounts; targets have the first two. The salt comes from batch time, which no client can know. */
    public static final int CHAIN = 0;

    public static final int COUNT = 1;
    public static final int SALT = 2;
    public static final int EXTRA = 3;

    /** Of targets: a chain of the transfers in the order of their events, which a shuffle must keep. */
    public static final int TRAIL = 2;

    /** Fields of receipts. */
    public static final int EPOCH = 1;

    public static final int VERSION = 2;

    /** Amounts with a meaning. */
    public static final long CLOSES_ACCOUNT = 0;

    public static final long THROWS = 1;

    private static final int MAX_FIELDS = 4;

    /** A row's address. */
    public record Key(int table, String name) {
        public byte[] bytes() {
            return name.getBytes(StandardCharsets.UTF_8);
        }

        @Override
        public String toString() {
            return name;
        }
    }

    private Ledger() {}

    public static byte[] varint(long value) {
        byte[] bytes = new byte[Varint.varintSize(value)];
        Packed.putVarint(bytes, 0, value);
        return bytes;
    }

    /** One record of a batch, behind its length. Its time may be left out. */
    public static byte[] event(String id, Key account, Key target, long... amountAndTime) {
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        for (byte[] text : List.of(id.getBytes(StandardCharsets.UTF_8), account.bytes(), target.bytes())) {
            fields.writeBytes(varint(text.length));
            fields.writeBytes(text);
        }
        for (long number : amountAndTime) fields.writeBytes(varint(Packed.zigzag(number)));
        ByteArrayOutputStream record = new ByteArrayOutputStream();
        record.writeBytes(varint(fields.size()));
        record.writeBytes(fields.toByteArray());
        return record.toByteArray();
    }

    public static long[] blankRow() {
        return new long[MAX_FIELDS];
    }

    public static long[] row(byte[] bytes, int from, int end) {
        long[] fields = blankRow();
        PackedReader in = new PackedReader(bytes, from, end);
        for (int field = 0; in.hasMore(); field++) fields[field] = Packed.unzigzag(in.varint());
        return fields;
    }
}
