package io.tidetable.consensus;

import io.tidetable.core.spi.cluster.ControlLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A machine whose state is one line per record: its text, or the size and checksum of a long one. */
public final class Lines implements ControlLog.Machine {
    /** A record that starts with this is kept whole, however long it is. */
    static final byte KEPT = '=';

    public static final String RETIRE = "retire ";

    private final List<String> lines = new ArrayList<>();

    static String line(byte[] record) {
        if (record.length < 100 || record[0] == KEPT) return new String(record, StandardCharsets.UTF_8);
        return record.length + " bytes, " + Arrays.hashCode(record);
    }

    List<String> lines() {
        return List.copyOf(lines);
    }

    @Override
    public void apply(byte[] record) {
        lines.add(line(record));
    }

    @Override
    public Set<String> retired() {
        return lines.stream()
                .filter(line -> line.startsWith(RETIRE))
                .map(line -> line.substring(RETIRE.length()))
                .collect(Collectors.toSet());
    }

    @Override
    public byte[] snapshot() {
        return String.join("\n", lines).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public Lines copy() {
        Lines copy = new Lines();
        copy.lines.addAll(lines);
        return copy;
    }

    @Override
    public void restore(byte[] snapshot) {
        lines.clear();
        new String(snapshot, StandardCharsets.UTF_8).lines().forEach(lines::add);
    }
}
