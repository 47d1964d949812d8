/** Disks that lose and tear what was not synced. */
package io.tidetable.simulator.disk;
