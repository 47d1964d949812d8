package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.codec.Varint;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** What works a word at a time, against its plain twin, with any bytes after the value. */
class OffHeapFormsTest {
    private final Buffer buffer = new Buffer();
    private final Buffer other = new Buffer();

    @Property
    void aKeyHashesAsInPartitioning(@ForAll @Size(40) byte[] bytes, @ForAll @IntRange(max = 24) int length) {
        assertThat(KeyHash.of(buffer.fill(bytes, 0, bytes.length), length))
                .isEqualTo(Partitioning.hash(bytes, 0, length));
    }

    @Property
    void aVarintIsThatOfPacked(@ForAll long bits, @ForAll @IntRange(max = 63) int shift) {
        long value = bits >>> shift;
        byte[] expected = new byte[Varint.varintSize(value)];
        Packed.putVarint(expected, 0, value);
        buffer.truncate(0);
        buffer.addSmall(value);
        assertThat(buffer.toArray()).isEqualTo(expected);

        buffer.addLong(bits);
        assertThat(Varints.getSmall(buffer.start())).isEqualTo(value);
        assertThat(Varints.afterSmall(buffer.start())).isEqualTo(buffer.start() + expected.length);
    }

    @Property
    void aCopyIsExactAndEqualUpToItsFirstDifference(
            @ForAll @Size(80) byte[] bytes,
            @ForAll @IntRange(min = 1, max = 70) int length,
            @ForAll @IntRange(max = 79) int flipped) {
        long from = buffer.fill(bytes, 0, bytes.length);
        long to = other.fill(new byte[bytes.length], 0, bytes.length);
        Memory.copyShort(from, to, length);
        assertThat(other.toArray()).isEqualTo(Arrays.copyOf(Arrays.copyOf(bytes, length), bytes.length));

        Memory.putByte(to + flipped, (byte) ~bytes[flipped]);
        assertThat(Memory.equal(from, to, length)).isEqualTo(flipped >= length);
    }
}
