/**
 * What the control log has decided: members, trios and terms, heads, checkpoints, stream offsets and job versions. Every node
 * applies the same decisions to its own copy. The records here are stored formats, so their names and fields do not change.
 */
package io.tidetable.core.state;
