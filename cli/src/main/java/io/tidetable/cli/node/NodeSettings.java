package io.tidetable.cli.node;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.net.transport.Address;
import io.tidetable.node.DataFolder;
import io.tidetable.node.ServerConfig;
import io.tidetable.node.jobs.Assignment;
import io.tidetable.node.jobs.Parentage;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.tools.settings.ClusterSize;
import io.tidetable.tools.settings.FoundingSettings.JobCheck;
import io.tidetable.tools.settings.Settings;
import io.tidetable.tools.settings.SharedSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** All settings of one node. */
final class NodeSettings {
    @Option(
            names = "--id",
            paramLabel = "NAME",
            description = "The node's name, unique in its cluster and kept through restarts. Required.")
    Optional<String> id = Optional.empty();

    @Option(names = "--data", paramLabel = "DIR", description = "Its data folder. Required.")
    Optional<Path> data = Optional.empty();

    @Option(
            names = "--data-in-memory",
            description = "Accept a data folder on tmpfs, for a trial. All data is then lost when the machines stop.")
    boolean dataInMemory;

    @Option(
            names = "--secrets",
            paramLabel = "DIR",
            description = "The folder made by 'tidetable secrets create'. Required.")
    Optional<Path> secrets = Optional.empty();

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT,...",
            description = "The advertised addresses of five or more nodes; the same list on every node. Required.")
    Optional<String> seeds = Optional.empty();

    @Option(
            names = "--bind",
            paramLabel = "HOST:PORT",
            description = "Where to listen: this port and the nine after it. Default: 127.0.0.1:7400.")
    String bind = "127.0.0.1:7400";

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description = "How other nodes and clients reach it. Default: the bind address.")
    Optional<String> advertise = Optional.empty();

    @Option(
            names = "--weight",
            paramLabel = "X",
            description = "Its share of the partitions, against other nodes' weights. Default: 1.")
    double weight = 1;

    @Option(
            names = "--domain",
            paramLabel = "NAME",
            description = "Its failure domain, such as a rack or zone. Default: the host in advertise.")
    Optional<String> domain = Optional.empty();

    @Mixin
    final SharedSettings shared = new SharedSettings();

    private Settings given = Settings.NONE;

    /** Flags override variables, which override the file. */
    static NodeSettings of(Optional<Path> file, Settings flags) throws IOException {
        NodeSettings settings = new NodeSettings();
        if (file.isPresent())
            settings.apply(Settings.read(file.get()), file.get().toString());
        return settings.apply(Settings.ofEnvironment(System.getenv()), "the environment")
                .apply(flags, "the command line");
    }

    /** A named job's process has its node's settings, but for its folder, its ports and its share of the machine. */
    static NodeSettings of(Assignment task) {
        NodeSettings node = new NodeSettings().apply(new Settings(task.nodeSettings()), "the node's settings");
        Address bound = Address.parse(node.bind);
        long bulkRate = node.shared.tuning.tuning(node.shared.memoryLimits()).bulkBytesPerSecond();
        return node.apply(
                Settings.NONE
                        .with("data", Path.of("").toAbsolutePath())
                        .with("bind", bound.plus(task.job().portOffset()))
                        .with(
                                "advertise",
                                node.advertised(bound).plus(task.job().portOffset()))
                        .with("seeds", String.join(",", task.seeds()))
                        .with("memory-limit", (task.job().resources().memoryBytes() >> 10) + "KiB")
                        .with("bulk-rate", Math.ceilDiv(bulkRate / 2, 1024) + "KiB/s")
                        .with("workers", task.workers())
                        // Another job's compilers and relief crew would starve idle-class workers, and call no relief.
                        .with(
                                "worker-priority",
                                node.shared.threads().workerPriority().unrelieved()),
                "the job's settings");
    }

    /** For the node's children, which run in other folders. */
    Parentage asParent() {
        return new Parentage.Node(
                given.with("secrets", secretsFolder().folder().toAbsolutePath()).values());
    }

    private NodeSettings apply(Settings more, String source) {
        given = Settings.over(more, given);
        // The earlier settings have passed already, so any error is in the new ones.
        return given.applyTo(this, source);
    }

    /** @throws IllegalArgumentException naming the setting that is missing or wrong */
    ServerConfig config() throws IOException {
        return config(Optional.empty());
    }

    /** @param founding in place of the one in the settings */
    ServerConfig config(Optional<NodeConfig.Founding> founding) throws IOException {
        String name = name("id", required("id", id));
        Address bound = Address.parse(bind);
        if (!(weight >= 0.01 && weight <= 1000)) throw new IllegalArgumentException("weight must be from 0.01 to 1000");
        DataFolder folder = dataFolder();
        return new ServerConfig(
                name,
                folder,
                shared.diskIo,
                bound.host(),
                advertised(bound),
                secretsFolder(),
                shared.tls,
                shared.threads(),
                shared.clientLimits(),
                new ServerConfig.Protocol(
                        seedList(),
                        weight,
                        domain.map(given -> name("domain", given))
                                .orElse(advertised(bound).host()),
                        shared.memoryLimits(),
                        founding.isPresent()
                                ? founding.get()
                                : shared.founding.founding(folder.isUsed() ? JobCheck.NONE : JobCheck.LOADS),
                        shared.tuning.tuning(shared.memoryLimits())));
    }

    private Address advertised(Address bound) {
        Address address = advertise
                .map(text -> Address.parse(text.matches(".*:\\d+") ? text : text + ":" + bound.port()))
                .orElse(bound);
        if (address.port() != bound.port())
            throw new IllegalArgumentException("advertise must have the port of bind, " + bound.port());
        if (address.host().matches("0\\.0\\.0\\.0|[0:]+"))
            throw new IllegalArgumentException(
                    "others cannot reach " + address + ": set advertise to this machine's name");
        return address;
    }

    DataFolder dataFolder() {
        return new DataFolder(required("data", data), dataInMemory);
    }

    SecretsFolder secretsFolder() {
        return new SecretsFolder(required("secrets", secrets));
    }

    List<String> seedList() {
        List<String> list = Stream.of(required("seeds", seeds).split(","))
                .map(seed -> Address.parse(seed).toString())
                .toList();
        if (Set.copyOf(list).size() < list.size()) throw new IllegalArgumentException("seeds names an address twice");
        ClusterSize.checkClusterSize(list.size(), "seeds");
        return list;
    }

    private static String name(String setting, String value) {
        if (value.matches("[A-Za-z0-9][\\w.-]{0,63}")) return value;
        throw new IllegalArgumentException(setting + " must be 1 to 64 letters, digits and the signs _ . -");
    }

    private static <T> T required(String setting, Optional<T> value) {
        // An empty path would mean the working folder.
        return value.filter(given -> !given.toString().isBlank())
                .orElseThrow(() -> new IllegalArgumentException("the setting " + setting + " is required"));
    }
}
