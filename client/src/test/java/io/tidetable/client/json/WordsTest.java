package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WordsTest {
    @Test
    void everyByteAtEveryPlaceIsJudgedAsALoopWould() {
        for (int place = 0; place < Long.BYTES; place++) {
            for (int value = 0; value < 256; value++) {
                byte[] text = "90817263".getBytes(US_ASCII);
                text[place] = (byte) value;
                long word = Words.at(text, 0);
                boolean plain = value >= ' ' && value < 0x80 && value != '"' && value != '\\';
                int digits = value >= '0' && value <= '9' ? Long.BYTES : place;
                assertThat(Words.leadingPlain(word)).isEqualTo(plain ? Long.BYTES : place);
                assertThat(Words.leadingDigits(word)).isEqualTo(digits);
                if (digits > 0)
                    assertThat(Words.decimal(word, digits))
                            .isEqualTo(Long.parseLong(new String(text, 0, digits, US_ASCII)));
            }
        }
    }
}
