package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.kind.StreamKind;
import java.util.Optional;

/**
 * What a Kafka sink tells the cluster. It is the state of the sink's {@link #stream}, in {@link Catalog#LETTER_SOURCE}, which
 * every job has. The brokers alone know exactly where the sink stands, so this is always a little behind.
 *
 * @param topic the topic that the next five components are about
 * @param cursor a place in the output that the sink has reached, or empty
 * @param writtenMillis the topic has every record whose batch time is this or earlier
 * @param overdueRecords how many records are past their time, and are kept only for the sink
 * @param full whether those records have used up the sink's budget
 * @param owesBackup whether a restore has loaded records that the sink may not have written yet
 * @param startsUsed how many starts an operator has given the sink, for any topic
 */
public record SinkState(
        String topic,
        String cursor,
        long writtenMillis,
        long overdueRecords,
        boolean full,
        boolean owesBackup,
        long startsUsed) {
    public static final SinkState NONE = new SinkState("", "", 0, 0, false, false, 0);

    /** What the names of a sink's parameters start with. No source has a dash in its name. */
    public static final String PARAMETER_PREFIX = "kafka.output-";

    /** The stage of the dead letter of a record that the brokers refused. */
    public static final String STAGE = "(sink)";

    private static final String STREAM_PREFIX = StreamKind.SINK_PREFIX;

    private static final String REFUSALS_PREFIX = STREAM_PREFIX + "refused/";
    private static final StoredCodec<SinkState> CODEC = StoredCodec.of(SinkState.class);

    public static String stream(String output) {
        return STREAM_PREFIX + output;
    }

    /** The stream that carries the sink's dead letters. */
    public static String refusalStream(String output) {
        return REFUSALS_PREFIX + output;
    }

    /** The stream that counts the requests to write the sink's dead letters again. */
    public static String resendStream(String output) {
        return STREAM_PREFIX + "again/" + output;
    }

    /** The output whose {@link #refusalStream} that is, if it is one. */
    public static Optional<String> refusedOutput(String stream) {
        return stream.startsWith(REFUSALS_PREFIX)
                ? Optional.of(stream.substring(REFUSALS_PREFIX.length()))
                : Optional.empty();
    }

    /** Whether the stream is a sink's. Such a stream speaks of one cluster's outputs, and means nothing in another. */
    public static boolean isStream(String stream) {
        return StreamKind.of(stream) == StreamKind.KAFKA_SINK;
    }

    /** The topic of the output's sink, if the job names a sink for it. */
    public static Optional<String> topicOf(String output, JobSpec job) {
        String name = PARAMETER_PREFIX + output + ".topic";
        return job.parameters().stream()
                .filter(parameter -> parameter.name().equals(name))
                .map(JobSpec.Parameter::value)
                .findFirst();
    }

    /** Bytes that no sink wrote count as {@link #NONE}, so that they cannot stop the controller. */
    public static SinkState of(StreamState state) {
        try {
            return state.isEmpty() ? NONE : CODEC.decode(state.bytes());
        } catch (MalformedException e) {
            return NONE;
        }
    }

    public StreamState toStreamState() {
        return new StreamState(CODEC.encode(this));
    }

    /** This state if it is about that topic, or else that of a sink which has written nothing. */
    public SinkState about(String wanted) {
        return topic.equals(wanted) ? this : new SinkState(wanted, "", 0, 0, false, false, startsUsed);
    }

    public SinkState withStartsUsed(long used) {
        return new SinkState(topic, cursor, writtenMillis, overdueRecords, full, owesBackup, used);
    }
}
