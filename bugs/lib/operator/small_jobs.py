"""Builds small jobs, and sends them events."""
import time

from toolkit import Setup, job, lines, write


def jar(name, body):
    """A job whose define() has that body."""
    return job(write(name + ".java", "import io.tidetable.api.*; import java.time.Duration;\n"
                     "public final class %s implements Job { public void define(JobBuilder job) { %s } }\n" % (name, body)))


def within(seconds, holds, pause=0.2):
    end = time.time() + seconds
    while not holds():
        if time.time() > end:
            return False
        time.sleep(pause)
    return True


def post(cluster, source, stream, offset, keys, more=""):
    for _ in range(40):
        status, answer = cluster.http("/v1/sources/%s/events?stream=%s&offset=%d%s" % (source, stream, offset, more), lines({"k": k} for k in keys).encode())
        if status < 500:
            break
        time.sleep(0.5)
    if status != 200:
        raise Setup("a post got %d %s" % (status, answer))
