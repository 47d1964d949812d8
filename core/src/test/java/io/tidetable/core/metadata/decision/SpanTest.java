package io.tidetable.core.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class SpanTest {
    @Test
    void twoSpansJoinToTheChecksumOfAllTheirBytes() {
        Random random = new Random(1);
        for (int bits = 1; bits <= 22; bits++) {
            byte[] bytes = new byte[random.nextInt(1 << bits)];
            random.nextBytes(bytes);
            int cut = random.nextInt(bytes.length + 1);
            assertThat(span(bytes, 0, cut).followedBy(span(bytes, cut, bytes.length), bytes.length - cut))
                    .isEqualTo(span(bytes, 0, bytes.length));
        }
    }

    private static Span span(byte[] bytes, int from, int to) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, from, to - from);
        return new Span(from, to, checksum.getValue());
    }
}
