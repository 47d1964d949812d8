package io.tidetable.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsFolderTest {
    @Test
    void aHostThatTheCertificateLacksIsNamed(@TempDir Path folder) throws Exception {
        SecretsFolder secrets = new SecretsFolder(folder.resolve("secrets"));
        secrets.create(List.of("*.db.example.com", "solo", "10.0.0.5", "fd00::5"));

        for (String host : List.of("a.db.example.com", "Solo", "10.0.0.5", "fd00:0::5", "127.0.0.1", "localhost"))
            assertThatNoException().isThrownBy(() -> secrets.checkCertifies(Identity.read(secrets), host));
        for (String host : List.of("db.example.com", "a.b.db.example.com", "solo.example.com", "10.0.0.6"))
            assertThatIOException()
                    .isThrownBy(() -> secrets.checkCertifies(Identity.read(secrets), host))
                    .withMessageContainingAll(host, "secrets certify");
    }

    @Test
    void secretsAsKubernetesMountsThemAreTakenButNoneThatAllCanRead(@TempDir Path folder) throws Exception {
        SecretsFolder secrets = new SecretsFolder(folder);
        secrets.create(List.of());

        Files.setPosixFilePermissions(secrets.key(), PosixFilePermissions.fromString("r--r-----"));
        assertThatNoException().isThrownBy(secrets::checked);
        for (String mode : List.of("r--r--r--", "r--rw----")) {
            Files.setPosixFilePermissions(secrets.key(), PosixFilePermissions.fromString(mode));
            assertThatIOException().isThrownBy(secrets::checked).withMessageContaining("open to other users");
        }
    }

    @Test
    void theOperatorsOnlyCopyOfTheAuthorityIsNotOverwritten(@TempDir Path folder) throws IOException {
        Path authority = Files.writeString(folder.resolve("authority.p12"), "the key");

        assertThatIOException().isThrownBy(() -> new SecretsFolder(folder).create(List.of()));

        assertThat(authority).hasContent("the key");
    }
}
