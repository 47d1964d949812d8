package io.tidetable.peer.job;

import io.tidetable.bench.load.Side;
import io.tidetable.peer.Input;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.io.IOException;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;

/** What both stages do: keep a row for each key in Flink's state, and have the changed ones written to Valkey. */
@SuppressWarnings("NullAway.Init") // Flink ships an operator to its task, and then calls open.
abstract class Stage extends AbstractStreamOperator<byte[]> implements OneInputStreamOperator<byte[], byte[]> {
    private static final int TICK_MILLIS = 5;

    private final Shards shards;
    private final Side side;
    private transient ValueState<byte[]> state;
    private transient WriteBehind writes;

    Stage(Shards shards, Side side) {
        this.shards = shards;
        this.side = side;
    }

    @Override
    public void open() throws Exception {
        super.open();
        state = getRuntimeContext()
                .getState(new ValueStateDescriptor<>(
                        side.table(), PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO));
        writes = new WriteBehind(shards, getRuntimeContext().getTaskInfo().getIndexOfThisSubtask(), side);
        every(TICK_MILLIS, writes::writeDue);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A timer that throws fails the task.
    final void every(int millis, Runnable work) {
        getProcessingTimeService().scheduleWithFixedDelay(_ -> work.run(), millis, millis);
    }

    final byte[] load() throws IOException {
        byte[] row = state.value();
        return row != null ? row : side == Side.VIEWERS ? Row.newViewer() : Row.newVideo();
    }

    final void save(byte[] row) throws IOException {
        state.update(row);
        writes.changed((String) getCurrentKey(), row);
    }

    final void setFlag(byte[] input) throws IOException {
        byte[] row = load();
        if (Row.get(row, Row.FLAG) == Input.number(input, 0)) return;
        Row.set(row, Row.FLAG, Input.number(input, 0));
        save(row);
    }

    final void correct(byte[] input, int field) throws IOException {
        byte[] row = load();
        Row.add(row, field, Input.number(input, 0));
        save(row);
    }

    @Override
    public void processWatermark(Watermark mark) {
        writes.reached(mark.getTimestamp());
    }

    @Override
    public void close() throws Exception {
        writes.close();
        super.close();
    }
}
