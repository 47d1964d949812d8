package io.tidetable.core.controller.admin;

import io.tidetable.wire.JobSpec.Parameter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a deploy makes of the running job's parameters. They carry over, since one that was merely forgotten could turn a
 * source off or change every answer.
 *
 * @param dropped names, or prefixes that end in {@code *}
 */
record ParameterChange(List<Parameter> running, List<Parameter> given, List<String> dropped) {
    static final String ALL = "*";

    List<Parameter> result() {
        return Stream.concat(carried(), given.stream()).toList();
    }

    /** A mistyped name would leave in force what was meant to go. */
    List<String> unknownDrops() {
        return dropped.stream()
                .filter(drop -> !drop.equals(ALL) && running.stream().noneMatch(old -> matches(drop, old)))
                .toList();
    }

    /** The job may have been refused for a parameter that the operator did not type. */
    String explain(String refusal) {
        List<String> names = carried().map(Parameter::name).toList();
        return names.isEmpty()
                ? refusal
                : refusal + ". The parameters " + names + " carry over, unless they are dropped (--drop-param NAME)";
    }

    private Stream<Parameter> carried() {
        return running.stream()
                .filter(old -> given.stream().noneMatch(anew -> anew.name().equals(old.name())))
                .filter(old -> dropped.stream().noneMatch(drop -> matches(drop, old)));
    }

    private static boolean matches(String drop, Parameter parameter) {
        return drop.endsWith(ALL)
                ? parameter.name().startsWith(drop.substring(0, drop.length() - ALL.length()))
                : parameter.name().equals(drop);
    }
}
