package io.tidetable.core.message;

import io.tidetable.wire.Packed;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;

/** Writes numbers for a {@link PackedReader}. */
final class Varints {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final byte[] scratch = new byte[Varint.varintSize(-1)];

    Varints add(long value) {
        out.write(scratch, 0, Packed.putVarint(scratch, 0, value));
        return this;
    }

    Varints add(byte[] bytes) {
        add(bytes.length).out.writeBytes(bytes);
        return this;
    }

    byte[] toBytes() {
        return out.toByteArray();
    }
}
