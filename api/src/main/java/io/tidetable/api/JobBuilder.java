package io.tidetable.api;

import java.time.Duration;

/** What a {@link Job} declares itself with. Names are letters, digits and underscores, and start with a letter. */
public interface JobBuilder {
    /** A parameter given at deploy. A deploy that gives one which the job never asks for is refused. */
    String parameter(String name, String otherwise);

    int intParameter(String name, int otherwise);

    Source source(String name);

    Table table(String name);

    /** @param keepFor for how long, in batch time, readers can get a record. It is held in memory for that long. */
    Output output(String name, Duration keepFor);

    /** A schema for the records between stages. */
    Schema schema(String name);

    /**
     * A source that gets every record of another job's output exactly once, by whole epochs of that job. It has the output's name.
     * Declare the fields that this job needs, under the names and types that the output has.
     *
     * <p>If the feed has fallen behind, each record waits until the copies of the same job's tables have all changes up
     * to the record's epoch. If a field {@code replaces} another, the feed stops at a record from before the new field.
     * Then deploy a job that reads both fields until it has caught up, or one that ignores the old field.
     */
    Source follow(String output);

    /**
     * A table that the cluster keeps equal to one which another job has {@linkplain Table#publish published}, as of a whole epoch of
     * that job. Declare the fields that this job needs. Stages can look rows up and take its changes, and nothing else can write it.
     *
     * <p>Copies load before followed outputs go on. If one copy's changes look up another copy, the other loads first.
     * Copies that look up each other load in the order of their declaration. A copy loads anew when either job changes
     * its fields, and filling a newly copied field is no change. At the memory limit, it loads anew once the table has
     * fewer rows than the copy, and deletes the surplus rows first.
     *
     * <p>Before a deploy adds or changes a copy, the running job applies all saved updates. If it commits no epoch for
     * 5 s, the deploy is refused.
     *
     * @param name the copy's own, since the names of tables are unique in a cluster
     */
    Table copyOf(String table, String name);
}
