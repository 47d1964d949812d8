package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsTest {
    @TempDir
    Path folder;

    @Test
    void aByteOrderMarkIsNoPartOfTheAccount() throws IOException {
        Path file = Files.writeString(folder.resolve("login"), "\uFEFFann:secret\r\n");
        assertThat(Credentials.read(file)).isEqualTo(new Credentials("ann", "secret"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "windows-1252"})
    void anotherEncodingIsRefusedWithTheFilesName(String encoding) throws IOException {
        Path file = Files.writeString(folder.resolve("login"), "ann:s\u00e9cret", Charset.forName(encoding));
        assertThatThrownBy(() -> Credentials.read(file)).hasMessageContainingAll(file.toString(), "save it as UTF-8");
    }
}
