package io.tidetable.client.internal.jobs;

import io.tidetable.wire.Status;
import io.tidetable.wire.Status.NodeStatus;
import io.tidetable.wire.codec.Format;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a machine is still needed, for its copies or its vote in any job. Each job has members, copies and voters of its
 * own, and knows only those. The states in the status, its health, retirements and the end of a handover all rest on this class.
 */
public final class NodeNeeds {
    private static final int VOTERS = 5;
    private static final String DRAINED = "drained";
    private static final String DRAINING = "draining";

    /** The states of a member that has copies or a vote, or may be given some. */
    private static final Set<String> IN_USE = Set.of("up", "slow", DRAINING);

    private NodeNeeds() {}

    /** Whether the node runs, and is not drained. It must then not be retired. */
    public static boolean isInUse(Status ofAllJobs, String node) {
        return find(ofAllJobs.nodes(), node).filter(NodeNeeds::isInUse).isPresent();
    }

    /**
     * Whether a node that is about to stop must still wait: for its copies, or until another node has its vote, if one is free.
     * A vote that the quorum needs is never given up. A status without a controller cannot say.
     *
     * @param returning whether it comes back with its disk, and so keeps its vote
     */
    public static boolean holdsUpStop(Status status, String node, boolean returning) {
        List<NodeStatus> staying = status.nodes().stream()
                .filter(each -> isInUse(each) && !isLeaving(each))
                .toList();
        // A controller of release 0.9 leaves the vote where it is.
        boolean voteMoves = !status.release().equals(Format.V8.release()) && staying.size() >= VOTERS;
        boolean quorumStays = staying.stream().filter(NodeStatus::voter).count() > VOTERS / 2;
        boolean waitsForVote = !returning && (voteMoves || !quorumStays);
        return status.controller().isEmpty()
                || status.controller().equals(node)
                || find(status.nodes(), node)
                        .map(own -> !isMember(own) || own.holdsCopies() || (own.voter() && waitsForVote))
                        .orElse(true);
    }

    /** Whether the node is given no more work, because it is drained or is about to stop. */
    public static boolean isLeaving(Status status, String node) {
        return find(status.nodes(), node).filter(NodeNeeds::isLeaving).isPresent();
    }

    public static String whyNotRetired(String node) {
        return "node '" + node + "' is up, and a job needs its copies or its vote: drain it first";
    }

    public static boolean isDrained(NodeStatus node) {
        return node.state().equals(DRAINED);
    }

    /** One job's status, in which a node is drained only if the other jobs do without it too. */
    public static Status confirmDrains(Status job, List<NodeStatus> ofAllJobs) {
        List<NodeStatus> nodes = job.nodes().stream()
                .map(node -> isDrained(node)
                                && find(ofAllJobs, node.id())
                                        .map(NodeNeeds::isInUse)
                                        .orElse(true)
                        ? with(node, DRAINING, node.voter(), node.holdsCopies())
                        : node)
                .toList();
        return job.covering(
                job.jobs(), job.healthy(), job.readyForRestart(), job.problems(), job.problemCodes(), nodes);
    }

    /**
     * A node of main, with what the named jobs need of it.
     *
     * @param jobs the statuses of those that have answered through a controller
     * @param allHeard whether that is all of them. A job that cannot say may need any node that runs.
     */
    static NodeStatus inAllJobs(NodeStatus node, List<Status> jobs, boolean allHeard) {
        boolean voter = node.voter();
        boolean holdsCopies = node.holdsCopies() || (isMember(node) && !allHeard);
        Optional<NodeStatus> inUse = Optional.empty();
        for (Status job : jobs) {
            Optional<NodeStatus> there = find(job.nodes(), node.id());
            voter |= there.filter(NodeStatus::voter).isPresent();
            // A node that has dropped out of a job counts as one of its lost machines until the job has repaired
            // itself.
            holdsCopies |= there.filter(NodeNeeds::isMember)
                    .map(NodeStatus::holdsCopies)
                    .orElse(isMember(node) && lacksCopies(job));
            if (inUse.isEmpty()) inUse = there.filter(NodeNeeds::isInUse);
        }
        String state = node.state();
        if (isDrained(node) && (voter || holdsCopies || inUse.isPresent())) state = DRAINING;
        else if (!isMember(node) && inUse.isPresent()) state = inUse.get().state();
        return with(node, state, voter, holdsCopies);
    }

    /** The faults that show only when a named job's nodes are compared with those of main. */
    static List<String> mismatches(Status job, Status main) {
        List<String> missing = main.nodes().stream()
                .filter(node -> node.state().equals("up")
                        && find(job.nodes(), node.id())
                                .filter(NodeNeeds::isMember)
                                .isEmpty())
                .map(NodeStatus::id)
                .toList();
        List<String> leftBehind = main.nodes().stream()
                .filter(node -> !isMember(node) && !job.controller().isEmpty() && isInUse(job, node.id()))
                .map(NodeStatus::id)
                .toList();
        List<String> faults = new ArrayList<>();
        if (!missing.isEmpty()) faults.add("the nodes " + missing + " are up, but have not joined this job");
        if (!leftBehind.isEmpty())
            faults.add(
                    "the nodes " + leftBehind + " have dropped out of the job main, but this job still counts on them;"
                            + " their logs say why, and stopping one loses a machine");
        return faults;
    }

    private static boolean lacksCopies(Status job) {
        return job.partitions().shortOfCopies() > 0 || job.partitions().recovering() > 0;
    }

    private static boolean isInUse(NodeStatus node) {
        return IN_USE.contains(node.state());
    }

    private static boolean isLeaving(NodeStatus node) {
        return isDrained(node) || node.state().equals(DRAINING);
    }

    private static boolean isMember(NodeStatus node) {
        return isInUse(node) || isDrained(node);
    }

    private static Optional<NodeStatus> find(List<NodeStatus> nodes, String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    private static NodeStatus with(NodeStatus node, String state, boolean voter, boolean holdsCopies) {
        return new NodeStatus(
                node.id(),
                node.address(),
                state,
                voter,
                node.domain(),
                node.weight(),
                node.owned(),
                node.inherited(),
                node.load(),
                holdsCopies,
                node.release());
    }
}
