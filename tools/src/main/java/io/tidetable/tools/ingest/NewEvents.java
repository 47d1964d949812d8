package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.ingest.stream.Passage;
import io.tidetable.tools.ingest.stream.Skips;
import io.tidetable.tools.ingest.stream.TakenRecords;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The events of an input that its stream lacks, checked and packed, and cut into batches with the state after each. */
public record NewEvents(
        EventInput input,
        Start start,
        Spool spool,
        long firstEvent,
        List<LinePlace> batchEnds,
        Fingerprint print,
        BitSet fields,
        Remarks remarks,
        RecordLog records,
        Map<Long, TakenRecords> takenByLine,
        Passages passages) {
    /** @throws Overtaken if the input no longer has the stream's last event where the start says */
    public static NewEvents read(EventInput input, Start start, Spool spool, Remarks remarks) throws IOException {
        try (var log = new RecordLog.Writer()) {
            Cutter cutter = new Cutter(start, log);
            Fingerprint print = input.read(spool, remarks, cutter).fingerprint();
            if (spool.records() > 0 && start.after().line() > 0 && !cutter.sawStart) throw new Overtaken();
            BitSet fields = spool.namedFields();
            fields.or(start.fields());
            RecordLog records = log.finish();
            var places = Stream.concat(Stream.of(start.after()), cutter.ends.stream())
                    .toList();
            Map<Long, TakenRecords> taken = records.upTo(places);
            List<Long> lengths =
                    taken.values().stream().map(TakenRecords::records).toList();
            return new NewEvents(
                    input,
                    start,
                    spool,
                    cutter.firstEvent,
                    cutter.ends,
                    print,
                    fields,
                    remarks,
                    records,
                    taken,
                    Passages.of(records, opening(start, lengths), lengths));
        }
    }

    /** A copy that was made after the file's first run has no more records than that run took. */
    private static long opening(Start start, List<Long> lengths) {
        Stream<Long> earlier =
                start.passages().stream().filter(Passage::opensFile).map(Passage::records);
        return Stream.concat(earlier, lengths.stream())
                .filter(length -> length > 1)
                .reduce((long) Passages.RECORDS, Math::min);
    }

    /** The same lines, for another stream that has none of them. */
    public NewEvents from(Start other) {
        return new NewEvents(
                input, other, spool, firstEvent, batchEnds, print, fields, remarks, records, takenByLine, passages);
    }

    /** The stream's offset once it has taken that event. */
    long offsetAfter(LinePlace event) {
        return start.offset() + event.events() - start.after().events();
    }

    FileState stateAt(long offset, LinePlace last) {
        byte[] named = fields.get(0, FileState.MAX_FIELDS).toByteArray();
        TakenRecords taken = takenByLine.getOrDefault(last.line(), TakenRecords.UNKNOWN);
        return new FileState(
                offset,
                input.path(),
                firstEvent,
                last,
                print.bytes(),
                print.whole(),
                named,
                taken,
                skipsBelow(last),
                passages.upTo(taken.records()));
    }

    /** Only the run's last state covers the lines below its event. */
    private Skips skipsBelow(LinePlace last) {
        boolean endsRun = batchEnds.isEmpty() || last.equals(batchEnds.getLast());
        long lastSkipped = Math.max(start.skips().lastLine(), remarks.lastSkipped());
        long settled = start.skips().settled();
        return endsRun && lastSkipped > last.line()
                ? new Skips(
                        start.skipped() + remarks.skipped() - last.skipped(),
                        lastSkipped,
                        remarks.heldBackFrom() == 0,
                        settled)
                : Skips.NONE.settling(settled);
    }

    private static final class Cutter implements LineListener {
        private final LinePlace after;
        private final List<LinePlace> ends = new ArrayList<>();
        private final RecordLog.Writer log;
        private final long skippedEarlier;
        private boolean sawStart;
        private long firstEvent;
        private long lastLine;
        private long lastHash;
        private long hashAboveLast;
        private long recordHash;
        private long events;
        private long skipped;
        private long eventsInBatches;

        Cutter(Start start, RecordLog.Writer log) {
            this.log = log;
            skippedEarlier = start.skipped();
            after = start.after();
            firstEvent = start.firstEvent();
        }

        @Override
        public void passedOver(long line, long hash) {
            log.add(line, hash);
            sawStart |= line == after.line() && hash == after.hash();
            recordHash = hash;
        }

        @Override
        public void event(long line, long hash, long skippedBefore) {
            log.add(line, hash);
            if (after.events() + events++ == 0) firstEvent = hash;
            lastLine = line;
            lastHash = hash;
            hashAboveLast = recordHash;
            recordHash = hash;
            skipped = skippedBefore;
        }

        @Override
        public void batchEnded() {
            if (events == eventsInBatches) return;
            eventsInBatches = events;
            ends.add(new LinePlace(
                    lastLine, lastHash, hashAboveLast, after.events() + events, skippedEarlier + skipped));
        }
    }
}
