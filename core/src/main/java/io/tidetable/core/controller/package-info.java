/**
 * What the node that leads the control log does: it drives epochs, judges members, places partitions and grants leases.
 * It proposes one record at a time. All that it knows beyond the control log ends with its lead.
 */
package io.tidetable.core.controller;
