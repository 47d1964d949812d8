package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.xerial.snappy.Snappy;

/** A library is loaded once in a process, so each case starts one. */
@EnabledOnOs(OS.LINUX)
class NativeFolderTest {
    @TempDir
    Path folder;

    @Test
    void eachLibraryWorksWhenTheTemporaryFolderCannotBeWritten() throws Exception {
        Path leftOver = Files.createDirectories(folder.resolve("data/native")).resolve("libsnappy.so");
        Files.createFile(leftOver);

        loadLibrariesWith(Files.createFile(folder.resolve("no-folder")));

        assertThat(leftOver).doesNotExist();
    }

    @Test
    void aTemporaryFolderThatWorksIsUsed() throws Exception {
        loadLibrariesWith(folder);

        assertThat(folder.resolve("data")).doesNotExist();
    }

    private void loadLibrariesWith(Path temporary) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + temporary,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Loader.class.getName(),
                        folder.resolve("data").toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    static final class Loader {
        public static void main(String[] arguments) throws IOException {
            new DataFolder(Path.of(arguments[0]), true).chooseNativeFolder();
            Epoll.ensureAvailability();
            byte[] text = new byte[100];
            assertThat(Zstd.decompress(Zstd.compress(text), text.length)).isEqualTo(text);
            assertThat(Snappy.uncompress(Snappy.compress(text))).isEqualTo(text);
            LZ4Factory lz4 = LZ4Factory.fastestInstance();
            assertThat(lz4.safeDecompressor().decompress(lz4.fastCompressor().compress(text), text.length))
                    .isEqualTo(text);
        }
    }
}
