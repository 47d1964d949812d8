/** Has a starting node's code compiled before real load needs it. See journal/rehearsal.md. */
package io.tidetable.node.rehearsal;
