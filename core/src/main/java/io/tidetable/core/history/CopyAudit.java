package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.storage.DamageLog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R13: checks that this disk can rebuild the partitions of which it counts as a copy. If it cannot, it asks the controller
 * for a new term. At the start of that term this node says that its copy is not in sync, so the owner writes a base from
 * its memory. A base within the old term could reuse the names of an earlier one's parts, and mix with them.
 */
public final class CopyAudit {
    private static final Logger LOG = LoggerFactory.getLogger(CopyAudit.class);

    /** Each look walks a partition's history, on the protocol thread. So a beat walks about this many chunks at most. */
    private static final int CHUNKS_PER_BEAT = 1 << 16;

    /** What a look costs apart from its chunks, counted in chunks. */
    private static final int CHUNKS_PER_LOOK = 64;

    private final Context context;
    private final ClusterState state;
    private final HistoryReplicator replicator;
    private final BitSet everHarmed = new BitSet();

    /** What the present round has yet to look at. Nothing is added to a round, so each one ends and is reported. */
    private final BitSet round = new BitSet();

    /** What the next round is to look at. */
    private final BitSet suspects = new BitSet();

    /** The partitions that have lost a chunk here, until a later look finds this copy and the replica set in sync. */
    private final BitSet doubted = new BitSet();

    private final BitSet repairing = new BitSet();

    /** By partition, the term in which its copy was found not to be whole. */
    private final Map<Integer, Long> lacking = new TreeMap<>();

    /** By partition, the term in which an earlier incarnation on this disk still counted as a copy; 0 if it did not. */
    private final long[] countedBefore;

    private int lackedAtStart;
    private int newlyLacking;
    private int rotation;

    public CopyAudit(Context context, HistoryReplicator replicator) {
        this.context = context;
        this.replicator = replicator;
        state = context.state();
        countedBefore = new long[state.partitions()];
        if (context.ports().scrubber().openedEmpty()) return;
        Arrays.setAll(
                countedBefore,
                partition -> counted(partition)
                        ? state.placement(partition).assigned().term()
                        : 0);
    }

    /** For the start of a term. A copy that has counted all along needs no look, which a recovery has no time for. */
    public boolean countsAsInSync(int partition) {
        // It has no files to verify, and no repair would ever make this copy count.
        if (state.head(partition) == 0) return true;
        if (counted(partition) && !lacking.containsKey(partition)) return true;
        if (replicator.holdsWhole(partition)) return replicator.isVerified();
        if (countedBefore[partition] > 0
                && countedBefore[partition]
                        >= state.placement(partition).active().term()) {
            countedBefore[partition] = 0;
            lackedAtStart++;
            repairing.set(partition);
        }
        return false;
    }

    void suspect(BitSet harmed) {
        everHarmed.or(harmed);
        suspects.or(harmed);
        doubted.or(harmed);
    }

    /** A chunk that was lost before its epoch or checkpoint was recorded is missed only afterwards. */
    void lookAgain() {
        suspects.or(everHarmed);
    }

    void beat() {
        replicator.answerIfVerified();
        lacking.entrySet().removeIf(found -> {
            boolean superseded = state.placement(found.getKey()).active().term() > found.getValue();
            if (superseded) suspects.set(found.getKey());
            return superseded;
        });
        rotation = (rotation + 1) % state.partitions();
        look(rotation);
        if (round.isEmpty()) {
            round.or(suspects);
            suspects.clear();
        }
        for (int chunks = 0; chunks < CHUNKS_PER_BEAT && !round.isEmpty(); ) {
            int partition = round.nextSetBit(0);
            round.clear(partition);
            look(partition);
            chunks += CHUNKS_PER_LOOK + replicator.own(partition).size();
        }
        // New terms abort an epoch, so they are asked for together.
        if (round.isEmpty()) report();
    }

    /** For the status. The control log still counts these copies, so it alone would call the cluster healthy. */
    List<String> problems() {
        return doubted.isEmpty()
                ? List.of()
                : List.of("its copies of " + doubted.cardinality()
                        + " partitions may be damaged, and are not repaired yet");
    }

    private void look(int partition) {
        Placement placement = state.placement(partition);
        if (lacking.containsKey(partition)) return;
        if (counted(partition)
                && placement.activated()
                && placement.active().peers().contains(context.self())
                && !replicator.holdsWhole(partition)) {
            lacking.put(partition, placement.active().term());
            doubted.set(partition);
            repairing.set(partition);
            newlyLacking++;
        } else if (placement.complete()) doubted.clear(partition);
        // A term that is starting takes this copy's word unseen, and a planned move counts on a copy that has left the
        // replica set.
        else if (doubted.get(partition)) suspects.set(partition);
    }

    private void report() {
        DamageLog damage = context.ports().damage();
        if (lackedAtStart > 0) damage.foundAtOpening(DamageLog.Kind.COPY, madeAnew(lackedAtStart));
        if (newlyLacking > 0) damage.found(DamageLog.Kind.COPY, madeAnew(newlyLacking));
        lackedAtStart = 0;
        newlyLacking = 0;
        if (!lacking.isEmpty()) {
            context.tellController(new ToController.CopiesDamaged(lacking.entrySet().stream()
                    .map(found -> new ToController.DamagedCopy(found.getKey(), found.getValue()))
                    .toList()));
        } else if (!repairing.isEmpty()
                && repairing.stream()
                        .allMatch(p -> state.settled(p) && state.placement(p).fullyCopied())) {
            LOG.info("repaired: {} partitions have three whole copies again", repairing.cardinality());
            repairing.clear();
        }
    }

    private static String madeAnew(int partitions) {
        return "this disk's copies of " + partitions + " partitions were not whole, and are made anew";
    }

    private boolean counted(int partition) {
        return state.placement(partition).inSync().contains(context.self().name());
    }
}
