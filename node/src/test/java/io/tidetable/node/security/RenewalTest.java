package io.tidetable.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenewalTest {
    @TempDir
    Path root;

    private SecretsFolder secrets;

    @BeforeEach
    void create() throws Exception {
        secrets = new SecretsFolder(root.resolve("secrets"));
        secrets.create(List.of("a.example"));
    }

    @Test
    void aNodeKeepsItsCertificateUntilTheNewFilesAreFit() throws Exception {
        var live = new LiveIdentity(Identity.read(secrets));
        Identity first = live.get();
        String firstKey = Files.readString(secrets.key());
        String authority = Files.readString(secrets.authority());
        try (var watcher = new CertificateWatcher(secrets, live, Optional.of("a.example"), List::of)) {
            secrets.certify(List.of("b.example"));
            assertRefused(watcher, "is not valid for a.example");

            secrets.certify(List.of("a.example"));
            String key = Files.readString(secrets.key());
            PrivateFiles.write(secrets.key(), firstKey);
            assertRefused(watcher, "is not the key of");
            PrivateFiles.write(secrets.key(), key.replace("PRIVATE", "EC PRIVATE"));
            assertRefused(watcher, "PKCS #8");
            PrivateFiles.write(secrets.key(), key);

            var other = new SecretsFolder(root.resolve("other"));
            other.create(List.of());
            PrivateFiles.write(secrets.authority(), Files.readString(other.authority()));
            assertRefused(watcher, "is signed by no authority");
            PrivateFiles.write(secrets.authority(), "nonsense");
            assertRefused(watcher, "is damaged");
            assertThat(live.get()).isEqualTo(first);

            PrivateFiles.write(secrets.authority(), authority);
            watcher.look();
            assertThat(watcher.problems()).isEmpty();
            assertThat(live.get()).isNotEqualTo(first).isEqualTo(Identity.read(secrets));
        }
    }

    @Test
    void aNodeTrustsAFurtherAuthorityEvenWhileItHoldsItsNewCertificateBack() throws Exception {
        var live = new LiveIdentity(Identity.read(secrets));
        Identity first = live.get();
        var other = new SecretsFolder(root.resolve("other"));
        other.create(List.of("a.example"));
        PrivateFiles.write(secrets.certificate(), Files.readString(other.certificate()));
        PrivateFiles.write(secrets.key(), Files.readString(other.key()));
        PrivateFiles.write(
                secrets.authority(), Files.readString(secrets.authority()) + Files.readString(other.authority()));
        try (var watcher = new CertificateWatcher(secrets, live, Optional.empty(), () -> {
            throw new IllegalStateException("no peer agrees yet");
        })) {
            assertRefused(watcher, "no peer agrees yet");
        }

        assertThat(live.get().chain()).isEqualTo(first.chain());
        assertThat(live.get().authorities()).hasSize(2);
    }

    @Test
    void onlyKeysThatAllClientsOfferAreTaken() throws Exception {
        assertThat(List.of(publicKey("RSA", 2048), publicKey("EC", 256), publicKey("EC", 384)))
                .allMatch(Identity::suitsAllClients);
        assertThat(List.of(publicKey("Ed25519", 255), publicKey("EC", 521))).noneMatch(Identity::suitsAllClients);
    }

    private static PublicKey publicKey(String algorithm, int bits) throws Exception {
        var generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(bits);
        return generator.generateKeyPair().getPublic();
    }

    @Test
    void anAccountsSecretIsReplacedWithoutClosingTheConnectionsThatHaveMovedOn() throws IOException {
        String older = AccountsFile.add(secrets.accounts(), "app", Set.of(Right.READ));
        Accounts accounts = Accounts.load(secrets.accounts(), false);
        var withOlder = new EmbeddedChannel();
        assertThat(accounts.authenticate("app", older, withOlder)).isPresent();
        assertThatThrownBy(() -> secrets.dropOlderSecret("app")).hasMessageContaining("only one secret");

        String newer = AccountsFile.addSecret(secrets.accounts(), "app");
        assertThatThrownBy(() -> AccountsFile.addSecret(secrets.accounts(), "app"))
                .hasMessageContaining("two secrets");
        accounts.reload(PrivateFiles.checked(secrets.accounts()));
        var withNewer = new EmbeddedChannel();
        assertThat(accounts.authenticate("app", newer, withNewer))
                .isPresent()
                .isEqualTo(accounts.authenticate("app", older, new EmbeddedChannel()));
        assertThat(withOlder.isOpen()).isTrue();

        secrets.dropOlderSecret("app");
        accounts.reload(secrets.accounts());
        assertThat(accounts.authenticate("app", older, new EmbeddedChannel())).isEmpty();
        assertThat(withOlder.isOpen()).isFalse();
        assertThat(withNewer.isOpen()).isTrue();
    }

    @Test
    void theOperatorsOwnSecretIsNotDropped() throws IOException {
        String newer = AccountsFile.addSecret(secrets.accounts(), "admin");
        assertThatThrownBy(() -> secrets.dropOlderSecret("admin"))
                .hasMessageContaining("put the new credentials there first");

        PrivateFiles.write(secrets.adminCredentials(), "admin:" + newer + "\n");
        secrets.dropOlderSecret("admin");
        assertThat(Accounts.load(secrets.accounts(), false).authenticate("admin", newer, new EmbeddedChannel()))
                .isPresent();
    }

    @Test
    void theAlertRulesUseMetricsThatExist() throws IOException {
        var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        var live = new LiveIdentity(Identity.read(secrets));
        try (var _ = new CertificateWatcher(secrets, live, Optional.empty(), List::of).start(meters)) {
            assertThat(Pattern.compile("tidetable_node_certificate_\\w+")
                            .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                            .results())
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(meters.scrape()).containsPattern("(?m)^" + name.group() + "[ {]"));
        }
    }

    private static void assertRefused(CertificateWatcher watcher, String words) {
        watcher.look();
        watcher.look();
        assertThat(watcher.problems())
                .extracting(Problem::text)
                .singleElement()
                .asString()
                .contains(words);
    }
}
