package io.tidetable.peer.job;

import io.tidetable.bench.load.Side;
import io.tidetable.peer.Input;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.io.IOException;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Stage 2, the combining fold by video. */
final class VideoStage extends Stage {
    VideoStage(Shards shards) {
        super(shards, Side.VIDEOS);
    }

    @Override
    public void processElement(StreamRecord<byte[]> element) throws IOException {
        byte[] input = element.getValue();
        switch (Input.kind(input)) {
            case TALLY -> save(fold(input, load()));
            case VIDEO_IMPORT -> save(Row.newVideo());
            case VIDEO_FLAG -> setFlag(input);
            case VIDEO_CORRECTION -> correct(input, Row.VIEWS);
            default -> throw new IllegalArgumentException("a video cannot take " + Input.kind(input));
        }
    }

    private static byte[] fold(byte[] tally, byte[] row) {
        boolean blocked = Row.get(row, Row.FLAG) != 0;
        for (int counter = Row.VIEWS; counter < Row.WATCH_MS; counter++)
            Row.add(row, blocked ? Row.DROPPED : counter, Input.number(tally, counter));
        if (!blocked) Row.add(row, Row.WATCH_MS, Input.number(tally, Row.WATCH_MS));
        return row;
    }
}
