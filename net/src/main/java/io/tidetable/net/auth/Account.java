package io.tidetable.net.auth;

import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A caller whose credentials have been checked.
 *
 * @param rights those that hold everywhere
 * @param limited those that hold for one job, table or output
 */
public record Account(String name, Set<Right> rights, Set<Grant> limited) {
    /** A caller without credentials, on a cluster that is open on loopback. Deploying runs code, so it is no admin. */
    public static final Account ANONYMOUS = new Account("anonymous", Set.of(Right.READ, Right.UPDATE, Right.INGEST));

    /** The nodes themselves, which send in what they read from Kafka, read outputs for it, and delete the dead letters that a sink has written after all. No account in a file can have this name. */
    public static final Account SOURCES = new Account("(sources)", Set.of(Right.INGEST, Right.READ, Right.UPDATE));

    /** The controller's node, which finishes pending erasures. No account in a file can have this name. */
    public static final Account ERASURES = new Account("(erasures)", Set.of(Right.READ, Right.UPDATE, Right.ADMIN));

    /** The nodes themselves, which check named jobs and claim their names. No account in a file can have this name. */
    public static final Account JOBS = new Account("(jobs)", Set.of(Right.READ, Right.ADMIN));

    /** The nodes themselves, which save and load the parts of backups. No account in a file can have this name. */
    public static final Account BACKUPS = new Account("(backups)", EnumSet.allOf(Right.class));

    public Account {
        // Each request asks it, and an enum set answers with one bit.
        rights = Collections.unmodifiableSet(rights.isEmpty() ? EnumSet.noneOf(Right.class) : EnumSet.copyOf(rights));
    }

    public Account(String name, Set<Right> rights) {
        this(name, rights, Set.of());
    }

    static Account of(String name, Collection<Grant> grants) {
        return new Account(
                name,
                grants.stream()
                        .filter(grant -> grant.scope() == Grant.Scope.CLUSTER)
                        .map(Grant::right)
                        .collect(Collectors.toSet()),
                grants.stream()
                        .filter(grant -> grant.scope() != Grant.Scope.CLUSTER)
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** This account as that job's process sees it: a right that is limited to the job holds everywhere. */
    public Account inJob(String job) {
        if (limited.isEmpty()) return this;
        return of(
                name,
                grants().filter(grant ->
                                grant.scope() != Grant.Scope.JOB || grant.name().equals(job))
                        .map(grant -> grant.scope() == Grant.Scope.JOB ? Grant.of(grant.right()) : grant)
                        .toList());
    }

    /** This account without the rights that are limited to one of those tables. */
    public Account withoutTables(Predicate<String> tables) {
        Predicate<Grant> goes = grant -> grant.scope() == Grant.Scope.TABLE && tables.test(grant.name());
        return limited.stream().anyMatch(goes)
                ? of(name, grants().filter(goes.negate()).toList())
                : this;
    }

    /** What both this account and that one may do. */
    Account narrowedTo(Account other) {
        return of(
                name,
                Stream.concat(grants().filter(other::has), other.grants().filter(this::has))
                        .toList());
    }

    public boolean may(Right right) {
        return rights.contains(right);
    }

    public boolean mayOn(Right right, String table) {
        return may(right) || limited.stream().anyMatch(grant -> grant.covers(right, table));
    }

    /** Whether it has the right for any job or table. */
    public boolean maySomewhere(Right right) {
        return may(right) || (!limited.isEmpty() && limited.stream().anyMatch(grant -> grant.right() == right));
    }

    private boolean has(Grant grant) {
        return may(grant.right()) || limited.contains(grant);
    }

    private Stream<Grant> grants() {
        return Stream.concat(rights.stream().map(Grant::of), limited.stream());
    }

    /** The message for refusing this account. */
    public String lacks(Right right) {
        return "account '" + name + "' lacks the " + right.label() + " right";
    }
}
