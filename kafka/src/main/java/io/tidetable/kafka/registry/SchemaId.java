package io.tidetable.kafka.registry;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/**
 * Names a value's schema. Confluent's serializers write it before the value, or into a header, which counts first.
 *
 * <pre>
 * 0 | number, 4 bytes | Protobuf's message indexes
 * 1 | GUID, 16 bytes  | Protobuf's message indexes     (only in a header)
 * </pre>
 */
public sealed interface SchemaId {
    String HEADER = "__value_schema_id";

    /** Where a registry serves the schema. */
    String path();

    record Numbered(int number) implements SchemaId {
        @Override
        public String path() {
            return "/schemas/ids/" + number;
        }

        @Override
        public String toString() {
            return Integer.toString(number);
        }
    }

    record Global(UUID guid) implements SchemaId {
        @Override
        public String path() {
            return "/schemas/guids/" + guid;
        }

        @Override
        public String toString() {
            return guid.toString();
        }
    }

    /**
     * @param restOfHeader what follows the id there, or empty if the id came before the value
     * @param body the value without the id
     */
    record Framed(SchemaId id, Optional<ByteBuffer> restOfHeader, ByteBuffer body) {
        /** A header may leave out the indexes of a file's first message, for which a zero stands. */
        ByteBuffer withMessageIndexes() {
            if (restOfHeader.isEmpty()) return body;
            ByteBuffer indexes = restOfHeader.filter(ByteBuffer::hasRemaining).orElseGet(() -> ByteBuffer.allocate(1));
            return ByteBuffer.allocate(indexes.remaining() + body.remaining())
                    .put(indexes.duplicate())
                    .put(body.duplicate())
                    .flip();
        }
    }

    /** Leaves the value's position as it is. No JSON starts with a zero. */
    static Optional<Framed> find(ByteBuffer value, Headers headers) {
        Header header = headers.lastHeader(HEADER);
        if (header != null && header.value() != null) {
            ByteBuffer rest = ByteBuffer.wrap(header.value());
            Optional<SchemaId> id = read(rest);
            if (id.isPresent()) return Optional.of(new Framed(id.get(), Optional.of(rest), value));
        }
        if (!value.hasRemaining() || value.get(value.position()) != 0) return Optional.empty();
        ByteBuffer body = value.duplicate();
        return read(body).map(id -> new Framed(id, Optional.empty(), body));
    }

    private static Optional<SchemaId> read(ByteBuffer in) {
        int form = in.hasRemaining() ? in.get() : -1;
        if (form == 0 && in.remaining() >= Integer.BYTES) return Optional.of(new Numbered(in.getInt()));
        if (form == 1 && in.remaining() >= 2 * Long.BYTES)
            return Optional.of(new Global(new UUID(in.getLong(), in.getLong())));
        return Optional.empty();
    }
}
