package io.tidetable.client.internal.produce;

import io.tidetable.client.Producer;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.function.Consumer;

/** Turns the overlapping marks of many replies into one account, in order, of which epoch took which offsets. */
final class CommitRangeReporter {
    private final Consumer<Reply.Mark> listener;
    private long reported;

    CommitRangeReporter(long firstOffset, Consumer<Reply.Mark> listener) {
        this.reported = firstOffset;
        this.listener = listener;
    }

    /**
     * @param committedTo the end of the batch that this reply is for
     * @param sentTo the end of what this producer has sent; the stream may go further
     */
    void onCommitted(List<Reply.Mark> marks, long committedTo, long sentTo) {
        for (Reply.Mark mark : marks) {
            report(Producer.FORGOTTEN_EPOCH, Math.min(mark.from(), sentTo));
            report(mark.epoch(), Math.min(mark.to(), sentTo));
        }
        report(Producer.FORGOTTEN_EPOCH, committedTo);
    }

    private void report(long epoch, long to) {
        if (to <= reported) return;
        Reply.Mark mark = new Reply.Mark(epoch, reported, to);
        reported = to;
        listener.accept(mark);
    }
}
