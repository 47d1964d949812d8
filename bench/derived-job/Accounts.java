import io.tidetable.api.*;
import java.time.Duration;

/** For bench/derived. With {@code derived}, the accounts have an index, a history and a ranking within countries. */
public final class Accounts implements Job {
    @Override
    public void define(JobBuilder job) {
        Source signups = job.source("signups");
        StringField id = signups.key("id");
        StringField givenEmail = signups.string("email");
        StringField givenCountry = signups.string("country");
        IntegerField givenScore = signups.integer("score");
        Table accounts = job.table("accounts");
        StringField email = accounts.string("email");
        StringField country = accounts.string("country");
        IntegerField score = accounts.integer("score");
        IntegerField label = accounts.integer("label");
        signups.keyBy(id).fold("sign_up", accounts, (signup, row, context) -> {
            row.set(email, signup, givenEmail);
            row.set(country, signup, givenCountry);
            row.set(score, signup.get(givenScore));
        });
        accounts.rankBy(score);
        if (job.intParameter("derived", 0) == 1)
            accounts.index(email).keepHistory(Duration.ofDays(30), label).rankBy(score, country);
    }
}
