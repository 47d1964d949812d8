import io.tidetable.api.*;

/** Counts hits by page. */
public final class Hits implements Job {
    @Override
    public void define(JobBuilder job) {
        Source hits = job.source("hits");
        StringField page = hits.key("page");
        Table pages = job.table("pages");
        IntegerField count = pages.integer("count");
        hits.keyBy(page).fold("count", pages, (event, row, context) -> row.add(count, 1));
    }
}
