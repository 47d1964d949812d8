package io.tidetable.consensus.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Cuts records into log entries and joins them again. Ratis sends no heartbeat while an entry is on its way, so one
 * large entry could cost the leader its term. A record counts at its last fragment, and only in the term that it was
 * proposed for.
 *
 * <pre>
 * entry: | term, 8 | record's length, 4 | offset, 4 | bytes |
 * </pre>
 */
final class Fragments {
    static final int FRAGMENT_BYTES = 256 << 10;
    private static final int HEADER_BYTES = 16;

    private @Nullable ByteBuffer partial;
    private long partialTerm;

    static List<ByteString> cut(long term, byte[] record) {
        List<ByteString> entries = new ArrayList<>();
        int offset = 0;
        do {
            int length = Math.min(FRAGMENT_BYTES, record.length - offset);
            entries.add(UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(HEADER_BYTES + length)
                    .putLong(term)
                    .putInt(record.length)
                    .putInt(offset)
                    .put(record, offset, length)
                    .array()));
            offset += length;
        } while (offset < record.length);
        return entries;
    }

    /** Takes every entry of the log in order, and returns the record that this one completes. */
    Optional<byte[]> add(LogEntryProto entry) {
        if (!entry.hasStateMachineLogEntry()) {
            if (partial != null && entry.getTerm() != partialTerm) partial = null;
            return Optional.empty();
        }
        ByteBuffer fragment = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
        long term = fragment.getLong();
        int length = fragment.getInt();
        int offset = fragment.getInt();
        ByteBuffer record = offset == 0 ? ByteBuffer.allocate(length) : partial;
        partial = null;
        if (term != entry.getTerm() || record == null || record.position() != offset || record.capacity() != length)
            return Optional.empty();
        if (!record.put(fragment).hasRemaining()) return Optional.of(record.array());
        partial = record;
        partialTerm = term;
        return Optional.empty();
    }

    /** A snapshot must not be taken within a record. */
    boolean betweenRecords() {
        return partial == null;
    }
}
