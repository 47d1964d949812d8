"""Reads of every row while one node is stopped. P3, P4 and P6 judge their rows like any other's."""
import concurrent.futures

from .clients import Client
from .connections import Http
from .promises import describe
from .record import OK


def state_of(name, access, node):
    """What the status of `node` says of the node with that name, or None if it does not answer."""
    http = Http(access)
    nodes = http.call(node, "/v1/status", timeout=2.0)["answer"].get("nodes", ())
    http.close()
    return next((each["state"] for each in nodes if each["id"] == name), None)


def read_without(recorder, victim, others):
    """Call this just after stopping the victim. If it still counts as up after a read, only standbys can have answered for it."""
    def read(node):
        client = Client(recorder, f"without-{victim}", has_session=False)
        # The drills may halt a partition on purpose, or leave no memory for standbys.
        call = client.read(node, recorder.keys, timeout=7.0, **{} if recorder.upset else {"without": victim})
        client.http.close()
        if call["status"] == OK and state_of(victim, recorder.access, node) == "up":
            recorder.record.add("standby", node=node, without=victim, epoch=call["epoch"])

    with concurrent.futures.ThreadPoolExecutor(len(others)) as pool:
        list(pool.map(read, others))


def standbys(history):
    """While one node of a whole cluster is stopped, every other node answers for every row."""
    for read in history.entries["read"]:
        if "without" in read and read["status"] != OK:
            yield f"{describe(read)} failed while only {read['without']} was stopped: {read['answer']}"
