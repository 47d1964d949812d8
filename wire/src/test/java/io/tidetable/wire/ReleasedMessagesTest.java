package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Released clients keep working only while their messages keep their bytes. Renaming a record or moving a component breaks that. */
class ReleasedMessagesTest {
    @Test
    void theLastReleasesMessagesHaveTheSameBytesAndMeaning() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/released-messages.txt"));

        assertThat(lines.subList(1, lines.size())).isNotEmpty().allSatisfy(line -> {
            String[] parts = line.split(" ", 3);
            byte[] bytes = HexFormat.of().parseHex(parts[1]);
            if (parts[0].equals("request")) check(Request.CODEC, bytes, parts[2]);
            else check(Reply.CODEC, bytes, parts[2]);
        });
    }

    private static <T> void check(Codec<T> codec, byte[] bytes, String meaning) {
        T message = codec.decode(bytes);
        assertThat(message.toString().replaceAll("\\[B@\\w+", "bytes")).isEqualTo(meaning);
        assertThat(codec.encode(message)).isEqualTo(bytes);
    }
}
