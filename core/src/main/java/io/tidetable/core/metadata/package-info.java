/**
 * What the control log has decided: members, replica sets and terms, heads, checkpoints, stream offsets and job
 * versions. Every node applies the same decisions to its own copy.
 */
package io.tidetable.core.metadata;
