package io.tidetable.api;

/** What a {@link Job} declares itself with. Names are letters, digits and underscores, and start with a letter. */
public interface JobBuilder {
    /** A parameter given at deploy. A deploy that gives one which the job never asks for is refused. */
    String parameter(String name, String otherwise);

    int intParameter(String name, int otherwise);

    Source source(String name);

    Table table(String name);

    /** A schema for the records between stages. */
    Schema schema(String name);
}
