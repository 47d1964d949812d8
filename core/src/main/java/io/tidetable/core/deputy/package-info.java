/**
 * Takes most packets off a large cluster's controller. The members stand in rows, and two deputies of each row both carry all
 * messages between that row and the controller. The messages of one takeover still arrive exactly once and in order, as on a link.
 * See journal/deputies.md.
 */
package io.tidetable.core.deputy;
