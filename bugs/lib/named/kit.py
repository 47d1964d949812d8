"""A local cluster with an empty main job, and named jobs that are given as the body of define(). Run from the root of a built checkout."""
import json, os, sys, time, uuid

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import jobs
from jobs import PORT, WORK, Setup, wait


def jar(name, body, members=""):
    os.makedirs(os.path.join(WORK, name), exist_ok=True)
    path = os.path.join(WORK, name, "TheJob.java")
    with open(path, "w") as f:
        f.write("import io.tidetable.api.*; import java.time.Duration;\n"
                "public final class TheJob implements Job { %s\n public void define(JobBuilder job) { %s } }\n" % (members, body))
    return jobs.build(path, name)


class Cluster(jobs.Cluster):
    def __init__(self, name="cluster", port=PORT, extra=()):
        self.dir = os.path.join(WORK, name)
        jobs._clusters.append(self)
        self.start("--base-port", str(port), "--memory-limit", "5GiB", "--partitions", "8", "--empty-main", *extra)

    def deploy(self, name, jar, *more, check=True):
        return self.tt("job", "deploy", jar, "--name", name, "--partitions", "16", *more, check=check)

    def get(self, table, key, node=0):
        return self.call("/v1/tables/%s/rows/%s" % (table, key), node=node)[1]

    def fresh(self, table, key, seconds=60):
        """The first answer that is not marked stale."""
        end = time.time() + seconds
        while time.time() < end:
            answer = self.get(table, key)
            if answer.get("stale") is False:
                return answer
            time.sleep(0.2)
        raise Setup("no fresh read of %s: %s" % (table, answer))

    def update(self, table, key, body, check=True):
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        for _ in range(10):
            status, reply = self.call("/v1/tables/%s/rows/%s" % (table, key), json.dumps(body).encode(), headers)
            if status < 500:
                break
        if check and status != 200:
            raise Setup("update: %s %s" % (status, reply))
        return status, reply

    def status(self):
        try:
            return json.loads(self.tt("status", "--json", check=False).stdout)
        except ValueError:
            return {}

    def healthy(self, seconds=90):
        wait("a healthy status", lambda: self.status().get("healthy"), seconds)

    def say(self, *args, timeout=280):
        done = self.tt(*args, check=False, timeout=timeout)
        print("$ %s -> %d\n%s" % (" ".join(args), done.returncode, (done.stdout + done.stderr)[-2500:].rstrip()), flush=True)
        return done
