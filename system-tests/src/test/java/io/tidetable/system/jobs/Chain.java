package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.ChainJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * An operator's commands on a cluster with the jobs of {@link ChainJob}.
 *
 * @param main the role of the job main. The other jobs have their roles' names.
 */
record Chain(Teams teams, Tidetable client, Path jar, String main) implements AutoCloseable {
    static final List<String> ROLES = List.of("head", "middle", "tail");

    private static final Pattern DROP = Pattern.compile("--drop (\\w+:\\w+)");
    private static final Pattern SKIP = Pattern.compile("feed\\.seen\\.skip=\\d+");

    static Chain start(Path folder, String main) throws IOException {
        Teams teams = Teams.start(folder, options -> options.with("stall-after", "10s"));
        return new Chain(teams, teams.connect(), LedgerJob.writeJar(ChainJob.class, folder.resolve("chain.jar")), main);
    }

    @Override
    public void close() throws IOException {
        client.abort();
        teams.close();
    }

    /** Each job takes five processes, so there is a tail only if that is main. */
    List<String> roles() {
        return main.equals("tail") ? ROLES : ROLES.subList(0, 2);
    }

    List<String> copies() {
        return roles().stream().skip(1).map(role -> role + "_copy").toList();
    }

    List<String> tables() {
        return Stream.concat(roles().stream(), Stream.of("spare")).toList();
    }

    String name(String role) {
        return role.equals(main) ? "main" : role;
    }

    void found(String role) {
        if (name(role).equals("main"))
            teams.run("job", "deploy", jar, "--param", "role=" + role).json();
        else
            teams.run("job", "deploy", jar, "--name", role, "--partitions", 8, "--param", "role=" + role)
                    .json();
    }

    void set(String role, String parameter, boolean on) {
        acceptingLosses("job", "deploy", "--name", name(role), "--param", parameter + (on ? "=1" : "=0"))
                .json();
    }

    boolean isSet(String role, String parameter, boolean byDefault) {
        JsonNode value =
                teams.run("job", "show", name(role)).json().get("parameters").path(parameter);
        return value.isMissingNode() ? byDefault : value.asString().equals("1");
    }

    /** Runs the command again with the flags that its refusals ask for. */
    Run acceptingLosses(Object... command) {
        Run run = teams.run(command);
        List<String> flags = DROP.matcher(run.err())
                .results()
                .map(flag -> "--drop=" + flag.group(1))
                .distinct()
                .filter(flag -> !List.of(command).contains(flag))
                .toList();
        if (run.exitCode() == 0 || flags.isEmpty()) return run;
        return acceptingLosses(Stream.concat(Stream.of(command), flags.stream()).toArray());
    }

    boolean isPaused(String role) {
        return isOn(role, job -> job.admin().job().job().paused());
    }

    /** The role that has the table "spare", whether or not its job still declares that. */
    Optional<String> holderOfSpare() {
        return roles().stream()
                .filter(role -> isOn(role, job -> job.map().catalog().tableIndex("spare") >= 0))
                .findFirst();
    }

    boolean flows() {
        return isSet("head", "publish", true) && roles().stream().noneMatch(this::isPaused);
    }

    void letFlow() {
        if (!isSet("head", "publish", true)) set("head", "publish", true);
        for (String role : roles()) teams.run("job", "resume", name(role)).json();
    }

    /** Accepts the records that the output's feed has missed, if status says that there are any. */
    void acceptGap() {
        SKIP.matcher(teams.run("status").out())
                .results()
                .map(MatchResult::group)
                .findFirst()
                .ifPresent(skip -> teams.run("job", "deploy", "--name", name("middle"), "--param", skip)
                        .json());
    }

    /** No input comes a second time here, so the follower of the output can get no repeats. */
    void restore(Object... arguments) {
        Object[] command = Stream.concat(Stream.of("restore", "--accept-repeats", name("middle")), Stream.of(arguments))
                .toArray();
        Run first = teams.run(command);
        if (first.exitCode() == 0) return;
        assertThat(first.err()).contains("cannot take the records that were on their way");
        Futures.await(client.refresh());
        letFlow();
        teams.run(command).json();
    }

    private boolean isOn(String role, Predicate<Tidetable> test) {
        Tidetable job = client.job(name(role));
        Futures.await(job.refresh());
        return test.test(job);
    }
}
