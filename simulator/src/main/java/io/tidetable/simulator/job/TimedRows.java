package io.tidetable.simulator.job;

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
            case Alarms.CLOCK -> eventTime = Packed.unzigzag(in.varint());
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
