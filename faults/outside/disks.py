"""Harms the data folder of a node that is down."""
import os
import shutil

HARMS = ("empty", "old", "flipped", "cut", "missing")


def old_copy(folder):
    return folder.with_name(folder.name + ".old")


def keep_copy(folder):
    shutil.rmtree(old_copy(folder), ignore_errors=True)
    shutil.copytree(folder, old_copy(folder))


def swap_in(folder, other):
    shutil.rmtree(folder)
    shutil.copytree(other, folder)


def harm(folder, kind, random):
    """Returns what was harmed. An `old` disk needs an earlier `keep_copy`."""
    if kind == "empty":
        shutil.rmtree(folder)
        return folder.name
    if kind == "old":
        swap_in(folder, old_copy(folder))
        return folder.name
    files = (path for path in folder.rglob("*") if path.is_file() and path.stat().st_size and not path.name.endswith("lock"))
    file = random.choice(sorted(files))
    # Files are padded with zeros, where damage would test nothing.
    content = file.read_bytes()
    at = random.randrange(max(1, len(content.rstrip(b"\0"))))
    if kind == "flipped":
        with open(file, "r+b") as stream:
            stream.seek(at)
            stream.write(bytes([content[at] ^ 1 << random.randrange(8)]))
    elif kind == "cut":
        os.truncate(file, at)
    else:
        file.unlink()
    return f"{file.relative_to(folder.parent)} at {at} of {len(content)}"
