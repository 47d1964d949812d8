/** Drives epochs through their phases, and says what holds them up. */
package io.tidetable.core.controller.epoch;
