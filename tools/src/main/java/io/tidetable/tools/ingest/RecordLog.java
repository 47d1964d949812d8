package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.ingest.stream.TakenRecords;
import io.tidetable.tools.input.Spool;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The line and the hash of each of a file's records, which are numbered from 1. They lie in a temporary file. */
record RecordLog(MemorySegment entries) {
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

    /** The line, the record's hash, and the {@link RunHash} of all records up to this one. */
    private static final int WORDS = 3;

    long size() {
        return entries.byteSize() / Long.BYTES / WORDS;
    }

    long line(long record) {
        return word(record, 0);
    }

    long hash(long record) {
        return word(record, 1);
    }

    /** The {@link RunHash} of that many records, which end in the given one. */
    long hashOfRun(long last, long count) {
        return RunHash.ofEnd(word(last, 2), word(last - count, 2), count);
    }

    /** The {@link TakenRecords#sum} of the records from that one to the last. */
    long sumFrom(long first) {
        return LongStream.rangeClosed(first, size()).map(this::term).sum();
    }

    /** A line's hash is nearly linear in its last character, so plain sums would agree for lines that swap theirs. Streams remember the sum, so this never changes. */
    private long term(long record) {
        long mixed = hash(record);
        for (int round = 0; round < 2; round++) mixed = (mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L;
        return mixed ^ (mixed >>> 32);
    }

    /** The records from the first to each of those places, by the place's line. */
    Map<Long, TakenRecords> upTo(List<LinePlace> places) {
        Set<Long> lines = places.stream().map(LinePlace::line).collect(Collectors.toSet());
        Map<Long, Long> counts = new HashMap<>();
        places.forEach(place -> counts.put(place.hash(), 0L));
        Map<Long, TakenRecords> taken = new HashMap<>();
        long sum = 0;
        for (long record = 1; record <= size(); record++) {
            sum += term(record);
            Long equal = counts.computeIfPresent(hash(record), (_, count) -> count + 1);
            if (equal != null && lines.contains(line(record)))
                taken.put(line(record), new TakenRecords(record, hashOfRun(record, record), equal, sum));
        }
        return taken;
    }

    /** The hashes of those of the chosen records that stand more than once among the records from the first to the last. */
    Set<Long> repeatedAmong(LongStream chosen, long first, long last) {
        Map<Long, Long> counts = new HashMap<>();
        chosen.forEach(record -> counts.put(hash(record), 0L));
        for (long record = first; record <= last; record++)
            counts.computeIfPresent(hash(record), (_, count) -> count + 1);
        counts.values().removeIf(count -> count <= 1);
        return counts.keySet();
    }

    /** Record 0 is the place above the first, and has only zeros. */
    private long word(long record, int word) {
        return record == 0 ? 0 : entries.getAtIndex(WORD, (record - 1) * WORDS + word);
    }

    static final class Writer implements AutoCloseable {
        private final FileChannel file;
        private final DataOutputStream out;
        private long run;

        Writer() throws IOException {
            file = Spool.unnamedFile();
            out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16));
        }

        void add(long line, long hash) {
            run = RunHash.next(run, hash);
            try {
                out.writeLong(line);
                out.writeLong(hash);
                out.writeLong(run);
            } catch (IOException e) {
                throw new UncheckedIOException(Spool.unwritten(e));
            }
        }

        /** The log outlives this writer. */
        RecordLog finish() throws IOException {
            try {
                out.flush();
            } catch (IOException e) {
                throw Spool.unwritten(e);
            }
            return new RecordLog(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto()));
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
