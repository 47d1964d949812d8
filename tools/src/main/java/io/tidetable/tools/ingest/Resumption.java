package io.tidetable.tools.ingest;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.ingest.stream.Skips;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.input.UnfitInputException;
import io.tidetable.tools.text.Printable;
import io.tidetable.tools.upgrade.ReleasedFiles;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds where an input goes on from a stream that does not remember the input's bytes. Such a stream was fed by another kind
 * of sender or an earlier release, or from a file that was saved another way. The stream's offset counts events, so the
 * cluster compares that many of the input's events with its own.
 *
 * <p>A deploy may have raised a bound or added a key since, so a line that is bad now may have been an event. If the input
 * has bad lines, each likely set of former rules is tried too.
 *
 * @param committed how many events the stream has
 */
public record Resumption(Tidetable client, Schema source, EventInput input, String stream, long committed) {
    private static final String ADVICE = ". Nothing was applied. If an earlier run skipped other lines or had other"
            + " options, use those, and send the skipped lines from a file of their own. If the events are the same,"
            + " go on with --assume-same. To apply the whole input, give --stream a new name.";
    private static final String UNCLEAR_OFFSET = ". Nothing was applied. --assume-same cannot tell where to go on,"
            + " since some of the first lines are bad, and an earlier run may have taken them or skipped them."
            + " Send the new lines from a file of their own.";

    /** Why the stream's events are believed to be the input's, if the cluster need not compare them. */
    public enum Trust {
        NONE,
        /** The stream is named by the input's very content. */
        SAME_CONTENT,
        /** The user says so. */
        ASSUMED
    }

    /**
     * The input's events by one set of rules.
     *
     * @param last the event at which the stream's end, or the input's last if that comes first
     * @param skipped how many bad lines were left out before the stream's events ended
     */
    private record Reading(Spool spool, long firstEvent, LinePlace last, long skipped) implements AutoCloseable {
        @Override
        public void close() throws IOException {
            spool.close();
        }
    }

    public Start find(Trust trust) throws IOException {
        Schema loosest = source.withoutRules(0, 0);
        try (Reading present = read(source, committed)) {
            if (present.skipped == 0) {
                if (trust == Trust.SAME_CONTENT) return start(present, 0);
                return trust == Trust.ASSUMED ? start(present, present.last.events()) : compare(present, ADVICE);
            }
            try (Reading loose = read(loosest, committed)) {
                if (loose.last.events() < committed && loose.skipped > 0 && !input.skipsBadLines())
                    refuseFirstBadLine(loosest);
                if (loose.last.equals(present.last) && trust == Trust.ASSUMED && input.skipsBadLines())
                    return start(present, present.last.events());
                String advice = trust == Trust.ASSUMED ? UNCLEAR_OFFSET : ADVICE;
                if (loose.last.equals(present.last)) return compare(present, advice);
                Optional<Start> stricter = byStricterRules(present, loosest);
                return stricter.isPresent() ? stricter.get() : compare(loose, advice);
            }
        }
    }

    private Optional<Start> byStricterRules(Reading present, Schema loosest) throws IOException {
        Optional<Start> found = ifItFits(present);
        if (found.isPresent()) return found;
        long boundary = new ReleasedFiles(client, source).eventsBeforePresentRules(stream);
        int first = source.firstWidth();
        for (Schema rules : List.of(source.withoutRules(first, first), source.withoutRules(first, 0), loosest)) {
            for (long count : boundary > 0 && boundary < committed ? List.of(boundary, committed) : List.of(committed))
                try (Reading former = read(rules, count)) {
                    found = ifItFits(former);
                    if (found.isPresent()) return found;
                }
        }
        return Optional.empty();
    }

    /** A reading with too few events proves nothing, since its rules may have left out the events that differ. */
    private Optional<Start> ifItFits(Reading reading) throws IOException {
        try {
            return reading.last.events() < committed ? Optional.empty() : Optional.of(compare(reading, ADVICE));
        } catch (UnfitInputException differs) {
            return Optional.empty();
        }
    }

    private Start compare(Reading reading, String advice) throws IOException {
        try {
            reading.spool.compareEvents(client, stream, committed);
            return start(reading, 0);
        } catch (ConflictException e) {
            throw refusal("holds other events", advice, e);
        } catch (OverlapException e) {
            if (e.differs()) throw refusal("holds other events", advice, e);
            // Early releases kept no checksum of a whole stream. The count alone is safe if no line was left out.
            long events = reading.spool.records();
            if (events == committed || (events > committed && reading.skipped == 0))
                return start(reading, e.to() - e.from());
            throw refusal("may hold other events", advice, e);
        }
    }

    private Start start(Reading reading, long uncompared) {
        BitSet fields = reading.spool.namedFields();
        Start start = new Start(stream, committed, reading.last, reading.firstEvent, fields, uncompared, Skips.NONE);
        return reading.last.events() < committed ? start.pastAll(reading.last.events()) : start;
    }

    /** Reads that many events by those rules. If the stream has more, the others are read by the present rules. */
    private Reading read(Schema rules, long count) throws IOException {
        Reading first = read(new Spool(rules), LinePlace.START, count);
        if (count == committed || first.last.events() < count) return first;
        try (first) {
            Spool both = new Spool(source);
            EventBatch batch = new EventBatch(source);
            first.spool.forEach(count, (bytes, from, length) -> {
                batch.addPacked(bytes, from, length);
                if (batch.sizeBytes() < Spool.BATCH_BYTES) return;
                both.add(batch);
                batch.clear();
            });
            both.add(batch);
            Reading rest = read(both, first.last, committed);
            return new Reading(both, first.firstEvent, rest.last, rest.skipped);
        }
    }

    private Reading read(Spool spool, LinePlace after, long count) throws IOException {
        var counter = new LineListener() {
            long firstEvent;
            long hashAbove;
            LinePlace last = after;

            @Override
            public void passedOver(long line, long hash) {
                hashAbove = hash;
            }

            @Override
            public void event(long line, long hash, long skippedBefore) {
                if (last.events() == 0) firstEvent = hash;
                if (last.events() < count)
                    last = new LinePlace(line, hash, hashAbove, last.events() + 1, after.skipped() + skippedBefore);
                hashAbove = hash;
            }
        };
        Remarks remarks = Remarks.silent(after.line());
        input.read(spool, remarks, counter);
        long skipped = counter.last.events() < count ? after.skipped() + remarks.skipped() : counter.last.skipped();
        return new Reading(spool, counter.firstEvent, counter.last, skipped);
    }

    private void refuseFirstBadLine(Schema rules) throws IOException {
        try (Spool spool = new Spool(rules)) {
            input.read(spool, new Remarks(_ -> {}, false), LineListener.NONE);
        }
    }

    private IOException refusal(String problem, String advice, Exception cause) {
        return new UnfitInputException(
                Printable.printable("stream '" + stream + "' " + problem + " (its next offset is " + committed + "): "
                                + cause.getMessage())
                        + advice,
                cause);
    }
}
