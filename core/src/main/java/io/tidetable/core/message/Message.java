package io.tidetable.core.message;

/** What nodes say to one another, by the role that receives it. */
public sealed interface Message
        permits Mail, ToController, FromController, ToExecutor, ToLog, ToReplicator, ToHotRowCache, ToProbe, ToDetour {}
