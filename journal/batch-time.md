# Batch time and wrong clocks

Batch time was the median of the calendar clocks, and never went back. With all clocks two days ahead for a few seconds, every expiring row
was gone for good, and batch time then stood still for two days. One wrong time server does that to all nodes at once, so the median is no guard.

While a controller runs, its monotonic clock bounds the pace. The hard case is a stop: no clock spans it, so "stopped for two days" and
"booted with a wrong clock" look alike. These rules were weighed; only the last was built.

| rule for a long jump | verdict |
| --- | --- |
| Take it once the clocks have kept it for some minutes. | Clocks that are wrong for an hour still destroy the rows. Kept only where no row can be harmed. |
| Never jump, and catch up at some multiple of real time. | A fast catch-up cuts every lifetime by that multiple, and a slow one takes weeks. Kept at 5%, for the seconds that a failover loses. |
| Two times: one for folds that follows the clocks, and one for expiry that counts only measured time. | Needs no operator, but a second time in every lineage, read and scan. A job that deletes by `timeMillis()` is still unprotected, and the first time can still stick in the future. |
| Jump when it is harmless, and otherwise when an operator says so (chosen). | It cannot destroy rows by mistake. The price is a command after a long stop, which `status` asks for. |

Standing still while the clocks are behind was the same fault in reverse: rows written meanwhile all got one deadline, and expired together when the
clocks came back. Batch time now goes at half speed then, and the return is a jump like any other.

Left open: with no expiring table, clocks that are wrong at the very moment of a start or a failover are believed. No row is lost by expiry,
but batch time stays ahead, at half speed, until the clocks have caught up.

The outside check then showed that the price was higher than "a command after a long stop". A few outages in a row left batch time 80 to 170 s behind, and the
cluster unhealthy for half an hour unless an operator came. A lag of under ten minutes is now a note, which does not count against health.

Most of that lag was needless: a new controller started from the last commit, as if no time had passed. Each report now says for how long its member has known of that commit, by its monotonic clock,
and a new controller starts that much later, but never ahead of the calendar clocks. The reports, and not the controller's own clock, since it may itself have just started. What remains is the time for which no member ran, so the note stays.
