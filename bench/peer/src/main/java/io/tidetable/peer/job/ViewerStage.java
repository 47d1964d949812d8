package io.tidetable.peer.job;

import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Side;
import io.tidetable.peer.Input;
import io.tidetable.peer.Input.Kind;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Stage 1, the ordered fold by viewer. It adds up each video's events before the second shuffle. */
final class ViewerStage extends Stage {
    private static final int TALLY_MILLIS = 200;
    private static final int EVENT_NUMBERS = 3;

    private final Map<String, long[]> tallies = new HashMap<>();
    private long watermark;

    ViewerStage(Shards shards) {
        super(shards, Side.VIEWERS);
    }

    @Override
    public void open() throws Exception {
        super.open();
        every(TALLY_MILLIS, this::emitTallies);
    }

    @Override
    public void processElement(StreamRecord<byte[]> element) throws IOException {
        byte[] input = element.getValue();
        switch (Input.kind(input)) {
            case EVENT -> save(fold(input, load()));
            case VIEWER_IMPORT -> {
                byte[] row = Row.newViewer();
                System.arraycopy(input, Input.offset(input, 0), row, Row.MODEL_AT, Row.VIDEO_AT - Row.MODEL_AT);
                save(row);
            }
            case VIEWER_FLAG -> setFlag(input);
            case VIEWER_CORRECTION -> correct(input, Row.ABUSE_SCORE);
            default -> output.collect(element);
        }
    }

    private byte[] fold(byte[] event, byte[] row) {
        if (Row.get(row, Row.FLAG) != 0) {
            Row.add(row, Row.DROPPED, 1);
            return row;
        }
        int type = (int) Input.number(event, 0);
        long watchMillis = Input.number(event, 1);
        int videoAt = Input.offset(event, EVENT_NUMBERS);
        int videoLength = event.length - videoAt;
        if (row.length < Row.VIDEO_AT + videoLength) row = Arrays.copyOf(row, Row.VIDEO_AT + videoLength);
        Row.add(row, Row.VIEWS + type, 1);
        Row.add(row, Row.WATCH_MS, watchMillis);
        Row.set(row, Row.LAST_TS, Input.number(event, 2));
        Row.set(row, Row.VIDEO_LENGTH, videoLength);
        System.arraycopy(event, videoAt, row, Row.VIDEO_AT, videoLength);
        if (type == Events.WATCH) {
            Row.add(row, Row.WATCH_AVG, Math.floorDiv(watchMillis - Row.get(row, Row.WATCH_AVG), 8));
            CRC32C crc = new CRC32C();
            crc.update(event, videoAt, videoLength);
            int element = (int) (crc.getValue() % Row.MODEL_SIZE);
            float old = Row.element(row, element);
            Row.setElement(row, element, old + ((float) watchMillis - old) / 8);
        }
        long penalty = type == Events.REPORT ? 100 : type == Events.WATCH && watchMillis < 1000 ? 10 : 0;
        Row.add(row, Row.ABUSE_SCORE, penalty - Math.floorDiv(Row.get(row, Row.ABUSE_SCORE), 16));

        String video = new String(event, videoAt, videoLength, StandardCharsets.ISO_8859_1);
        long[] tally = tallies.computeIfAbsent(video, _ -> new long[Row.WATCH_MS + 1]);
        tally[Row.VIEWS + type]++;
        tally[Row.WATCH_MS] += watchMillis;
        return row;
    }

    /** The watermark goes on only behind the tallies that it covers. */
    @Override
    public void processWatermark(Watermark mark) {
        super.processWatermark(mark);
        watermark = mark.getTimestamp();
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) {
        emitTallies();
    }

    private void emitTallies() {
        StreamRecord<byte[]> out = new StreamRecord<>(Input.NO_TAIL);
        tallies.forEach(
                (video, tally) -> output.collect(out.replace(Input.of(Kind.TALLY, video, Input.NO_TAIL, tally))));
        tallies.clear();
        output.emitWatermark(new Watermark(watermark));
    }
}
