package io.tidetable.tools.upgrade;

import io.tidetable.wire.Reply;
import java.util.OptionalLong;

/** Up to 0.6.0, the batch time up to which dead letters had been sent again was the high bits of a stream's offset. */
public final class ReleasedResendMarks {
    private static final int OFFSET_BITS_PER_MILLI = 20;

    private ReleasedResendMarks() {}

    /** The time of the last letter that was sent. Empty for a stream that has never been used. */
    public static OptionalLong sentThroughMillis(Reply.StreamOffset stream) {
        return stream.nextOffset() == 0
                ? OptionalLong.empty()
                : OptionalLong.of((stream.nextOffset() - 1) >> OFFSET_BITS_PER_MILLI);
    }
}
