package io.tidetable.core.message;

/** What the controller may send to a member. */
public sealed interface FromController extends Message permits ToMember, ToExecutor.Order {}
