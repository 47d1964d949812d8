/** What a node's process leaves in its folder apart from data: unpacked native libraries, and the traces of a crash. */
package io.tidetable.node.process;
