# A temporary folder that is mounted noexec stopped named jobs

Found by a model testing deployments. It is fixed.

**How it showed.** On Linux, with `/tmp` mounted `noexec` or read-only, a named job was refused because "named jobs need nodes that run on Linux".

**Cause.** Netty, zstd-jni and snappy-java unpack their native code into the temporary folder, and so does the loader of a job's own libraries. The node took any lack of Netty's epoll for another operating system.

**Fix.** `NativeFolder` tries the temporary folder at the start. If a file there cannot be executed, it points all four at `native/` in the data folder, and hands that choice to the node's child processes. lz4-java has no such setting, and falls back to its Java code. If no folder will do, the refusal names the folder and the option that moves it.

The temporary folder stays the first choice, because data volumes are often mounted `noexec` too.

**Test.** `NativeFolderTest` starts a process whose temporary folder cannot be written, and loads each library there.
