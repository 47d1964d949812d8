"""Retries one add until the cluster has forgotten its key. memory-limit=1GiB, key-lifetime=5s and one partition only shorten the time."""
import subprocess, threading, time, uuid
from stand import CONTROL, Cluster, JDK, LIB, Setup, say, wait, write

MOST = 50_000 if CONTROL else 12_000_000
FILLER = """
import io.tidetable.client.*;
import java.util.*;
import java.util.concurrent.*;

public class Filler {
    public static void main(String[] a) throws Exception {
        Tidetable client = Tidetable.connect(ClientOptions.of(List.of(a[0])));
        Semaphore room = new Semaphore(10_000);
        for (long n = 0, most = Long.parseLong(a[1]); n < most; n++) {
            room.acquire();
            client.session().updateAsync(Update.of("videos", "v" + n % 1000).add("strikes", 1).withKey("ticket-" + n)).whenComplete((r, e) -> room.release());
        }
        room.acquire(10_000);
        System.exit(0);
    }
}"""


def test(erase):
    cluster = Cluster(None, "--key-lifetime", "5s", memory="1GiB", partitions=1)
    update = lambda row, key: cluster.retried("/v1/tables/viewers/rows/" + row, b'{"add":{"strikes":1}}', {"Idempotency-Key": key})
    key, began = str(uuid.uuid4()), time.time()
    if update("ann", key)[0] != 200:
        raise Setup("the first try failed")

    def tick():  # A key's lifetime is counted in epochs, which need input.
        while True:
            cluster.call("/v1/tables/viewers/rows/bob", b'{"add":{"strikes":1}}', {"Idempotency-Key": str(uuid.uuid4())})
            time.sleep(0.3)
    threading.Thread(target=tick, daemon=True).start()
    if erase:
        cluster.tt("erase", "viewers", "ann")
    wait("the key to expire", lambda: update("ann", key)[0] == 422, 60, 1)
    filler = subprocess.Popen([JDK + "/bin/java", "-Xmx512m", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                               "-cp", LIB + "/*", write("Filler.java", FILLER), cluster.nodes[0]["address"], str(MOST)], stderr=subprocess.DEVNULL)
    try:
        while True:
            ended = filler.poll() is not None or time.time() > began + 280
            status, answer = update("ann", key)
            if status == 200 or ended:
                break
            time.sleep(3)
    finally:
        filler.kill()
        filler.wait()
    others = sum(row["strikes"] for row in cluster.rows("videos").values())
    say("the last retry got", status, answer, *(line for line in cluster.tt("status").stdout.splitlines() if line.startswith("Retries")))
    row = cluster.fresh("viewers", "ann", "?fields=strikes")["row"]
    if status != 200 and not CONTROL and "keys_known_since" not in update("bob", str(uuid.uuid4()))[1] and others < MOST * 0.9:
        raise Setup("only %d updates were saved in time, and no key was forgotten" % others)
    return row != (None if erase else {"strikes": 1}), "after %d other updates, in %.0f s, the retry got %d, and the %s is %s" \
        % (others, time.time() - began, status, "erased row" if erase else "row of one add", row)
