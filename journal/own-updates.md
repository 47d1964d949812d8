# Own updates against whole epochs

## The problem

An update is acknowledged within milliseconds, but reads show only committed epochs (P3), and its epoch commits up to two
intervals later. A moderator who bans a viewer and reloads the page must see the ban (P4). The promises pull against each
other for about a second after every update, and a read that waits for that second is a hundred times over its 10 ms limit.

## The options

These were weighed by arithmetic and against the promises. Only the chosen ones were built.

| option | cost |
| --- | --- |
| The owner lays pending updates over the row | Two reads at one epoch differ, and a read shows a row that no epoch ever held. Breaks P3. |
| Acknowledge an update at commit | 500 to 1,000 ms, against a limit of 20 ms. |
| After an update, all the session's reads wait for its stamp | A session that updates more than twice a second always has a stamp ahead of the newest epoch, so every read waits. |
| Only reads of the updated key wait | The session must remember keys, and a token must have a fixed size. |
| The client lays its own updates over the row | No wait, but the result is not an epoch: it lacks what that epoch's batch does to the row. |

## The choice

Only reads of the updated key wait, and the overlay is there for callers who ask for it and are told that they got it.

All of this lives in the client. A read carries one number, the least epoch that it needs, so nodes keep nothing per
session. That also settles forged tokens: a token only raises its own bearer's least epoch, and the client never takes its
idea of the cluster's epoch from one.

A session knows its own keys exactly. Only a token is approximate: a Bloom filter of 272 bits with three probes, under one
stamp. By the usual formula, a read of a key that was not updated waits with this chance:

| keys in the filter | 1 | 10 | 50 | 200 |
| --- | --- | --- | --- | --- |
| chance | 0.0001% | 0.11% | 7.6% | 70% |

That suits a person at a moderation tool. A service that updates hundreds of rows a second through one token should read
through another. The filter empties only when a read, or the client's own knowledge, passes the highest stamp, so a token
that is updated through without a pause fills up. A Java session does not: it drops each key when that key's stamp passes.

## What was not obvious

- A session that only updates never reads an epoch, so its list of keys would grow for ever. After each update it now raises
  its least epoch to two behind the newest that its client knows. Every working node has that epoch, so no read waits for it.
- Emptying the filter while merging tokens makes the result depend on their order. Merging therefore only takes maxima and a
  union, and the filter is emptied when the session advances.
- An overlay must take its list of updates when the read starts. Another read of the session may finish first, at a later
  epoch, and drop updates that this read's older epoch lacks.
- A retried update is acknowledged twice with one position, so the overlay goes by position, or it would add twice.
