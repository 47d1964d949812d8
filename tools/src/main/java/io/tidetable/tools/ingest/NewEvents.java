package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.batch.StreamState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The events of an input that its stream lacks, checked and packed, and cut into batches with the state after each. */
public record NewEvents(
        EventInput input,
        Start start,
        Spool spool,
        long firstEvent,
        List<LinePlace> batchEnds,
        Fingerprint print,
        BitSet fields,
        Remarks remarks) {
    /** @throws Overtaken if the input no longer has the stream's last event where the start says */
    public static NewEvents read(EventInput input, Start start, Spool spool, Remarks remarks) throws IOException {
        Cutter cutter = new Cutter(start);
        Fingerprint print = input.read(spool, remarks, cutter).fingerprint();
        if (spool.records() > 0 && start.after().line() > 0 && !cutter.sawStart) throw new Overtaken();
        BitSet fields = spool.namedFields();
        fields.or(start.fields());
        return new NewEvents(input, start, spool, cutter.firstEvent, cutter.ends, print, fields, remarks);
    }

    /** The stream's offset once it has taken that event. */
    long offsetAfter(LinePlace event) {
        return start.offset() + event.events() - start.after().events();
    }

    StreamState stateAt(long offset, LinePlace last) {
        byte[] named = fields.get(0, FileState.MAX_FIELDS).toByteArray();
        return new FileState(offset, input.path(), firstEvent, last, print.bytes(), print.whole(), named).encode();
    }

    private static final class Cutter implements LineListener {
        private final LinePlace after;
        private final List<LinePlace> ends = new ArrayList<>();
        private boolean sawStart;
        private long firstEvent;
        private long lastLine;
        private long lastHash;
        private long hashAboveLast;
        private long recordHash;
        private long events;
        private long skipped;
        private long eventsInBatches;

        Cutter(Start start) {
            after = start.after();
            firstEvent = start.firstEvent();
        }

        @Override
        public void passedOver(long line, long hash) {
            sawStart |= line == after.line() && hash == after.hash();
            recordHash = hash;
        }

        @Override
        public void event(long line, long hash, long skippedBefore) {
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
                    lastLine, lastHash, hashAboveLast, after.events() + events, after.skipped() + skipped));
        }
    }
}
