package io.tidetable.client.internal.update;

import io.tidetable.client.RefusedException;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * One session's state in each job that it has used or been told of. Any thread.
 *
 * <p>Its token is the {@link Token} of main, which names the cluster, and then a dot and a token for each named job. Those
 * have the job's number in place of the cluster's id.
 */
final class JobPositions {
    /** Tokens are not signed, so a caller could otherwise make a shared session grow without end. A token may name this many jobs that are newer than the client's map. */
    private static final int UNHEARD_JOBS = 1000;

    private final SessionState main = new SessionState();
    private final TreeMap<Long, SessionState> named = new TreeMap<>();

    /** How often the session has synced or caught up, in any job. */
    private volatile int syncs;

    SessionState in(long job) {
        if (job == JobDirectory.MAIN_NUMBER) return main;
        synchronized (this) {
            return named.computeIfAbsent(job, first -> new SessionState());
        }
    }

    int syncs() {
        return syncs;
    }

    synchronized int nextSync() {
        return ++syncs;
    }

    synchronized String token(long cluster, JobDirectory directory) {
        String token = main.token().print(cluster);
        if (named.isEmpty()) return token;
        named.keySet().removeIf(directory::wasRemoved);
        var text = new StringBuilder(token);
        named.forEach((job, state) -> text.append('.').append(state.token().print(job)));
        return text.toString();
    }

    /** @throws RefusedException if one is malformed or foreign; nothing is then merged */
    synchronized void merge(String tokens, long cluster, JobDirectory directory) {
        Map<Long, Token> parsed = new HashMap<>();
        for (String token : tokens.split(",", -1)) {
            if (token.isBlank()) continue;
            String[] parts = token.strip().split("\\.", -1);
            parsed.merge(JobDirectory.MAIN_NUMBER, Token.parse(parts[0], cluster), Token::merge);
            for (int i = 1; i < parts.length; i++) {
                long job = Token.clusterOf(parts[i]);
                if (job < 1 || job > directory.lastNumber() + UNHEARD_JOBS)
                    throw RefusedException.invalid("malformed session token: it names no job of this cluster");
                parsed.merge(job, Token.parse(parts[i], job), Token::merge);
            }
        }
        parsed.keySet().removeIf(directory::wasRemoved);
        parsed.forEach((job, token) -> in(job).merge(token));
    }
}
