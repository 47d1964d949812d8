package io.tidetable.wire.frame;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Input that its sender could not pack. It is sent as a {@link KafkaEntry#REJECTED}, so that it becomes a dead letter exactly once (R5).
 *
 * <pre>
 * varint length | cause in UTF-8 | the input
 * </pre>
 */
public record Rejected(String cause, byte[] input) {
    /** @throws MalformedException if it is cut short */
    public static Rejected unpack(byte[] bytes, int from, int to) {
        var in = new PackedReader(bytes, from, to);
        int length = in.length();
        String cause = new String(bytes, in.skip(length), length, StandardCharsets.UTF_8);
        return new Rejected(cause, Arrays.copyOfRange(bytes, in.position(), to));
    }

    public byte[] toEntry() {
        return KafkaEntry.REJECTED.of(Packed.concat(Packed.sized(cause.getBytes(StandardCharsets.UTF_8)), input));
    }
}
