package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidetable.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RowUpdateReaderTest {
    @Test
    void itReadsAndRefusesWhatTheCodecDoes() {
        var random = new SplittableRandom(1);
        var edits = List.of(new RowUpdate.Edit(2, true, new byte[] {7}), RowUpdate.Edit.condition(1, new byte[3]));
        int refused = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] whole = RowUpdate.CODEC.encode(new RowUpdate(1, new byte[i % 2 == 0 ? 2 : 130], false, edits));
            whole[random.nextInt(whole.length)] = (byte) random.nextInt();
            byte[] bytes = i % 5 == 0 ? Arrays.copyOf(whole, random.nextInt(whole.length)) : whole;

            String expected = outcome(() -> describe(RowUpdate.CODEC.read(Unpooled.wrappedBuffer(bytes))));
            assertThat(outcome(() -> describe(new RowUpdateReader().open(bytes))))
                    .isEqualTo(expected);
            if (expected.isEmpty()) refused++;
        }
        assertThat(refused).isBetween(4_000, 10_000);
    }

    private static String outcome(Supplier<List<Object>> reading) {
        try {
            return Arrays.deepToString(reading.get().toArray());
        } catch (MalformedException refused) {
            return "";
        }
    }

    private static List<Object> describe(RowUpdate update) {
        List<Object> parts = new ArrayList<>(List.of(update.table(), update.key(), update.delete()));
        for (RowUpdate.Edit edit : update.edits())
            parts.addAll(List.of(edit.isCondition(), edit.subject(), edit.add(), edit.value()));
        return parts;
    }

    private static List<Object> describe(RowUpdateReader in) {
        List<Object> parts = new ArrayList<>(List.of(in.table(), in.key(), in.delete()));
        while (in.nextEdit()) {
            byte[] value = Arrays.copyOfRange(in.bytes(), in.valueStart(), in.valueStart() + in.valueLength());
            parts.addAll(List.of(in.isCondition(), in.subject(), in.add(), value));
        }
        return parts;
    }
}
