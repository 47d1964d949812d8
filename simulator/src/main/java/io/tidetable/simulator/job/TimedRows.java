package io.tidetable.simulator.job;

import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a scan found of {@link Alarms}. The model knows neither clock, so these rows are judged against each other. */
public final class TimedRows {
    public final Map<String, long[]> alarms = new LinkedHashMap<>();
    public final Map<String, long[]> rings = new LinkedHashMap<>();
    public final Map<String, long[]> diaries = new LinkedHashMap<>();
    public long eventTime;

    /** After an outage it does, and until then it ticks in every epoch. */
    public boolean clockAwaitsInput;

    public long lateRecords;
    public long heldRecords;
    public long earliestHeld = Long.MAX_VALUE;

    /** Takes a packed row, and returns true, if it belongs here. */
    public boolean take(Ledger.Key key, byte[] bytes, int from, int end) {
        PackedReader in = new PackedReader(bytes, from, end);
        switch (key.table()) {
            case Alarms.ALARMS -> alarms.put(key.name(), Ledger.row(bytes, from, end));
            case Alarms.RINGS -> rings.put(key.name(), Ledger.row(bytes, from, end));
            case Alarms.DIARIES -> diaries.put(key.name(), Ledger.row(bytes, from, end));
            case Alarms.CLOCK -> takeClock(bytes, in);
            case Alarms.HELD -> takeHeld(bytes, in);
            case Ledger.LATELY -> {}
            case Ledger.DEAD_LETTERS -> {
                if (!new String(bytes, from, end - from, StandardCharsets.UTF_8).contains("is late")) return false;
                lateRecords++;
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void takeClock(byte[] bytes, PackedReader in) {
        eventTime = Packed.unzigzag(in.varint());
        if (in.hasMore()) in.varint();
        int length = in.hasMore() ? in.length() : 0;
        ByteBuffer streams = ByteBuffer.wrap(bytes, in.skip(length), length);
        clockAwaitsInput = length > 0 && streams.getLong() == SourceWatermark.OUTAGE_STREAM;
    }

    private void takeHeld(byte[] bytes, PackedReader in) {
        in.varint();
        int length = in.length();
        for (ByteBuffer records = ByteBuffer.wrap(bytes, in.skip(length), length);
                records.hasRemaining();
                heldRecords++) {
            earliestHeld = Math.min(earliestHeld, records.getLong());
            int fieldBytes = records.getInt();
            records.position(records.position() + fieldBytes);
        }
    }
}
