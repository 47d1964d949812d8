package io.tidetable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.core.config.Tuning;
import io.tidetable.node.ServerConfig;
import io.tidetable.storage.io.DiskIo;
import io.tidetable.tools.settings.Settings;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SettingsTest {
    private static final Settings LEAST = Settings.NONE
            .with("id", "n1")
            .with("data", "data")
            .with("secrets", "secrets")
            .with("seeds", "a:10,b:10,c:10,d:10,e:10");

    @TempDir
    Path folder;

    @Test
    void flagsOverrideVariablesWhichOverrideTheFile() throws IOException {
        Path file = Files.writeString(folder.resolve("node.conf"), """
                # a comment
                weight = 2
                disk-io = buffered
                memory-limit = 1GB
                suspect-after = 1.5min
                bulk-rate = 2MiB/s
                balance = false
                """);
        Map<String, String> environment =
                Map.of("TIDETABLE_NODE_MEMORY_LIMIT", "2GiB", "TIDETABLE_NODE_WEIGHT", "3", "HOME", "/");
        CommandLine command = new CommandLine(new NodeCommand());
        command.parseArgs("--weight", "4", "--tls", "--param", "N=8");

        NodeSettings settings = LEAST.applyTo(new NodeSettings(), "test");
        Settings.read(file).applyTo(settings, "file");
        Settings.ofEnvironment(environment).applyTo(settings, "environment");
        Settings.ofFlags(command.getCommandSpec(), "flags").applyTo(settings, "flags");

        ServerConfig config = settings.config();
        assertThat(config.tls()).isTrue();
        assertThat(config.diskIo()).isEqualTo(DiskIo.BUFFERED);
        assertThat(config.protocol().weight()).isEqualTo(4);
        assertThat(config.protocol().memory().processBytes()).isEqualTo(2L << 30);
        assertThat(config.protocol().founding().job().parameters()).containsExactly(new JobSpec.Parameter("N", "8"));
        Tuning tuning = config.protocol().tuning();
        assertThat(tuning.suspectAfter()).isEqualTo(Duration.ofSeconds(90));
        assertThat(tuning.bulkBytesPerSecond()).isEqualTo(2 << 20);
        assertThat(tuning.balance()).isFalse();
        assertThat(tuning.backlogBytes()).isEqualTo(Tuning.DEFAULTS.backlogBytes() * 2 / 3);
        assertThat(tuning.stallAfter()).isEqualTo(Tuning.DEFAULTS.stallAfter());
    }

    @Test
    void whatKubernetesSetsForAServiceIsNoSettingButAMistypedOneIsStillRefused() {
        Map<String, String> environment = Map.of(
                "TIDETABLE_NODE_PORT", "tcp://10.0.0.11:7400",
                "TIDETABLE_NODE_PORT_7400_TCP", "tcp://10.0.0.11:7400",
                "TIDETABLE_NODE_PORT_7400_TCP_ADDR", "10.0.0.11",
                "TIDETABLE_NODE_SERVICE_HOST", "10.0.0.11",
                "TIDETABLE_NODE_SERVICE_PORT_HTTP", "7401",
                "TIDETABLE_NODE_1_SERVICE_PORT", "7400",
                "TIDETABLE_NODE_WEIGHT", "3");
        assertThat(Settings.ofEnvironment(environment).values()).containsOnlyKeys("weight");
        assertThat(Settings.ofEnvironment(Map.of("TIDETABLE_NODE_PORT", "7500")).values())
                .containsOnlyKeys("port");
    }

    @Test
    void aParameterOverridesOnlyThatOfItsName() throws IOException {
        Path file = Files.writeString(folder.resolve("node.conf"), "param = N=4\nparam = other=1\n");
        NodeSettings both = NodeSettings.of(Optional.of(file), LEAST.with("param", "N=8"));
        assertThatThrownBy(both::config).hasMessageContaining("the job has no parameter 'other'");

        Files.writeString(file, "param = N=4\n");
        assertThat(NodeSettings.of(Optional.of(file), LEAST.with("param", "N=8"))
                        .config()
                        .protocol()
                        .founding()
                        .job()
                        .parameters())
                .containsExactly(new JobSpec.Parameter("N", "8"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "data = /a  # fast",
                "param = bad=spam\t#why",
                "data = /a ; fast",
                "data = # later",
                "data = \"/a\""
            })
    void aCommentOrAQuoteDoesNotBecomePartOfAValue(String line) throws IOException {
        Path file = Files.writeString(folder.resolve("node.conf"), "param = url=https://a/#b;c\n" + line);
        assertThatThrownBy(() -> Settings.read(file)).hasMessageStartingWith(file + ", line 2: ");
    }

    @Test
    void nodesOfOneMachineShareAFailureDomainUnlessOneIsNamed() throws IOException {
        Settings first = LEAST.with("bind", "0.0.0.0:7400").with("advertise", "east");
        Settings second = first.with("id", "n2").with("bind", "0.0.0.0:7500");

        assertThat(domainOf(first))
                .isEqualTo(domainOf(second))
                .isNotEqualTo(domainOf(second.with("advertise", "west")));
        assertThat(domainOf(second.with("domain", "rack-1"))).isEqualTo("rack-1");
    }

    private static String domainOf(Settings settings) throws IOException {
        return settings.applyTo(new NodeSettings(), "test").config().protocol().domain();
    }

    @Test
    void moreReadableEpochsThanAClusterKeepsAreRefused() throws IOException {
        NodeSettings most = LEAST.with("readable-epochs", 16).applyTo(new NodeSettings(), "test");
        assertThat(most.config().protocol().tuning().readableEpochs()).isEqualTo(16);

        NodeSettings more = LEAST.with("readable-epochs", 17).applyTo(new NodeSettings(), "test");
        assertThatThrownBy(more::config).hasMessageContaining("readable-epochs must be at most 16");
    }

    @Test
    void anEmptyPathIsNotTheWorkingFolder() {
        NodeSettings settings = LEAST.with("data", "").applyTo(new NodeSettings(), "test");
        assertThatThrownBy(settings::config).hasMessage("the setting data is required");
    }

    @Test
    void whatIsWrittenIsReadBack() throws IOException {
        Settings settings = LEAST.with("param", "a=b=c # d \\# e ; f").with("param", "e=");
        settings.write(folder.resolve("node.conf"));
        assertThat(Settings.read(folder.resolve("node.conf"))).isEqualTo(settings);
        assertThatThrownBy(() -> LEAST.with("param", "a=b\ntls=false").write(folder.resolve("node.conf")))
                .hasMessageContaining("line break");
    }

    @Test
    void theFoundingJobIsNotCheckedOnAFolderThatANodeHasUsed() throws IOException {
        NodeSettings settings =
                LEAST.with("data", folder).with("param", "unknown=1").applyTo(new NodeSettings(), "test");
        assertThatThrownBy(settings::config).hasMessageContaining("the job has no parameter 'unknown'");

        Files.createDirectory(folder.resolve("store"));
        assertThat(settings.config().folder().root()).isEqualTo(folder);
    }

    @Test
    void aJobThatLoadsAndCannotBeDeployedKeepsOnlyANewClusterFromStarting() throws IOException {
        NodeSettings settings = LEAST.with("data", folder)
                .with("param", "kafka.events.topic=clicks")
                .applyTo(new NodeSettings(), "test");
        assertThat(settings.config().folder().root()).isEqualTo(folder);
        assertThatThrownBy(() -> settings.shared.check(true)).hasMessageContaining("cannot run the job");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            memory-limt   | 1GiB           | unknown setting 'memory-limt'
            memory-limit  | 1024           | is not a size
            suspect-after | 1500           | is not a time
            suspect-after | 0s             | above zero
            chunk-size    | 1GiB           | at most 8MiB
            weight        | NaN            | weight must be
            id            | ../n1          | id must be
            seeds         | a:1,b:1        | at least 5 nodes
            seeds         | a,b,c,d,e      | not HOST:PORT
            bind          | 0.0.0.0:7400   | set advertise
            advertise     | a:7500         | the port of bind
            job           | pom.xml        | cannot run the job pom.xml
            """)
    void aWrongSettingIsRefusedWithItsCause(String name, String value, String cause) {
        assertThatThrownBy(() -> LEAST.with(name, value)
                        .applyTo(new NodeSettings(), "test")
                        .config())
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(cause);
    }
}
