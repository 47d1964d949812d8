package io.tidetable.simulator.time;

import io.tidetable.core.spi.cluster.Peer;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Messages as one short line each. */
public final class Show {
    private static final int MAX_ITEMS = 16;
    private static final int MAX_BYTES = 12;

    private Show() {}

    public static String of(@Nullable Object value) {
        return switch (value) {
            case byte[] bytes ->
                bytes.length > MAX_BYTES
                        ? bytes.length + "B"
                        : "x" + HexFormat.of().formatHex(bytes);
            case List<?> list ->
                list.stream()
                        .limit(MAX_ITEMS)
                        .map(Show::of)
                        .collect(Collectors.joining(" ", "[", list.size() > MAX_ITEMS ? " ...]" : "]"));
            case Peer peer -> peer.toString();
            case Record record ->
                Arrays.stream(record.getClass().getRecordComponents())
                        .map(part -> part.getName() + "=" + of(valueOf(part, record)))
                        .collect(Collectors.joining(" ", record.getClass().getSimpleName() + "(", ")"));
            case null, default -> String.valueOf(value);
        };
    }

    private static @Nullable Object valueOf(RecordComponent part, Record record) {
        try {
            var accessor = part.getAccessor();
            accessor.setAccessible(true);
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read " + part, e);
        }
    }
}
