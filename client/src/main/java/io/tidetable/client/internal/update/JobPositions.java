package io.tidetable.client.internal.update;

import io.tidetable.client.RefusedException;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * One session's state in each job that it has used or been told of. Any thread.
 *
 * <p>Its token is the {@link Token} of main, which names the cluster, and then a dot and a token for each named job. Those
 * have the job's number in place of the cluster's id.
 *
 * <p>A sync waits for one job alone, since another may be down. Each other job then has an {@link OwedSync}.
 */
final class JobPositions {
    /** Tokens are not signed, so a caller could otherwise make a shared session grow without end. A token may name this many jobs that are newer than the client's map. */
    private static final int UNHEARD_JOBS = 1000;

    private final SessionState main = new SessionState();
    private final TreeMap<Long, SessionState> named = new TreeMap<>();

    /** Whether a sync is owed to the jobs that the session has not used yet. */
    private boolean owesUnusedJobs;

    SessionState in(long job) {
        if (job == JobDirectory.MAIN_NUMBER) return main;
        synchronized (this) {
            return named.computeIfAbsent(job, first -> {
                var state = new SessionState();
                if (owesUnusedJobs) state.owedSync().incur();
                return state;
            });
        }
    }

    /** Call when the session has synced or caught up in that job. */
    synchronized void onSyncedIn(long job) {
        oweAllBut(Set.of(job));
    }

    synchronized void oweAll() {
        oweAllBut(Set.of());
    }

    private void oweAllBut(Set<Long> jobs) {
        owesUnusedJobs = true;
        if (!jobs.contains(JobDirectory.MAIN_NUMBER)) main.owedSync().incur();
        named.forEach((job, state) -> {
            if (!jobs.contains(job)) state.owedSync().incur();
        });
    }

    synchronized String token(long cluster, JobDirectory directory) {
        String token = (owesUnusedJobs ? main.token().owingUnusedJobs() : main.token()).print(cluster);
        if (named.isEmpty()) return token;
        named.keySet().removeIf(directory::wasRemoved);
        var text = new StringBuilder(token);
        named.forEach((job, state) -> text.append('.').append(state.token().print(job)));
        return text.toString();
    }

    /** @throws RefusedException if one is malformed or foreign; nothing is then merged */
    synchronized void merge(String tokens, long cluster, JobDirectory directory) {
        List<Map<Long, Token>> parsed = new ArrayList<>();
        for (String token : tokens.split(",", -1))
            if (!token.isBlank()) parsed.add(parse(token.strip(), cluster, directory));
        for (Map<Long, Token> byJob : parsed) {
            byJob.forEach((job, token) -> in(job).merge(token));
            if (Objects.requireNonNull(byJob.get(JobDirectory.MAIN_NUMBER)).owesUnusedJobs()) oweAllBut(byJob.keySet());
        }
    }

    private static Map<Long, Token> parse(String token, long cluster, JobDirectory directory) {
        String[] parts = token.split("\\.", -1);
        Map<Long, Token> byJob = new HashMap<>();
        byJob.put(JobDirectory.MAIN_NUMBER, Token.parse(parts[0], cluster));
        for (int i = 1; i < parts.length; i++) {
            long job = Token.clusterOf(parts[i]);
            if (job < 1 || job > directory.lastNumber() + UNHEARD_JOBS)
                throw RefusedException.invalid("malformed session token: it names no job of this cluster");
            if (byJob.put(job, Token.parse(parts[i], job)) != null)
                throw RefusedException.invalid("malformed session token: it names a job twice");
        }
        byJob.keySet().removeIf(directory::wasRemoved);
        return byJob;
    }
}
