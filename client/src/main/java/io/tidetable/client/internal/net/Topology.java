package io.tidetable.client.internal.net;

import io.tidetable.client.JobId;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.UnknownNameException;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.Outputs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** One cluster map, arranged for look-ups. Immutable. */
public final class Topology {
    private final Reply.ClusterMap map;
    private final JobId job;
    private final List<String> addresses;
    private final Set<String> members;
    private final int[] owners;
    private final List<String> owning;
    private final Set<String> owningSet;
    private final Map<String, Schema> tables = new LinkedHashMap<>();
    private final Map<String, Schema> sources = new LinkedHashMap<>();

    Topology(Reply.ClusterMap map, JobId job) {
        this.job = job;
        this.map = map;
        addresses = map.nodes().stream().map(Reply.Endpoint::address).toList();
        members = Set.copyOf(addresses);
        owners = map.owners().stream().mapToInt(Integer::intValue).toArray();
        owning = Arrays.stream(owners)
                .filter(owner -> owner >= 0)
                .distinct()
                .mapToObj(addresses::get)
                .toList();
        owningSet = Set.copyOf(owning);
        for (Catalog.Table table : map.catalog().tables())
            tables.put(table.name(), new Schema(table.name(), tables.size(), table.fields()));
        for (Catalog.Source source : map.catalog().sources())
            sources.put(
                    source.name(),
                    new Schema(
                                    source.name(),
                                    sources.size(),
                                    source.fields(),
                                    map.catalog().firstWidth(source.name()))
                            .with(Schema.Dropped.in(map.catalog(), source))
                            .inJob(job));
    }

    public Reply.ClusterMap map() {
        return map;
    }

    public long cluster() {
        return map.cluster();
    }

    public long intervalNanos() {
        return TimeUnit.MILLISECONDS.toNanos(map.intervalMillis());
    }

    public List<String> addresses() {
        return addresses;
    }

    boolean hasMember(String address) {
        return members.contains(address);
    }

    /** The addresses of the nodes that own a partition. */
    public List<String> owning() {
        return owning;
    }

    public boolean ownsAny(String address) {
        return owningSet.contains(address);
    }

    public int partitions() {
        return owners.length;
    }

    public int partitionOf(Schema table, RowKey row) {
        return Partitioning.of(table.number(), row.key(), owners.length);
    }

    /** @throws RefusedException UNAVAILABLE while the partition has none */
    public String owner(int partition) {
        if (!hasOwner(partition))
            throw new RefusedException(Refusal.UNAVAILABLE, "partition " + partition + " has no owner");
        return addresses.get(owners[partition]);
    }

    /** The owner's place among the {@link #addresses}, or -1 while the partition has none. */
    public int ownersPlace(int partition) {
        return owners[partition];
    }

    /**
     * The wanted partitions in ascending order, by their owner's address. The caller may change the map.
     *
     * @throws RefusedException UNAVAILABLE while one of them has no owner
     */
    public Map<String, List<Integer>> byOwner(IntPredicate wanted) {
        Map<String, List<Integer>> found = new LinkedHashMap<>();
        for (int partition = 0; partition < owners.length; partition++)
            if (wanted.test(partition))
                found.computeIfAbsent(owner(partition), owner -> new ArrayList<>())
                        .add(partition);
        return found;
    }

    boolean hasOwner(int partition) {
        return owners[partition] >= 0;
    }

    public boolean owns(String address, int partition) {
        return hasOwner(partition) && addresses.get(owners[partition]).equals(address);
    }

    public boolean hasTable(String name) {
        return tables.containsKey(name);
    }

    public Schema table(String name) {
        if (map.withheld().tables().contains(name)) throw new UnknownNameException("table", name);
        return find(tables, "table", name);
    }

    public Schema source(String name) {
        if (map.withheld().sources().contains(name)) throw new UnknownNameException("source", name);
        return find(sources, "source", name);
    }

    /** That source with the fields that it has by now. One that has lost its name, or is withheld, stays as it was. */
    public Schema latest(Schema source) {
        Schema named = sources.getOrDefault(source.name(), source);
        return named.number() == source.number() && !map.withheld().sources().contains(source.name()) ? named : source;
    }

    /**
     * Only a source's number goes to the nodes, and another job's source may have the same number and field types.
     *
     * @throws RefusedException if that number does not stand for that source here
     */
    public void requireSource(Schema source) {
        JobId owner = source.job().orElse(job);
        if (!owner.equals(job))
            throw RefusedException.invalid(
                    owner.name().equals(job.name())
                            ? "this batch was made for another job of the name '%s', and one of the two has been removed: get the job's client and its source again"
                                    .formatted(job.name())
                            : "this batch is for the source '%s' of job '%s', and not for job '%s': send it through client.job(\"%s\")"
                                    .formatted(source.name(), owner.name(), job.name(), owner.name()));
        // A source that is newer than this map is left to the nodes, and so is a dropped table's.
        if (source.number() < 0 || source.number() >= map.catalog().sources().size()) return;
        String here = map.catalog().sources().get(source.number()).name();
        if (!here.equals(source.name()) && !Catalog.isReplaced(here) && !Catalog.isReplaced(source.name()))
            throw RefusedException.invalid(
                    "this batch is for a source '%s', but the source of its number in job '%s' is '%s'"
                            .formatted(source.name(), job.name(), here));
    }

    /** The fields of an output's records, with the number of its table. */
    public Schema output(String name) {
        Schema log = tables.get(Outputs.PREFIX + name);
        if (log == null)
            throw new UnknownNameException("output", name, map.catalog().outputNames());
        return new Schema(name, log.number(), source(log.name()).fields())
                .with(source(log.name()).dropped());
    }

    private static Schema find(Map<String, Schema> schemas, String kind, String name) {
        Schema schema = schemas.get(name);
        if (schema == null)
            throw new UnknownNameException(
                    kind,
                    name,
                    schemas.keySet().stream()
                            .filter(known -> !Catalog.isReplaced(known) && !Outputs.belongsToAnOutput(known))
                            .toList());
        return schema;
    }
}
