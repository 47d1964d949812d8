/** Measures how much each member keeps the others waiting, from heartbeats, task times and stalled links. */
package io.tidetable.core.controller.health;
