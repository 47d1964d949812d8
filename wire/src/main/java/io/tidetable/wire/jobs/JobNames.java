package io.tidetable.wire.jobs;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The names by which clients find a job. Tables and outputs are unique in the cluster, and sources are not.
 *
 * @param version the job version that has these names
 * @param deployed false while they are only reserved for a deploy, which may yet fail
 * @param follows the other jobs' outputs that its feeds read
 */
public record JobNames(
        int version,
        boolean deployed,
        List<String> tables,
        List<String> outputs,
        List<String> sources,
        List<String> follows) {
    /** A job's reports may arrive in any order. Two reservations for one version are both kept, since either may be the one that is deployed. */
    public JobNames after(JobNames report) {
        if (report.version != version) return report.version > version ? report : this;
        if (deployed || report.deployed) return deployed ? this : report;
        return reservedWith(report);
    }

    /** These names and those others, as a reservation for this version. */
    public JobNames reservedWith(JobNames other) {
        return new JobNames(
                version,
                false,
                union(tables, other.tables),
                union(outputs, other.outputs),
                union(sources, other.sources),
                union(follows, other.follows));
    }

    public JobNames withTables(List<String> more) {
        return new JobNames(version, deployed, union(tables, more), outputs, sources, follows);
    }

    public boolean containsAll(JobNames other) {
        return tables.containsAll(other.tables)
                && outputs.containsAll(other.outputs)
                && sources.containsAll(other.sources)
                && follows.containsAll(other.follows);
    }

    public boolean follows(JobNames upstream) {
        return !Collections.disjoint(follows, upstream.outputs);
    }

    /** The refusal for these names, if the job of that name has one of the tables or outputs. */
    public Optional<String> clashWith(String job, JobNames taken) {
        return Stream.concat(
                        tables.stream().filter(taken.tables::contains).map(name -> "table '" + name + "'"),
                        outputs.stream().filter(taken.outputs::contains).map(name -> "output '" + name + "'"))
                .findFirst()
                .map(name -> "the name of " + name + " is taken by job '" + job
                        + "'. Names of tables and outputs are unique in a cluster, so choose another");
    }

    private static List<String> union(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }
}
