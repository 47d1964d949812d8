package io.tidetable.node.threads;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Keeps a busy node's request threads together on cores of their own, and the node's other threads off the cores of other nodes'
 * requests. The request threads then share their caches, and wake one another without interrupting another core. Workers still
 * use what their own node's requests leave. See journal/placed-threads.md.
 */
final class ThreadPlacement {
    private static final Pattern REQUEST_THREAD = Pattern.compile("(clients|protocol|journal)-\\d.*");

    private static final Pattern CLIENT_LOOP = Pattern.compile("clients-\\d.*");

    private static final Pattern WORKER = Pattern.compile("(worker|relief)-.*");

    /** This thread runs for about a millisecond at a time. With a short slice it does not wait for a compiler's long one to end. */
    private static final Pattern BRIEF_QUERIES = Pattern.compile("query-.*");

    /** A child process inherits the cores of the thread that starts it, so such a thread keeps them all. */
    private static final Pattern STARTS_PROCESSES = Pattern.compile("jobs.*|java");

    /** Beyond this share of their cores, request threads wait too long for one another. */
    private static final double MAX_USE = 0.9;

    /** The other request threads rejoin the client loops only once so much of a core is to spare, or they would move every second. */
    private static final double REJOINING_MARGIN = 0.1;

    /** A client loop with a core to itself waits for no other thread, so the loop may pass {@link #MAX_USE} and fill that core. */
    private static final double LOOP_ALLOWANCE = 0.15;

    /** Below this share of one core, request threads gain too little to keep other nodes off that core. */
    private static final double MIN_USE = 0.2;

    /**
     * Links, files, the collector and the compilers keep to the unclaimed cores if those are at least this share of all. With
     * fewer, they and the workers run anywhere, or a busy compiler would fill the few cores that the workers may use.
     */
    private static final double MIN_UNCLAIMED = 1.0 / 3;

    private static final Duration REQUEST_SLICE = Duration.ofMillis(1);

    /** A sync starts and ends with a few microseconds of work, which go before other requests' work. */
    private static final Duration JOURNAL_SLICE = Duration.ofNanos(300_000);

    private static final class Placed {
        final boolean servesRequests;
        final boolean isClientLoop;
        final boolean startsProcesses;
        final boolean isWorker;
        List<Integer> cores = List.of();
        long processorNanos;

        Placed(SystemThread thread) {
            String name = thread.name();
            servesRequests = REQUEST_THREAD.matcher(name).matches();
            isClientLoop = CLIENT_LOOP.matcher(name).matches();
            isWorker = WORKER.matcher(name).matches();
            startsProcesses = STARTS_PROCESSES.matcher(name).matches();
            if (servesRequests || BRIEF_QUERIES.matcher(name).matches())
                Scheduler.schedule(
                        thread.id(),
                        Scheduler.Policy.NORMAL,
                        0,
                        name.startsWith("journal") ? JOURNAL_SLICE : REQUEST_SLICE);
        }
    }

    private final CoreClaims claims;
    private final List<Integer> allowed;
    private final double share;
    private final Map<SystemThread, Placed> threads = new HashMap<>();
    private boolean everPlaced;
    private Plan plan = Plan.NONE;

    /**
     * @param cores how many cores the node keeps for its requests
     * @param loopsOnly whether only the client loops run on those cores, and not the other request threads
     */
    record Plan(int cores, boolean loopsOnly) {
        static final Plan NONE = new Plan(0, false);
    }

    /** How many cores each kind of thread has kept busy. The client loops count among the request threads too. */
    record Use(double requests, double clientLoops, double workers) {
        static final Use NONE = new Use(0, 0, 0);
    }

    /** @param share how many of the allowed cores are this node's */
    ThreadPlacement(CoreClaims claims, List<Integer> allowed, double share) {
        this.claims = claims;
        this.allowed = allowed;
        this.share = share;
    }

    /**
     * How many cores the request threads should have to themselves. With none, the threads run wherever the system puts them.
     *
     * @param use how many cores the threads have kept busy
     */
    static int coresFor(double use, int held, double share) {
        if (use < MIN_USE) return 0;
        int needed = (int) Math.ceil(use / MAX_USE);
        if (needed >= share) return 0;
        // A spare core is given up only once the others would be far from full, or it would be taken again at once.
        return held == needed + 1 && use > needed * (MAX_USE - MIN_USE) ? held : needed;
    }

    /**
     * Redis and HTTP clients can make the request threads outgrow the cores that the node may keep. The client loops then keep those
     * cores alone, since a busy loop that the system places waits for tens of milliseconds. See journal/stalls-of-unplaced-threads.md.
     */
    static Plan planFor(Use use, Plan last, double share) {
        double margin = last.loopsOnly ? REJOINING_MARGIN : 0;
        int forAll = coresFor(use.requests + margin, last.cores, share);
        if (forAll > 0 || use.clientLoops < use.requests / 2) return new Plan(forAll, false);
        int forLoops = coresFor(use.clientLoops - LOOP_ALLOWANCE, last.cores, share);
        return new Plan(forLoops, forLoops > 0);
    }

    /** The share of the node's own cores that the threads on those cores have used. */
    double shareUsed(Use use) {
        return (plan.loopsOnly ? use.clientLoops : use.requests) / Math.max(1, plan.cores);
    }

    List<Integer> requestCores() {
        return claims.own();
    }

    /** @param use {@link Use#NONE} leaves all threads to the system */
    void place(Use use) throws IOException {
        plan = planFor(use, plan, share);
        claims.hold(plan.cores);
        List<Integer> own = claims.own();
        if (own.isEmpty()) plan = Plan.NONE;
        everPlaced |= !own.isEmpty();
        if (!everPlaced) return;
        List<Integer> open = own.isEmpty() ? allowed : claims.open();
        List<Integer> unclaimed =
                open.stream().filter(core -> !own.contains(core)).toList();
        boolean roomy = unclaimed.size() >= MIN_UNCLAIMED * allowed.size();
        threads.forEach((thread, placed) -> {
            List<Integer> cores;
            if (own.isEmpty() || placed.startsProcesses) cores = allowed;
            else if (plan.loopsOnly ? placed.isClientLoop : placed.servesRequests) cores = own;
            else if (!roomy) cores = allowed;
            else cores = placed.isWorker ? open : unclaimed;
            if (!cores.equals(placed.cores)) Scheduler.confine(thread.id(), cores);
            placed.cores = cores;
        });
    }

    /** Lists the threads anew, and returns what they have used in the time since the last call. */
    Use use(long elapsedNanos) {
        List<SystemThread> running = SystemThread.all();
        threads.keySet().retainAll(Set.copyOf(running));
        double requestNanos = 0;
        double loopNanos = 0;
        double workerNanos = 0;
        for (SystemThread thread : running) {
            Placed placed = threads.computeIfAbsent(thread, Placed::new);
            if (!placed.servesRequests && !placed.isWorker) continue;
            long before = placed.processorNanos;
            placed.processorNanos = Math.max(before, thread.processorNanos());
            if (placed.isWorker) workerNanos += placed.processorNanos - before;
            else requestNanos += placed.processorNanos - before;
            if (placed.isClientLoop) loopNanos += placed.processorNanos - before;
        }
        return new Use(requestNanos / elapsedNanos, loopNanos / elapsedNanos, workerNanos / elapsedNanos);
    }
}
