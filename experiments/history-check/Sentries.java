import io.tidetable.client.*;
import java.io.IOException;
import java.time.Duration;
import java.util.*;

/**
 * Aims at a leaver's read lease. Some rows are written only just after a fault begins, so their old owner holds no read back for them.
 * Each has a Redis connection to every node, and Java readers with an old map, which are nearly idle until then.
 */
class Sentries extends Load {
    static final int ROWS = 8;
    static final Object alarm = new Object();
    static volatile long struck = now() - 10_000_000_000L;

    static void strike() {
        struck = now();
        synchronized (alarm) { alarm.notifyAll(); }
    }

    static boolean alert() { return now() - struck < 1_400_000_000L; }

    static void doze(int millis) throws InterruptedException {
        synchronized (alarm) { if (!alert()) alarm.wait(millis); }
    }

    /** Side a writes, and stays with the majority. Side b reads the same rows as the same account, and may be cut off with the victims. */
    static void start() throws IOException {
        Tidetable writer = connect("a"), sleeper = connect("ro");
        for (int row = 0; row < ROWS; row++) {
            String key = "regs:s" + row;
            if (side.equals("a")) loop(10, () -> write(writer, key));
            else loop(20, () -> {
                doze(4000);
                read(sleeper.session().seeingUpdatesOf("a").withTimeout(Duration.ofMillis(200)), List.of(key), "acct", "a", "sentry", true);
            });
            for (int node = 1; node <= nodes; node++) {
                if (side.equals("b") || row < 2) watch(node, "a", key, 1);
                if (row < 2) watch(node, "ro", key, 12);
            }
        }
    }

    static void write(Tidetable writer, String key) throws InterruptedException {
        doze(1000);
        if (!alert()) return;
        Up u = new Up(key, "set", nextId(), -1, 0);
        var r = u.rec("java", null, 0);
        try {
            Saved saved = writer.session().withTimeout(Duration.ofMillis(100)).update(u.java());
            log(r, "res", "ok", "stamp", saved.stamp(), "pos", saved.position());
            Thread.sleep(rnd(600));
        } catch (RefusedException e) { log(r, "res", "refused", "err", e.getMessage()); writer.refresh(); }
        catch (OutcomeUnknownException e) { log(r, "res", "unknown", "err", e.getMessage()); writer.refresh(); }
    }

    /** A burst makes the row hot, so that the port borrows it. Only the burst's last answer is recorded. */
    static void watch(int node, String account, String key, int burst) {
        Redis redis = new Redis(account, false);
        redis.name = "sentry";
        loop(30, () -> {
            doze(700);
            var r = rec("k", "r", "p", "redis", "acct", account, "pool", "sentry-" + account, "node", node, "keys", List.of(key), "sentry", true);
            try { redis.got(r, redis.call(node, Collections.nCopies(burst, List.of("TT.GET", key))).getLast(), true); }
            catch (IOException e) { log(r, "res", "refused", "err", e.toString()); }
        });
    }
}
