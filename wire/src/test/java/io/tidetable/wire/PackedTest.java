package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class PackedTest {
    @Property(seed = "1")
    void numbersComeBackAndTakeTheStatedSize(@ForAll long value) {
        byte[] bytes = new byte[10];
        int end = Packed.putVarint(bytes, 0, Packed.zigzag(value));

        assertThat(end).isEqualTo(Varint.varintSize(Packed.zigzag(value)));
        assertThat(Packed.unzigzag(new PackedReader(bytes, 0, end).varint())).isEqualTo(value);
        assertThatThrownBy(() -> new PackedReader(bytes, 0, end - 1).varint()).isInstanceOf(MalformedException.class);
    }

    @Property(seed = "2")
    void aBatchHoldsJustItsRecords(@ForAll @Size(max = 8) List<@Size(max = 300) byte[]> records) {
        byte[] batch = batchOf(records);

        assertThat(Packed.skipRecords(batch, 0, records.size())).isEqualTo(batch.length);
        assertThatThrownBy(() -> Packed.skipRecords(batch, 0, records.size() + 1L))
                .isInstanceOf(MalformedException.class);
    }

    @Property(seed = "3", tries = 5000)
    void aDamagedBatchNeverLeadsOutsideItsBytes(
            @ForAll @Size(max = 8) List<@Size(max = 12) byte[]> records, @ForAll long seed) {
        byte[] batch = Samples.damage(batchOf(records), seed);
        int end;
        try {
            end = Packed.skipRecords(batch, 0, records.size());
        } catch (MalformedException expected) {
            return;
        }
        assertThat(end).isBetween(records.size(), batch.length);
    }

    private static byte[] batchOf(List<byte[]> records) {
        ByteArrayOutputStream batch = new ByteArrayOutputStream();
        byte[] length = new byte[10];
        for (byte[] record : records) {
            batch.write(length, 0, Packed.putVarint(length, 0, record.length));
            batch.writeBytes(record);
        }
        return batch.toByteArray();
    }
}
