package io.tidetable.core.wal;

import io.netty.buffer.ByteBuf;
import io.tidetable.core.spi.Caller;
import java.util.Arrays;

/** Update requests as they arrived, one behind another, with their callers. It is filled, taken and used again. */
final class UpdateBatch {
    static final int CAPACITY = 256;

    private static final int FIRST_BYTES = 1024;
    /** It grows beyond this only for a request that is larger by itself, and only until it is cleared. */
    private static final int USUAL_BYTES = 64 << 10;

    private final int[] starts = new int[CAPACITY + 1];
    private final Caller[] callers = new Caller[CAPACITY];
    private final Updates.Check[] checks = new Updates.Check[CAPACITY];
    private byte[] frames = new byte[FIRST_BYTES];
    private int size;

    int size() {
        return size;
    }

    boolean hasRoomFor(int length) {
        return size == 0 || (size < CAPACITY && starts[size] + length <= USUAL_BYTES);
    }

    void add(ByteBuf in, int at, int length, Caller caller, Updates.Check check) {
        int end = starts[size] + length;
        if (end > frames.length) frames = Arrays.copyOf(frames, Math.max(end, Math.min(2 * end, USUAL_BYTES)));
        in.getBytes(at, frames, starts[size], length);
        callers[size] = caller;
        checks[size] = check;
        starts[++size] = end;
    }

    /** Moves the update to that request, and says whether the request has passed its check. */
    boolean open(int index, IncomingUpdate update) {
        update.open(frames, starts[index], starts[index + 1], callers[index]);
        return checks[index].passes(update);
    }

    void clear() {
        Arrays.fill(callers, 0, size, null);
        if (frames.length > USUAL_BYTES) frames = new byte[FIRST_BYTES];
        size = 0;
    }
}
