package io.tidetable.consensus.voters;

import io.tidetable.core.spi.cluster.VoterCandidates;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node becomes a voter and stops being one, and when it founds a group. It owns no thread, socket, file or
 * clock. Its driver repeats {@link #begin}, the calls, and {@link #conclude}, and passes on other nodes' calls.
 *
 * <p>Leaving is always safe, so time decides only that. Safety rests on {@link QuorumRecovery} and {@link Founding}.
 */
public final class VoterManager {
    private static final Logger LOG = LoggerFactory.getLogger(VoterManager.class);
    private static final long BUSY_MILLIS = 200;
    private static final long CALM_MILLIS = 1000;
    private static final long IDLE_MILLIS = 5000;
    private static final long PATIENCE_MILLIS = 10_000;
    private static final long NEW_CLUSTER_MILLIS = 3000;

    private final List<String> seeds;
    private final VoterHost host;
    private final RandomGenerator random;
    private final LongSupplier clockMillis;
    private final Shelf shelf;
    private final Tenure tenure;
    private final VoterReplacement voterReplacement;
    private final Contacts contacts = new Contacts();

    /** Retirements that were asked of this node while it belonged to no cluster. It only passes them on, and then forgets them. */
    private final Set<String> passingOn = new TreeSet<>();

    /** What held when a round's calls went out. The answers say nothing of voters that were made later. */
    private record Round(Voter self, Phase phase, VoterHost.Standing standing, Set<String> called) {}

    private Round round;
    private @Nullable Founding founding;
    private @Nullable Voter damagedVoter;
    private @Nullable String leaderAddress;
    private @Nullable Long adriftSinceMillis;
    private long newClusterUntilMillis = Long.MIN_VALUE;
    private Map<String, String> absentSeeds = Map.of();
    private boolean hurried;
    private boolean retirementUntold;
    private boolean metCluster;
    private String problem = "looking for the control group";

    public VoterManager(
            String node,
            String address,
            List<String> seeds,
            VoterHost host,
            RandomGenerator random,
            LongSupplier clockMillis) {
        this.seeds = seeds;
        this.host = host;
        this.random = random;
        this.clockMillis = clockMillis;
        this.shelf = new Shelf(host);
        this.tenure = new Tenure(node, address, host, shelf, random);
        this.voterReplacement = new VoterReplacement(host, random);
        this.round = new Round(tenure.self(), Phase.FREE, VoterHost.Standing.NONE, Set.of());
        shelf.reload();
        contacts.add(shelf.known().voterSet().all());
    }

    /** The calls of the next round, by address. They may include this node's own. */
    public Map<String, Call> begin() {
        hurried = false;
        if (tenure.phase() == Phase.FREE && !shelf.fault().isEmpty()) shelf.reload();
        VoterHost.Standing standing = checkServer();
        Map<String, Call> calls = new TreeMap<>();
        List<String> names = shelf.ledger().withRetired(passingOn).retired();
        requests(standing)
                .forEach((address, request) ->
                        calls.put(address, new Call(tenure.self(), tenure.cluster(), names, request)));
        retirementUntold = false;
        round = new Round(tenure.self(), tenure.phase(), standing, Set.copyOf(calls.keySet()));
        return calls;
    }

    /**
     * Takes the round's answers, and returns how many milliseconds to pause.
     *
     * @throws ForeignFolderException if the node must stop
     */
    public long conclude(Map<String, Report> answers) {
        Census everyone = new Census(new TreeMap<>(answers));
        passingOn.removeIf(node -> retirementSaved(node, answers.values()));
        long seedsCluster = everyone.clusterOf(founders());
        if (seedsCluster != 0 && tenure.cluster() != 0 && seedsCluster != tenure.cluster())
            throw new ForeignFolderException(tenure.self().node(), tenure.cluster(), seedsCluster);
        if (founding != null) {
            if (founding.advance(everyone)) return 0;
            founding = null;
            return random.nextLong(BUSY_MILLIS);
        }
        long cluster = tenure.cluster() != 0 ? tenure.cluster() : seedsCluster;
        Census census = everyone.within(cluster);
        learn(census);
        if (!round.self().equals(tenure.self()) || round.phase() != tenure.phase()) return 0;
        return switch (tenure.phase()) {
            case FREE -> whileFree(census, everyone, cluster);
            case PROMISED -> whilePromised(everyone);
            case VOTING -> round.standing().led() ? whileLed(census) : whileAdrift(census);
        };
    }

    public Report answer(Call call) {
        if (call.cluster() == 0 || tenure.cluster() == 0 || call.cluster() == tenure.cluster()) {
            if (contacts.met(call.from()) && host.standing().led()) {
                hurried = true;
                if (host.standing().leading() && problem.isEmpty()) noteUnfilled(List.of(call.from()));
            }
            if (call.cluster() == 0 || call.cluster() == tenure.cluster()) shelf.retire(call.retired());
            switch (call.request()) {
                case Call.Probe _ -> {}
                case Call.Plan plan -> tenure.promise(plan, call.from());
                case Call.Start start -> tenure.start(start);
                case Call.Invite invite -> tenure.join(invite);
            }
            if (!(call.request() instanceof Call.Probe)) {
                adriftSinceMillis = null;
                leaderAddress = null;
                hurried = true;
            }
        }
        return report();
    }

    /**
     * An operator's word that the cluster is new. Empty disks alone do not show that, since volumes that failed to mount
     * look the same. It is never stored and soon lapses, so it cannot found a second cluster later.
     *
     * @param absent the names of the seeds that are not waited for, by address
     */
    public void allowNewCluster(Map<String, String> absent) {
        absentSeeds = absent;
        newClusterUntilMillis = clockMillis.getAsLong() + NEW_CLUSTER_MILLIS;
    }

    public Report report() {
        return new Report(
                tenure.self(),
                tenure.phase(),
                host.standing().leading(),
                tenure.cluster(),
                tenure.cluster() == 0 && shelf.blank(),
                shelf.ledger(),
                shelf.holdings(),
                contacts.callers(),
                founding == null ? 0 : founding.quorumId(),
                shelf.fault(),
                problem);
    }

    /** Whether something has happened since {@link #begin} that should cut the pause short. */
    public boolean hurried() {
        return hurried;
    }

    /** Whether something on the disk was found unreadable. A new voter and ledger replace it. */
    public boolean openedDamaged() {
        return shelf.damaged();
    }

    public void ledgerDamaged() {
        shelf.rewriteLedger();
    }

    /** It is given up for a new one, which the leader fills, as soon as the others are a quorum without it. */
    public void voterDamaged(Voter voter) {
        damagedVoter = voter;
    }

    public void candidates(VoterCandidates nodes) {
        voterReplacement.candidates(nodes);
    }

    public void retire(String node) {
        if (shelf.cluster() == 0) passingOn.add(node);
        shelf.retire(List.of(node));
        retirementUntold = true;
        leaderAddress = null;
        hurried = true;
    }

    /** None until this process has met its disk's cluster, since the names on another cluster's disk must not be acted on. */
    public List<String> retired() {
        return metCluster || tenure.phase() == Phase.VOTING ? shelf.ledger().retired() : List.of();
    }

    /** Whether the name is on this node's disk, or on that of a node that has answered. */
    public boolean retirementSaved(String node, Collection<Report> answers) {
        return Stream.concat(Stream.of(report()), answers.stream())
                .anyMatch(report -> report.diskFault().isEmpty()
                        && report.ledger().retired().contains(node));
    }

    public List<String> voters() {
        return shelf.known().voterSet().voters().stream().map(Voter::node).toList();
    }

    public String problem() {
        return shelf.fault().isEmpty()
                ? problem
                : "the control log's disk on " + tenure.self().node() + " fails: " + shelf.fault();
    }

    private List<String> founders() {
        return seeds.subList(0, VoterSet.VOTERS);
    }

    private VoterHost.Standing checkServer() {
        if (tenure.phase() != Phase.VOTING) return VoterHost.Standing.NONE;
        VoterHost.Standing standing = host.standing();
        shelf.learn(standing.applied());
        View known = shelf.known();
        if (!standing.alive()) tenure.leave("its server has stopped");
        else if (!shelf.fault().isEmpty()) tenure.leave("its disk fails: " + shelf.fault());
        else if (new Holding(tenure.self().id(), tenure.under(), View.NONE, true).supersededBy(known))
            tenure.leave("the group has gone on without it");
        else {
            // Old logs are kept until the new one has caught up with a configuration that counts on it.
            if (standing.applied().voterSet().has(tenure.self().id()))
                shelf.drop(held -> held.supersededBy(standing.applied()));
            if (standing.led()) contacts.keepOnly(standing.voterSet());
            else {
                contacts.add(standing.voterSet().all());
                // A voter that has yet to be filled knows the others only from its invitation.
                contacts.add(known.voterSet().all());
            }
            return standing;
        }
        return VoterHost.Standing.NONE;
    }

    private Map<String, Call.Request> requests(VoterHost.Standing standing) {
        if (founding != null) return founding.requests();
        if (!standing.leading()) voterReplacement.reset();
        List<String> probed;
        if (tenure.phase() == Phase.PROMISED) probed = List.of(tenure.founder().address());
        else if (tenure.phase() == Phase.FREE && leaderAddress != null) probed = List.of(leaderAddress);
        else if (standing.led())
            probed = standing.leading() || retirementUntold || tenure.self().equals(damagedVoter)
                    ? contacts.addresses()
                    : List.of();
        else
            probed = Stream.of(
                            seeds, contacts.addresses(), List.of(tenure.self().address()))
                    .flatMap(List::stream)
                    .toList();
        Map<String, Call.Request> requests = new TreeMap<>(voterReplacement.requests());
        probed.forEach(address -> requests.putIfAbsent(address, new Call.Probe()));
        return requests;
    }

    private void learn(Census census) {
        census.reports().forEach(report -> shelf.learn(report.ledger().known()));
        contacts.add(shelf.known().voterSet().all());
        for (Report report : census.reports()) {
            shelf.retire(report.ledger().retired());
            contacts.reported(report.callers());
        }
    }

    private long whileFree(Census census, Census everyone, long cluster) {
        Optional<Report> leader = census.leader();
        boolean askedLeaderOnly = leaderAddress != null;
        leaderAddress = leader.map(report -> report.self().address()).orElse(null);
        View known = shelf.known();
        boolean voter = known.voterSet().names(tenure.self().node());
        if (leader.isPresent()) {
            settle();
            contacts.keepOnly(known.voterSet());
            if (!voter) shelf.drop(held -> held.supersededBy(known));
            return voter ? CALM_MILLIS : IDLE_MILLIS;
        }
        if (askedLeaderOnly) return 0;
        Verdict verdict = cluster == 0
                ? QuorumRecovery.ofNewCluster(everyone, founders(), absentSeeds)
                : QuorumRecovery.ofSurvivors(census, cluster, known, shelf::retired);
        switch (verdict) {
            case Verdict.Wait(String why, List<Voter> needed) -> {
                contacts.add(needed);
                if (!round.called().containsAll(contacts.addresses())) return 0;
                problem = why;
            }
            case Verdict.Found _
            when cluster == 0 && clockMillis.getAsLong() > newClusterUntilMillis ->
                problem = "the first five seeds have empty data folders: if the cluster is new, run 'tidetable found';"
                        + " if not, give them their folders back";
            case Verdict.Found found -> {
                problem = "waiting for " + found.founder() + " to found the control group";
                if (found.founder().equals(tenure.self()) && shelf.attempt(() -> found(found, cluster))) return 0;
            }
        }
        boolean involved = !contacts.named(tenure.self().node()).isEmpty()
                || founders().contains(tenure.self().address());
        return involved && shelf.fault().isEmpty() ? BUSY_MILLIS : CALM_MILLIS;
    }

    private void found(Verdict.Found found, long cluster) throws IOException {
        byte[] image = found.source().isPresent() ? host.image(found.source().get()) : host.firstImage();
        View group = new View(
                cluster != 0 ? cluster : random.nextLong(1, Long.MAX_VALUE),
                Position.base(found.quorumId()),
                found.voterSet());
        LOG.info(
                "{} founds quorum {} on {}",
                tenure.self().node(),
                found.quorumId(),
                found.voterSet().voters());
        founding = new Founding(group, shelf.known(), found.witnesses(), image);
    }

    private long whilePromised(Census census) {
        problem = "waiting for " + tenure.founder() + " to found the control group";
        boolean abandoned = census.of(tenure.founder())
                .map(report -> report.founding() != tenure.under().quorumId())
                .orElseGet(this::outOfPatience);
        if (abandoned) tenure.leave("the group that it promised to did not start");
        return abandoned ? 0 : BUSY_MILLIS;
    }

    private long whileLed(Census census) {
        settle();
        VoterHost.Standing before = round.standing();
        if (tenure.self().equals(damagedVoter)
                && before.voterSet().majority(voter -> !voter.equals(damagedVoter) && census.votes(voter))) {
            tenure.leave("its files are damaged");
            return 0;
        }
        if (!before.leading()) return CALM_MILLIS;
        noteUnfilled(Stream.concat(before.applied().voterSet().all().stream(), before.voterSet().all().stream())
                .filter(voter -> !census.votes(voter))
                .toList());
        VoterHost.Standing now = host.standing();
        if (!now.equals(before) || now.changing() || !now.applied().voterSet().equals(now.voterSet()))
            return BUSY_MILLIS;
        Census staying = census.without(report -> shelf.retired(report.self()));
        if (voterReplacement.review(staying, now.applied(), tenure.self(), clockMillis.getAsLong())) return 0;
        return host.standing().changing() ? BUSY_MILLIS : CALM_MILLIS;
    }

    /** P1: until its voter has been replaced, a lost voter counts among the two, whatever became of its partitions. */
    private void noteUnfilled(List<Voter> voters) {
        if (!voters.isEmpty())
            problem = "the control log is short of copies until the voters of "
                    + voters.stream().map(Voter::node).distinct().toList() + " are replaced";
    }

    private long whileAdrift(Census census) {
        VoterSet voterSet = round.standing().voterSet();
        List<Voter> silent = voterSet.all().stream()
                .filter(voter -> census.of(voter).isEmpty() && !shelf.retired(voter))
                .toList();
        Predicate<Voter> mayVote =
                voter -> silent.contains(voter) || (census.of(voter).isPresent() && !census.gone(voter));
        boolean leaderSeen = census.leader().isPresent();
        problem = leaderSeen
                ? ""
                : "the control group has no leader"
                        + (silent.isEmpty() ? " yet" : "; waiting for " + QuorumRecovery.names(silent));
        if (host.standing().led()) return 0;
        if (outOfPatience() && (leaderSeen || silent.isEmpty())) tenure.leave("no leader has reached it for long");
        else if (!leaderSeen && !voterSet.has(tenure.self().id())) tenure.leave("the leader that invited it is gone");
        else if (!leaderSeen && !voterSet.majority(mayVote)) tenure.leave("no quorum is left");
        else return BUSY_MILLIS;
        return 0;
    }

    private void settle() {
        metCluster = true;
        problem = "";
        adriftSinceMillis = null;
    }

    private boolean outOfPatience() {
        long now = clockMillis.getAsLong();
        if (adriftSinceMillis == null) adriftSinceMillis = now;
        return now - adriftSinceMillis >= PATIENCE_MILLIS;
    }
}
