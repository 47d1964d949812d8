/** One partition's progress through one epoch, with its row editors, timer queues, expiries and watermarks. */
package io.tidetable.engine.task;
