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
     */
    Source follow(String output);

    /**
     * A table that the cluster keeps equal to one which another job has {@linkplain Table#publish published}, as of a whole epoch of
     * that job. Declare the fields that this job needs. Stages can look rows up and take its changes, and nothing else can write it.
     *
     * @param name the copy's own, since the names of tables are unique in a cluster
     */
    Table copyOf(String table, String name);
}
