package io.tidetable.cli.node;

import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Grant;
import io.tidetable.node.security.Identity;
import io.tidetable.node.security.SecretsFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidetable secrets}. */
@Command(name = "secrets", description = "Makes a cluster's certificates, secret and accounts.")
public final class SecretsCommand {
    private static final String HOSTS =
            "Every name or IP address by which nodes are reached. *.example.com covers a domain.";
    private static final String FOLDER = "The secrets folder.";

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Command(
            name = "create",
            description = "Makes all secrets of a new cluster, with an account 'admin' that has every right.")
    void create(
            @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST",
                            defaultValue = "localhost",
                            description = HOSTS)
                    List<String> hosts)
            throws IOException, GeneralSecurityException {
        SecretsFolder secrets = new SecretsFolder(folder);
        secrets.create(hosts);
        command.commandLine()
                .getOut()
                .printf(
                        "Made %s. Copy it to every node, for --secrets, but leave out authority.p12 and admin.credentials.%n"
                                + "Clients trust %s. The admin's credentials are in %s.%n",
                        folder, secrets.authority(), secrets.adminCredentials());
    }

    @Command(
            name = "certify",
            description = "Makes the nodes a new certificate, to renew the old one or to cover more hosts.")
    void certify(
            @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
            @Option(names = "--hosts", split = ",", paramLabel = "HOST", required = true, description = HOSTS)
                    List<String> hosts)
            throws IOException, GeneralSecurityException {
        SecretsFolder secrets = new SecretsFolder(folder).checked();
        secrets.certify(hosts);
        command.commandLine().getOut().printf("Made %s and %s.%n", secrets.certificate(), secrets.key());
    }

    @Command(
            name = "add-account",
            description =
                    "Adds an account, and prints its credentials as ACCOUNT:SECRET. They are shown only this once.")
    void addAccount(
            @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
            @Parameters(paramLabel = "NAME", description = "The account's name.") String name,
            @Option(
                            names = "--rights",
                            split = ",",
                            paramLabel = "RIGHT",
                            required = true,
                            description =
                                    "Any of read, update, ingest and admin. All but admin can be limited, as in read:job=NAME, update:table=NAME or read:output=NAME.")
                    List<String> rights)
            throws IOException {
        String secret = AccountsFile.add(
                new SecretsFolder(folder).checked().accounts(),
                name,
                rights.stream().map(Grant::parse).toList());
        command.commandLine().getOut().println(name + ":" + secret);
    }

    @Command(
            name = "check",
            description =
                    "Checks a folder's certificate, key and accounts as a node would, and shows when the certificate expires.")
    void check(
            @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST",
                            description = "Hosts that the certificate must cover.")
                    @Nullable
                    List<String> hosts)
            throws IOException {
        SecretsFolder secrets = new SecretsFolder(folder).checked();
        Identity identity = Identity.read(secrets);
        for (String host : Objects.requireNonNullElse(hosts, List.<String>of())) secrets.checkCertifies(identity, host);
        var _ = secrets.clusterSecret();
        var _ = Accounts.load(secrets.accounts(), false);
        command.commandLine()
                .getOut()
                .printf(
                        "The files fit together. The certificate expires at %s, and its authority at %s.%n",
                        identity.expiry(), identity.authorityExpiry());
    }

    @Command(
            name = "add-secret",
            description =
                    "Gives an account a second secret, and prints the new credentials only this once. Both work until drop-secret.")
    void addSecret(
            @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
            @Parameters(paramLabel = "NAME", description = "The account's name.") String name)
            throws IOException {
        String secret =
                AccountsFile.addSecret(new SecretsFolder(folder).checked().accounts(), name);
        command.commandLine().getOut().println(name + ":" + secret);
    }

    @Command(name = "drop-secret", description = "Drops the older of an account's two secrets.")
    void dropSecret(
            @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
            @Parameters(paramLabel = "NAME", description = "The account's name.") String name)
            throws IOException {
        new SecretsFolder(folder).checked().dropOlderSecret(name);
        command.commandLine().getOut().printf("Dropped the older secret of '%s'.%n", name);
    }
}
