import io.tidetable.api.*;

public final class Clicks implements Job {
    @Override
    public void define(JobBuilder job) {
        Source clicks = job.source("clicks");
        StringField page = clicks.key("page");
        IntegerField weight = clicks.integer("weight");
        if (job.intParameter("more", 0) == 1) clicks.integer("extra");
        Table pages = job.table("pages");
        IntegerField count = pages.integer("clicks");
        clicks.keyBy(page).fold("count", pages, (click, row, context) -> row.add(count, click.get(weight)));
    }
}
