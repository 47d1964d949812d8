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
}
