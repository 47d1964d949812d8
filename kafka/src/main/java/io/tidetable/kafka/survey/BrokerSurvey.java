package io.tidetable.kafka.survey;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a topic's partitions and leaders with every broker.
 *
 * <p>A broker that is cut off from Kafka's controller goes on answering as the leader that it was, and Kafka's clients stay with it.
 * Only the other brokers know better: they name another leader, and once the controller has fenced the broker they leave it out of
 * their lists. So a topic is confirmed if all members describe it alike. If some members are silent, the others must be a majority,
 * and must reach the controller. One thread.
 */
public final class BrokerSurvey implements AutoCloseable {
    /** How long the other brokers may take once the first has answered. */
    private static final int STRAGGLER_MILLIS = 300;

    private final SourceSettings settings;
    private final List<String> named;

    /** By address, as are the lists. */
    private final Map<String, Witness> witnesses = new HashMap<>();

    /** The ids of the brokers that any broker lists. */
    private final Map<String, Integer> listed = new HashMap<>();

    private Set<String> members = Set.of();

    /** The brokers that answered when the members were last worked out. */
    private Set<String> heard = Set.of();

    private @Nullable Future<Map<String, Integer>> discovery;

    public BrokerSurvey(SourceSettings settings) {
        this.settings = settings;
        named = new AdminClientConfig(settings.adminConfig()).getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
    }

    /**
     * Takes one round trip while all brokers answer and agree.
     *
     * @param any a client of any broker, which tells of brokers that have joined
     * @param last the topic as it was described before, if it was
     */
    public Verdict ask(Admin any, @Nullable Topic last) throws ExecutionException, InterruptedException {
        discover(any);
        Set<String> asked = new HashSet<>(named);
        asked.addAll(listed.keySet());
        dismissAllBut(asked);
        Map<String, Optional<TopicView>> views =
                askEach(asked, admin -> Questions.topic(admin, settings.topic(), last));
        boolean settled = views.keySet().equals(heard) && heard.containsAll(members) && members.equals(listed.keySet());
        if (!settled || Set.copyOf(views.values()).size() > 1) findMembers(views.keySet());
        views.keySet().retainAll(members);
        Set<Optional<TopicView>> distinct = Set.copyOf(views.values());
        if (distinct.size() > 1)
            return new Verdict(
                    members, Optional.empty(), Optional.of("the brokers differ on its partitions or their leaders"));
        return new Verdict(members, distinct.stream().flatMap(Optional::stream).findAny(), doubt(views.keySet()));
    }

    /** Waits only while no broker is known. Otherwise the answer serves a later round. */
    private void discover(Admin any) throws ExecutionException, InterruptedException {
        if (listed.isEmpty()) listed.putAll(Questions.brokers(any).get());
        if (discovery != null && !discovery.isDone()) return;
        if (discovery != null && discovery.state() == Future.State.SUCCESS) listed.putAll(discovery.resultNow());
        discovery = Questions.brokers(any);
    }

    private void findMembers(Set<String> answering) throws ExecutionException, InterruptedException {
        Map<String, Map<String, Integer>> lists =
                askEach(answering, admin -> Questions.brokers(admin).get());
        // A broker that is starting lists none.
        lists.values().removeIf(Map::isEmpty);
        heard = lists.keySet();
        if (lists.isEmpty()) return;
        listed.clear();
        lists.values().forEach(listed::putAll);
        Set<String> inAll = new TreeSet<>(listed.keySet());
        lists.values().forEach(list -> inAll.retainAll(list.keySet()));
        members = inAll;
    }

    private Optional<String> doubt(Set<String> answering) throws ExecutionException, InterruptedException {
        if (heard.isEmpty()) return Optional.of("the brokers " + listed.keySet() + " do not answer");
        if (members.isEmpty()) return Optional.of("the brokers " + listed.keySet() + " do not know of each other");
        Set<String> silent = new TreeSet<>(members);
        silent.removeAll(answering);
        // Brokers that are cut off together answer as they would if the silent ones had just died.
        boolean confirmed = silent.isEmpty()
                || (answering.size() > silent.size()
                        && askEach(answering, Questions::reachesController).containsValue(true));
        return confirmed ? Optional.empty() : Optional.of("the brokers " + silent + " do not answer");
    }

    /** The answers, by address. A silent broker is not waited for while others answer, so a dead one slows one round only. */
    private <T> Map<String, T> askEach(Collection<String> addresses, PinnedAdmin.Question<T> question)
            throws ExecutionException, InterruptedException {
        Map<String, CompletableFuture<Optional<T>>> pending = new HashMap<>();
        List<CompletableFuture<?>> awaited = new ArrayList<>();
        for (String address : addresses) {
            Witness witness = witnesses.computeIfAbsent(address, _ -> new Witness(settings.adminConfig(), address));
            boolean silent = witness.isSilent();
            Integer id = listed.get(address);
            var answer = witness.ask(id == null ? OptionalInt.empty() : OptionalInt.of(id), question);
            pending.put(address, answer);
            if (!silent) awaited.add(answer);
        }
        var all = CompletableFuture.allOf(
                (awaited.isEmpty() ? pending.values() : awaited).toArray(CompletableFuture<?>[]::new));
        for (var answer : pending.values()) {
            var _ = answer.thenAccept(found -> {
                if (found.isEmpty()) return;
                var _ = all.completeOnTimeout(null, STRAGGLER_MILLIS, TimeUnit.MILLISECONDS);
            });
        }
        all.get();
        Map<String, T> answers = new HashMap<>();
        pending.forEach(
                (address, answer) -> answer.getNow(Optional.empty()).ifPresent(found -> answers.put(address, found)));
        return answers;
    }

    private void dismissAllBut(Set<String> addresses) {
        witnesses.forEach((address, witness) -> {
            if (!addresses.contains(address)) witness.close();
        });
        witnesses.keySet().retainAll(addresses);
    }

    @Override
    public void close() {
        dismissAllBut(Set.of());
    }
}
