package io.tidetable.gateway.request;

import io.netty.channel.ChannelHandlerContext;
import io.tidetable.client.JobId;
import java.util.List;

/** A reply, ready to be written. */
@FunctionalInterface
public interface Answer {
    /** Writes without flushing, on the connection's thread. */
    void write(ChannelHandlerContext context);

    /** May be left at 0 by an answer that is always small. */
    default int sizeBytes() {
        return 0;
    }

    /** Of the rows that were fetched for it, of which it may show only a part. */
    default long fetchedBytes() {
        return sizeBytes();
    }

    /** Of an answer to several requests: the errors that some of them got. */
    default List<Failure.Kind> failedParts() {
        return List.of();
    }

    /** An answer that must not follow one of a later epoch of its job on its connection. */
    record AtEpoch(JobId job, long epoch, long fetchedBytes, Answer answer) implements Answer {
        @Override
        public void write(ChannelHandlerContext context) {
            answer.write(context);
        }

        @Override
        public int sizeBytes() {
            return answer.sizeBytes();
        }

        @Override
        public List<Failure.Kind> failedParts() {
            return answer.failedParts();
        }
    }
}
