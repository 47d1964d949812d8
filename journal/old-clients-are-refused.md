# Clients from before 0.8.0 are refused

**Problem.** A Java client of 0.7.0 does not say which fields of an event it was given. It packs `a=5, b=0` to the same bytes as `a=5` alone. After a deploy that drops `a` and adds `b`, a node must either refuse a right event or count a renamed field as 0. Release 0.8.0 guessed from the dropped value, and so had [a wrong answer](bugs/clients-old-producer-zeroes-renamed-field.md) and [a needless refusal](bugs/clients-070-producer-refused-for-zero.md).

**Options.**

- Guess better. No guess can be right, since the bytes are the same.
- Refuse only the producers of old clients. That keeps all the translating code for 0.6.0, and a service would fail at its first batch instead of at its start.
- Refuse the hello. A client of 0.8.0 works with nodes of both 0.8.0 and 0.9.0, so users can upgrade their clients first, without a stop.

**Choice.** The hello is refused, with a message that says to upgrade the client. That deleted the dialect of 0.6.0, its two kinds of scan, and the list of its commands that would do harm. All readers of stored data stay.

The refusal is written in the client's own format. The first attempt wrote it in that of 0.8.0, which a client of 0.6.0 cannot read, because `Refused` has since gained a component. The real client of 0.7.0 throws `RefusedException` with the message, from `connect`.

**A trap.** Clients read a feed's position from its stream's state, and take a format that they do not know for a copy that is being loaded. Raising the current format would have shown that to clients of 0.8.0. The position is therefore written in their format.

**Test.** `ClientPortTest.aClientFromBeforeTheLastRelease…` reads the refusal in each old format.
