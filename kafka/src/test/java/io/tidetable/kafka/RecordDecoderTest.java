package io.tidetable.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Rejected;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class RecordDecoderTest {
    /** The one event that the value gives, without its length. The value lies inside a larger array, as fetched. */
    private static byte[] decode(FieldType type, String value) {
        var field = new Catalog.Field("x", type, 8, List.of(), Long.MIN_VALUE, true);
        var decoder = new RecordDecoder(new Schema("events", 0, List.of(field)), new FieldCensus(List.of(field)));
        EventBatch batch = decoder.batch();
        byte[] padded = ("<<" + value + ">>").getBytes(UTF_8);
        ByteBuffer bytes = value == null ? null : ByteBuffer.wrap(padded).slice(2, padded.length - 4);
        decoder.add(new ConsumerRecord<>("clicks", 3, 99, null, bytes));
        assertThat(batch.count()).isOne();
        byte[] packed = batch.toBytes();
        return Arrays.copyOfRange(
                packed, packed.length - new PackedReader(packed, 0, packed.length).length(), packed.length);
    }

    private static Rejected rejected(FieldType type, String value) {
        byte[] event = decode(type, value);
        assertThat(Rejected.isAt(event, 0, event.length)).isTrue();
        return Rejected.unpack(event, 0, event.length);
    }

    @Test
    void packsJsonAndLeavesOutUnknownFields() {
        assertThat(decode(FieldType.INTEGER, "{\"y\": [1], \"x\": 4}")).containsExactly(8);
    }

    @Test
    void aSingleBytesFieldTakesTheValueAsItIs() {
        assertThat(decode(FieldType.BYTES, "{a")).containsExactly(2, '{', 'a');
    }

    @Test
    void aBadRecordKeepsItsPlaceCauseAndBytes() {
        Rejected letter = rejected(FieldType.INTEGER, "{\"x\": ");
        assertThat(letter.cause()).startsWith("topic clicks, partition 3, offset 99: malformed JSON");
        assertThat(letter.input()).asString(UTF_8).isEqualTo("{\"x\": ");
        assertThat(rejected(FieldType.INTEGER, null).cause()).endsWith("has no value");
        assertThat(rejected(FieldType.INTEGER, "").cause()).contains("JSON object");
        assertThat(rejected(FieldType.BYTES, "z".repeat(2 << 20)).cause()).contains("at most 8 bytes");
    }
}
