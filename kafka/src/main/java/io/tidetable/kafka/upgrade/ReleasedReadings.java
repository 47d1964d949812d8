package io.tidetable.kafka.upgrade;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.StreamStates;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;

/**
 * Converts one topic's streams of release 0.6.0 and earlier. Any node may do so, and at the same time as others. The calls block.
 *
 * <pre>
 * PREFIX READING              offset 1 once the reading had started, and 2 once it had ended. It is given a state.
 * PREFIX READING#3:KIND       the {@link ReleasedMarks} of partition 3. They are closed once no partition needs them.
 * PREFIX ID#name:HASH         for a name that the prefix cuts short: the hash of the whole name. It is closed with them.
 * </pre>
 *
 * @param streams all whose names start with the prefix, by name
 */
public record ReleasedReadings(
        Tidetable cluster, Schema source, String prefix, Map<String, Reply.StreamOffset> streams) {
    private static final long STARTED = 1;
    private static final String NAME_TAG = "#name:";

    /**
     * Gives a state to each reading of the topic that has none.
     *
     * @throws IllegalStateException if another node has changed one meanwhile, so that the streams must be listed again
     */
    public void giveStates(String topic, StreamState started, StreamState ended)
            throws ExecutionException, InterruptedException {
        byte[] name = topic.getBytes(StandardCharsets.UTF_8);
        String ownTag = NAME_TAG + Long.toHexString(Partitioning.hash(name, 0, name.length));
        List<String> others = streams.keySet().stream()
                .filter(stream -> stream.contains(NAME_TAG) && !stream.endsWith(ownTag))
                .map(stream -> stream.substring(0, stream.indexOf(NAME_TAG)))
                .toList();
        for (Reply.StreamOffset reading : readings()) {
            if (!reading.state().isEmpty() || others.stream().anyMatch(reading.stream()::startsWith)) continue;
            StreamState state = reading.nextOffset() == STARTED ? started : ended;
            if (!StreamStates.replace(cluster, reading, state, new EventBatch(source))
                    .get())
                throw new IllegalStateException("stream " + reading.stream() + " changed while it was converted");
        }
    }

    /**
     * Closes the streams that were used as registers, for each reading that no longer needs them.
     *
     * @return whether none is left
     */
    public boolean closeRegisters(Predicate<Reply.StreamOffset> isUnderWay)
            throws ExecutionException, InterruptedException {
        boolean done = true;
        for (Reply.StreamOffset reading : readings()) {
            String start = reading.stream() + "#";
            List<String> registers = streams.keySet().stream()
                    .filter(stream -> stream.startsWith(start) && !stream.endsWith(Request.Produce.ANY_ENDING))
                    .toList();
            if (registers.isEmpty() || reading.state().isEmpty()) continue;
            if (isUnderWay.test(reading) && registers.stream().anyMatch(this::isNeeded)) done = false;
            else
                cluster.send(start + Request.Produce.ANY_ENDING, 0, Request.Produce.CLOSED, new EventBatch(source))
                        .get();
        }
        return done;
    }

    private boolean isNeeded(String register) {
        if (register.contains(NAME_TAG)) return false;
        Reply.StreamOffset partition =
                streams.get(register.substring(0, register.lastIndexOf(':')).replace('#', ':'));
        return partition != null && partition.state().isEmpty();
    }

    private List<Reply.StreamOffset> readings() {
        return streams.values().stream()
                .filter(at -> at.stream().substring(prefix.length()).matches("[^:#*]+")
                        && at.nextOffset() != Request.Produce.CLOSED)
                .toList();
    }
}
