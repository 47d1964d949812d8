# Senders that leave a fenced node at once

## The problem

Freshness stands still until a fenced node's senders have turned up elsewhere, so their time to move adds to the time to detect. A paused node closes no connection, and a client cannot tell its silence from a long epoch.
A producer guessed: after 250 to 525 ms without a question it polled for the map, every 100 ms, at nodes that might include the silent one. An update did so after 250 ms, and an HTTP post after 1.75 s.

## The options

| option | so |
| --- | --- |
| Poll sooner | Every long epoch would have every producer fetch maps. |
| A waiting request for the next routing version | Each planned move would send a map of 4,096 owners to every client. |
| A waiting request for each node that a call waits at | Under overload that is one for each pair of client and node. |
| **One question at two nodes: have the members changed?** | Chosen. It costs a client one request a second, and only while it has a producer, or a call that has waited for 50 ms. |

A call whose node the new map lacks is withdrawn and resent as that map arrives, late or not. The producers' guess is deleted.

## Posts

A stream without progress reports was waited for until two intervals after the recovery, even if it had nothing more to send. But an HTTP port already reports each post that it holds, whichever node it tries.
So a batch now says that another member's port passed it on, and its receiver does not list the stream. A stream is still listed at a node that is both its port and its receiver, since nobody else knows of its posts.

## Checks

`LookoutsTest` has the three kinds of call, with no node that answers a poll. `MovingSendersTest` has the nodes' side.
