import io.tidetable.client.*;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Updater ADDRESS makes fifty plain updates a second, each of a new row, until its input ends. It prints those that fail, also when retried. */
public class Updater {
    public static void main(String[] args) throws Exception {
        Tidetable client = Tidetable.connect(ClientOptions.of(List.of(args[0])));
        Session session = client.session();
        System.out.println("ready");
        for (int i = 0; System.in.available() == 0; i++, Thread.sleep(20)) {
            String row = "r" + i;
            session.updateAsync(Update.of(RowKey.of("counts", row)).add("count", 1)).whenComplete((saved, failure) -> {
                Throwable why = failure instanceof CompletionException ? failure.getCause() : failure;
                if (why == null) System.out.println("ok " + row);
                else if (why instanceof OutcomeUnknownException unknown)
                    session.updateAsync(unknown.retry().orElseThrow())
                            .whenComplete((again, still) -> System.out.println((still == null ? "ok " : "failed ") + row + " " + still));
                else System.out.println("refused " + row + " " + why);
            });
        }
        Thread.sleep(23_000);
        System.exit(0);
    }
}
