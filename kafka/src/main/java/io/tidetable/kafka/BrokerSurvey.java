package io.tidetable.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Asks every broker which brokers there are. One that is cut off from Kafka's controller goes on answering as the leader and
 * coordinator that it was, and Kafka's clients stay with it. Only the others know better, and they leave it out of their lists.
 * No public client can put a question to a chosen broker, so this uses the layer beneath them. One thread.
 */
final class BrokerSurvey implements AutoCloseable {
    /**
     * @param disputed the ids of the brokers that some list and others do not
     * @param agreed the addresses of those that all list
     * @param unheard those of them that have no say
     * @param withoutController whether the others were asked to pass a question on to Kafka's controller, and none could
     * @param differOnTopic whether they gave other partitions or leaders, as one does that is cut off and not yet fenced
     */
    record Verdict(
            Set<Integer> disputed,
            Set<String> agreed,
            Set<String> unheard,
            boolean withoutController,
            boolean differOnTopic) {
        /** Whether some brokers may have been made leaders without the knowledge of others that answer. */
        boolean mayBeOutdated() {
            return isOfMinority() || withoutController || differOnTopic;
        }

        /** Why they {@link #mayBeOutdated}. */
        String doubt() {
            return differOnTopic
                    ? "the brokers differ on its partitions or their leaders, so some may be cut off from Kafka's controller"
                    : "the brokers " + unheard
                            + " do not answer, so those that do may be cut off from Kafka's controller, and lack new records";
        }

        /** Whether the brokers that answer are too few to speak for Kafka. */
        boolean isOfMinority() {
            return agreed.size() > 1 && 2 * unheard.size() >= agreed.size();
        }

        /** Settings for a client that learns of Kafka from the agreed brokers, and so never hears of a deposed one. */
        Map<String, String> steer(Map<String, String> settings) {
            if (disputed.isEmpty()) return settings;
            if (agreed.isEmpty())
                throw new IllegalStateException("the brokers " + disputed
                        + " do not know of each other, so some are cut off from Kafka's controller");
            return startingAt(agreed, settings);
        }
    }

    /** A topic as a broker described it, and when that broker was asked. */
    record Sighting(Topic topic, long askedNanos) {}

    static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final int POLL_MILLIS = 10;

    /** For news of a broker that has come or gone to reach all the others. */
    private static final Duration NEWS_DELAY = Duration.ofMillis(100);

    private final List<String> bootstrap;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final ControllerProbe controller;

    /** By address. The ids are made up, since a bootstrap address has none. */
    private final Map<String, Node> nodes = new HashMap<>();

    /** The last list that came on each open connection. */
    private final Map<String, Collection<Node>> lists = new HashMap<>();

    /** Connections that are not waited for until they answer again, so that a dead broker slows one round only. */
    private final Set<String> silent = new HashSet<>();

    private Verdict last = new Verdict(Set.of(), Set.of(), Set.of(), false, false);

    /** The brokers are asked about this topic too, which saves the admin client's two round trips. */
    private final @Nullable String topic;

    private @Nullable Sighting sighting;

    BrokerSurvey(Map<String, ?> settings, @Nullable String topic) {
        this.topic = topic;
        var config = new AdminClientConfig(settings);
        bootstrap = config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
        client = connect(config, "survey");
        controller = new ControllerProbe(connect(config, "controller-probe"));
    }

    private NetworkClient connect(AdminClientConfig config, String name) {
        return ClientUtils.createNetworkClient(
                config,
                bootstrap,
                "tidetable-" + name,
                metrics,
                name,
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                (int) TIMEOUT.toMillis(),
                null,
                new ManualMetadataUpdater(targets()),
                new DefaultHostResolver(),
                null,
                null);
    }

    static Map<String, String> startingAt(Set<String> addresses, Map<String, String> settings) {
        Map<String, String> changed = new HashMap<>(settings);
        changed.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, String.join(",", addresses));
        return changed;
    }

    /** Whether some brokers answered in the last round, but none that the settings name, so that a new client would find none. */
    boolean hasOutlivedNamed() {
        return !last.agreed().isEmpty()
                && bootstrap.stream()
                        .map(nodes::get)
                        .noneMatch(node -> node != null && lists.containsKey(node.idString()));
    }

    /** As {@link Verdict#steer} after the last round, and also past named brokers that have gone. */
    Map<String, String> steer(Map<String, String> settings) {
        return hasOutlivedNamed() ? startingAt(last.agreed(), settings) : last.steer(settings);
    }

    static Verdict once(Map<String, ?> settings) throws InterruptedException {
        try (var survey = new BrokerSurvey(settings, null)) {
            return survey.ask(TIMEOUT);
        }
    }

    /** Waits so long for the brokers' answers. One that stays silent has no say. */
    Verdict ask(Duration patience) throws InterruptedException {
        Verdict verdict = round(patience);
        if (!verdict.disputed().equals(last.disputed()) || verdict.differOnTopic()) {
            Thread.sleep(NEWS_DELAY);
            verdict = round(patience);
        }
        // Brokers that are cut off together answer as they would if the unheard ones had just died.
        if (!verdict.unheard().isEmpty() && !verdict.isOfMinority() && !controller.answers(heard(verdict), patience))
            verdict =
                    new Verdict(verdict.disputed(), verdict.agreed(), verdict.unheard(), true, verdict.differOnTopic());
        last = verdict;
        return verdict;
    }

    private List<Node> heard(Verdict verdict) {
        return verdict.agreed().stream()
                .filter(address -> !verdict.unheard().contains(address))
                .map(nodes::get)
                .toList();
    }

    Verdict last() {
        return last;
    }

    /** From the last round. Empty if the broker was silent or lacks the topic, or if any is in dispute. */
    Optional<Sighting> sighting() {
        return Optional.ofNullable(sighting).filter(_ -> last.disputed().isEmpty());
    }

    private Verdict round(Duration patience) throws InterruptedException {
        long beganNanos = System.nanoTime();
        sighting = null;
        // Each earlier question to this one has been answered, so its next answer is no older than this round.
        Node witness = targets().stream()
                .filter(node -> !silent.contains(node.idString()) && !client.hasInFlightRequests(node.idString()))
                .findFirst()
                .orElse(null);
        long deadline = Time.SYSTEM.hiResClockMs() + patience.toMillis();
        Set<String> asked = new HashSet<>();
        Set<String> ended = new HashSet<>();
        Set<Map<Integer, Integer>> leaderEpochs = new HashSet<>();
        List<String> awaited;
        do {
            if (Thread.interrupted()) throw new InterruptedException();
            for (Node node : targets()) if (!asked.contains(node.idString()) && send(node)) asked.add(node.idString());
            for (ClientResponse response : client.poll(POLL_MILLIS, Time.SYSTEM.milliseconds())) {
                if (!(response.responseBody() instanceof MetadataResponse answer)) continue;
                // A broker that is starting lists none.
                if (!answer.brokers().isEmpty()) lists.put(response.destination(), answer.brokers());
                for (MetadataResponse.TopicMetadata found : answer.topicMetadata())
                    if (found.error() == Errors.NONE) leaderEpochs.add(leaderEpochs(found));
                if (witness != null && response.destination().equals(witness.idString())) sight(answer, beganNanos);
                silent.remove(response.destination());
                ended.add(response.destination());
            }
            for (Node node : nodes.values()) {
                if (!client.connectionFailed(node)) continue;
                lists.remove(node.idString());
                silent.add(node.idString());
            }
            awaited = targets().stream()
                    .map(Node::idString)
                    .filter(id -> !ended.contains(id) && !silent.contains(id))
                    .toList();
        } while (!awaited.isEmpty() && Time.SYSTEM.hiResClockMs() < deadline);
        silent.addAll(awaited);
        lists.keySet().retainAll(targets().stream().map(Node::idString).toList());
        Verdict verdict = judge(lists.values(), leaderEpochs.size() > 1);
        nodes.forEach((address, node) -> {
            if (verdict.agreed().contains(address) && !lists.containsKey(node.idString()))
                verdict.unheard().add(address);
        });
        return verdict;
    }

    private void sight(MetadataResponse answer, long askedNanos) {
        for (MetadataResponse.TopicMetadata found : answer.topicMetadata()) {
            if (found.error() != Errors.NONE) continue;
            var described = new Topic(
                    found.topic(),
                    found.topicId().toString(),
                    found.partitionMetadata().size());
            sighting = new Sighting(described, askedNanos);
        }
    }

    /** By partition. */
    private static Map<Integer, Integer> leaderEpochs(MetadataResponse.TopicMetadata topic) {
        return topic.partitionMetadata().stream()
                .collect(Collectors.toMap(
                        MetadataResponse.PartitionMetadata::partition, each -> each.leaderEpoch.orElse(-1)));
    }

    private boolean send(Node node) {
        long now = Time.SYSTEM.milliseconds();
        if (!client.ready(node, now)) return false;
        var question = new MetadataRequest.Builder(topic != null ? List.of(topic) : List.of(), false);
        client.send(client.newClientRequest(node.idString(), question, now, true), now);
        return true;
    }

    private List<Node> targets() {
        return Stream.concat(
                        bootstrap.stream().filter(address -> Utils.getPort(address) != null),
                        lists.values().stream().flatMap(Collection::stream).map(BrokerSurvey::address))
                .distinct()
                .map(address -> nodes.computeIfAbsent(
                        address, _ -> new Node(-1 - nodes.size(), Utils.getHost(address), Utils.getPort(address))))
                .toList();
    }

    private static Verdict judge(Collection<Collection<Node>> lists, boolean answersDiffer) {
        List<Set<Integer>> ids = lists.stream()
                .map(list -> list.stream().map(Node::id).collect(Collectors.toSet()))
                .toList();
        // A broker in dispute is bound to have an old view, and clients are steered past it.
        boolean differOnTopic = answersDiffer && ids.stream().distinct().count() == 1;
        var verdict = new Verdict(new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), false, differOnTopic);
        lists.stream().flatMap(Collection::stream).forEach(broker -> {
            if (ids.stream().allMatch(list -> list.contains(broker.id())))
                verdict.agreed().add(address(broker));
            else verdict.disputed().add(broker.id());
        });
        return verdict;
    }

    private static String address(Node broker) {
        return Utils.formatAddress(broker.host(), broker.port());
    }

    @Override
    public void close() {
        client.close();
        controller.close();
        metrics.close();
    }
}
