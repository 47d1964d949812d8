package io.tidetable.wire;

import java.util.Collection;
import java.util.List;

/**
 * What a deploy is to change. Start from {@link #of} or {@link #ofParameters}.
 *
 * @param keepsJar whether to ignore the job's jar, and keep the one that is running when the controller gets to the deploy
 * @param job its parameters are added to the running ones, or replace those of the same names
 * @param droppedParameters running parameters that do not carry over. A name that ends in {@code *} is a prefix.
 * @param droppedDuties what the running job does, and the new one need not
 * @param changesSince see {@link #withChangesSince}
 * @param basis the job version that must still be running, or {@link #ANY_VERSION}
 */
public record Deployment(
        boolean keepsJar,
        JobSpec job,
        List<String> droppedParameters,
        List<Duty> droppedDuties,
        List<ChangesSince> changesSince,
        int basis) {
    public static final int ANY_VERSION = 0;

    /** @param timeMillis the batch time from which a job has taken the table's changes */
    public record ChangesSince(String table, long timeMillis) {}

    public static Deployment of(JobSpec job) {
        return new Deployment(false, job, List.of(), List.of(), List.of(), ANY_VERSION);
    }

    /** Deploys the running jar again, with these parameters added or changed. */
    public static Deployment ofParameters(List<JobSpec.Parameter> parameters) {
        return new Deployment(true, new JobSpec(new byte[0], parameters), List.of(), List.of(), List.of(), ANY_VERSION);
    }

    /** Removes these running parameters, as {@code job deploy --drop-param} does. */
    public Deployment withoutParameters(Collection<String> names) {
        return new Deployment(keepsJar, job, List.copyOf(names), droppedDuties, changesSince, basis);
    }

    /**
     * Accepts the loss of these duties, as {@code job deploy --drop} does. A deploy that drops any other is refused.
     * It also takes {@code --renamed} and {@code --replaced}, as in {@code Duty.parse("renamed:orders.cents=amount")}.
     */
    public Deployment dropping(Collection<Duty> duties) {
        return new Deployment(keepsJar, job, droppedParameters, List.copyOf(duties), changesSince, basis);
    }

    /** Says since when the job has taken some tables' changes. Releases up to 0.5.0 did not record that. */
    public Deployment withChangesSince(Collection<ChangesSince> dates) {
        return new Deployment(keepsJar, job, droppedParameters, droppedDuties, List.copyOf(dates), basis);
    }

    /** For parameters that were worked out from that job version. The deploy is refused if another has been deployed since. */
    public Deployment basedOn(int version) {
        return new Deployment(keepsJar, job, droppedParameters, droppedDuties, changesSince, version);
    }
}
