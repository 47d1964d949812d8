/** The parts of a plan that say what happens to a record between stages: steps, watches and outputs. */
package io.tidetable.engine.plan.step;
