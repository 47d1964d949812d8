package io.tidetable.net.auth;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.kind.TableKind;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A right, and where it holds. It is written {@code read}, {@code read:job=abuse}, {@code read:table=videos} or {@code read:output=alerts}.
 *
 * @param name empty for the whole cluster
 */
public record Grant(Right right, Scope scope, String name) {
    private static final Pattern LIMITED = Pattern.compile("(\\w+):(job|table|output)=([A-Za-z][\\w-]{0,63})");

    public enum Scope {
        CLUSTER,
        JOB,
        TABLE,
        OUTPUT
    }

    public Grant {
        if (right == Right.ADMIN && scope != Scope.CLUSTER)
            throw new IllegalArgumentException(
                    "the admin right cannot be limited, since a job's code can reach all that its node can");
        if (scope == Scope.OUTPUT && right != Right.READ)
            throw new IllegalArgumentException("an output can only be read");
        if (scope == Scope.TABLE && name.equals(Catalog.DEAD_LETTERS))
            throw new IllegalArgumentException(
                    "every job has its own " + Catalog.DEAD_LETTERS + ", so limit the right to a job");
    }

    public static Grant of(Right right) {
        return new Grant(right, Scope.CLUSTER, "");
    }

    /** @param table as the catalog names it, so it may be an output's log */
    boolean covers(Right wanted, String table) {
        return right == wanted
                && (scope == Scope.OUTPUT
                        ? table.equals(Outputs.PREFIX + name)
                        : scope == Scope.TABLE && TableKind.guardedAs(table).equals(name));
    }

    /** @throws IllegalArgumentException naming what is wrong */
    public static Grant parse(String text) {
        if (!text.contains(":")) return of(Right.ofLabel(text));
        Matcher parts = LIMITED.matcher(text);
        if (!parts.matches())
            throw new IllegalArgumentException(
                    "'" + text + "' is not RIGHT:job=NAME, RIGHT:table=NAME or read:output=NAME");
        return new Grant(
                Right.ofLabel(parts.group(1)), Scope.valueOf(parts.group(2).toUpperCase(Locale.ROOT)), parts.group(3));
    }

    @Override
    public String toString() {
        return right.label() + (scope == Scope.CLUSTER ? "" : ":" + scope.name().toLowerCase(Locale.ROOT) + "=" + name);
    }
}
