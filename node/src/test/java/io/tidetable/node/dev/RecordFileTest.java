package io.tidetable.node.dev;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
    @Test
    void aTornLastRecordIsLeftOutAndOtherDamageIsRefused(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("log");
        var file = new RecordFile(path);
        file.restart(new byte[] {1});
        file.append(new byte[] {2});
        int whole = (int) Files.size(path);
        file.append(new byte[] {3, 3});
        byte[] bytes = Files.readAllBytes(path);
        assertThat(file.read()).hasSize(3);

        for (int end = whole; end < bytes.length; end++) {
            Files.write(path, Arrays.copyOf(bytes, end));
            assertThat(file.read()).containsExactly(new byte[] {1}, new byte[] {2});
        }
        bytes[whole - 1]++;
        Files.write(path, bytes);
        assertThatThrownBy(file::read).hasMessageContaining("is damaged");
    }
}
