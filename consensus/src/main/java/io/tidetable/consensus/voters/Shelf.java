package io.tidetable.consensus.voters;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The node's disk, as last read or written. A failure is remembered until a fresh read and write both succeed. */
final class Shelf {
    private final VoterHost host;
    private final List<Holding> holdings = new ArrayList<>();
    private Ledger ledger = Ledger.EMPTY;
    private boolean damaged;
    private String fault = "";

    interface DiskWork {
        void run() throws IOException;
    }

    Shelf(VoterHost host) {
        this.host = host;
    }

    /** Whether the work succeeded. */
    boolean attempt(DiskWork work) {
        try {
            work.run();
            return true;
        } catch (IOException e) {
            fault = e.toString();
            return false;
        }
    }

    /** Only while no server runs. */
    void reload() {
        boolean faulted = !fault.isEmpty();
        fault = "";
        holdings.clear();
        attempt(() -> {
            VoterHost.Contents contents = host.read();
            holdings.addAll(contents.holdings());
            damaged |= contents.damaged();
            if (!known().exists()) ledger = contents.ledger().withRetired(ledger.retired());
            if (faulted) host.save(ledger);
        });
    }

    void learn(View committed) {
        if (committed.newerThan(known())) save(new Ledger(committed, ledger.retired()));
    }

    /** Names are kept for good. A disk of no cluster keeps none, since it would bring them to whichever cluster it joins. */
    void retire(List<String> nodes) {
        if (cluster() != 0 && !ledger.retired().containsAll(nodes)) save(ledger.withRetired(nodes));
    }

    boolean promise(long voterId, View under) {
        return attempt(() -> {
            host.promise(voterId, under);
            holdings.add(new Holding(voterId, under, View.NONE, true));
        });
    }

    void drop(Predicate<Holding> unwanted) {
        for (Holding held : holdings()) {
            if (fault.isEmpty() && unwanted.test(held) && attempt(() -> host.drop(held.voter()))) holdings.remove(held);
        }
    }

    /** A promise alone ties the disk to no cluster, since a first founding may come to nothing. */
    long cluster() {
        return Stream.concat(Stream.of(known()), holdings.stream().map(Holding::log))
                .filter(View::exists)
                .findFirst()
                .orElse(View.NONE)
                .cluster();
    }

    boolean blank() {
        return cluster() == 0 && !damaged();
    }

    /** Whether something was found unreadable when the disk was read. */
    boolean damaged() {
        return damaged || !holdings.stream().allMatch(Holding::intact);
    }

    void rewriteLedger() {
        save(ledger);
    }

    boolean retired(Voter voter) {
        return ledger.retired().contains(voter.node());
    }

    View known() {
        return ledger.known();
    }

    Ledger ledger() {
        return ledger;
    }

    List<Holding> holdings() {
        return List.copyOf(holdings);
    }

    String fault() {
        return fault;
    }

    private void save(Ledger next) {
        ledger = next;
        if (fault.isEmpty()) attempt(() -> host.save(next));
    }
}
